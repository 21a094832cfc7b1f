package gate

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Write is new data of which a client is to hear that it is saved.
type Write struct {
	Host string
	// Reuse has the proof of the data.
	Reuse Reuse
	// Charge counts the write against its host's quota, or refuses it.
	Charge func() error
	// Propose puts the claim into an entry of the site's log. It is called again only after ErrOvertaken.
	Propose func(Claim) error
	Entry   Entry
}

// Entry describes what a write puts into the site's log.
type Entry struct {
	Aim Aim
	// Size is about how many bytes of the site's state a write that Frees changes.
	Size int64
}

// Aim says what a write is for. That matters only at a site whose disks are full to the brim.
type Aim uint8

// Writes that go together have the least of their aims.
const (
	// Adds is the aim of any write that has no other.
	Adds Aim = iota
	// Frees says that the write only deletes. It may use the reserve of the copies on the disks.
	Frees
	// Shows says that it only serves a restore. Nothing is lost with it, so it goes on if the disks can't record it.
	Shows
)

// Prepaid is the Charge for data that has been counted: a listed snapshot, or an object, whose bytes are counted as they are stored.
func Prepaid() error { return nil }

// Confirm is the only source of a claim for a client's data. When it returns nil, the write is saved: the old data under
// it has no hidden rot, it fits the quota, all of it has a spare, and its entry of the log is settled on the disks.
func (g *Gate) Confirm(ctx context.Context, w Write) error {
	if err := g.mayTakeBackups(); err != nil {
		return err
	}
	done, err := g.roomToRecord(ctx, w.Entry)
	if err != nil {
		return err
	}
	defer done()
	propose := w.Propose
	w.Propose = func(c Claim) error {
		if err := g.mayTakeBackups(); err != nil { // The check for rot may have taken hours.
			return err
		}
		return propose(c)
	}
	return g.confirm(ctx, w)
}

// roomToRecord refuses a write that the disks are too full to record. Settling would fail only after it had taken effect.
// If it refuses nothing, the caller must call done when the write has ended.
func (g *Gate) roomToRecord(ctx context.Context, e Entry) (done func(), _ error) {
	if e.Aim == Frees && g.store.Copies.OnDisks() {
		g.store.Capacity.NoticeFilling(ctx, e.Size)
	}
	switch copies, site := g.store.Copies, g.rules.Catalog.Site; {
	case e.Aim == Shows || !g.crowded() || rpc.CodeOf(g.store.Capacity.Room(ctx)) != rpc.Full:
	case e.Aim == Frees:
		if done, ok := copies.AdmitDeletes(ctx, e.Size); ok {
			return done, nil
		}
		return nil, rpc.Errorf(rpc.NodesDown, "the disks of site %s are too full to record these deletes; delete fewer objects at a time, free some space on the disks, or add a disk", site)
	case copies.OnReserve() || copies.Refused(ctx):
		return nil, rpc.Errorf(rpc.Full, "the disks of site %s are too full to record a write", site)
	}
	return func() {}, nil
}

// Reconfirm is Confirm for a snapshot that the site lists already. That must be the Base of u's proof.
func (g *Gate) Reconfirm(ctx context.Context, u Reuse) error {
	return g.confirm(ctx, Write{Host: u.Snapshot.Host, Reuse: u, Charge: Prepaid, Propose: func(c Claim) error {
		return g.group.Read(ctx, func(r kv.Reader) error {
			if !g.rules.stands(r, c) {
				return ErrOvertaken
			}
			e, _ := g.rules.Catalog.Snapshots.Lookup(r, c.Base)
			return Unexpired(&e)
		})
	}})
}

// Unexpired refuses to call a snapshot saved that is in the trash.
func Unexpired(e *catalog.Entry) error {
	if e.Expired() {
		return rpc.Errorf(rpc.NotFound, "snapshot %s was saved, but has since been forgotten or has expired: repeat the command, or run `meshvault undelete %[1]s`", e.ID.Short())
	}
	return nil
}

// mostLooks is how often a write's look for rot passes over packs for their spares, and then finds that some have lost one. The next reads all.
const mostLooks = 3

func (g *Gate) confirm(ctx context.Context, w Write) (err error) {
	proof, rot := *w.Reuse.Proof, g.newRotCheck(w.Reuse)
	if proof.unread, err = rot.check(ctx, g.store.Health.View()); err != nil {
		return err
	}
	if err := g.leaveDataFolders(ctx, &proof); err != nil {
		return err
	}
	if err := w.Charge(); err != nil {
		return err
	}
	for looks := 1; ; looks++ {
		err := g.PresentConfirmed(ctx, w.Host, &proof, w.Propose)
		if err == nil {
			break
		}
		lost, ok := errors.AsType[*spareLostError](err)
		if !ok {
			return err
		} else if looks == mostLooks {
			lost.witnesses = nil
		}
		if proof.unread, err = rot.check(ctx, lost.witnesses); err != nil {
			return err
		}
	}
	if w.Entry.Aim == Shows && g.crowded() {
		return g.store.Copies.SettleForRead(ctx, g.group.Applied())
	}
	return g.store.Copies.Settle(ctx)
}

// leaveDataFolders moves to the disks what a write reuses from before the nodes had any.
func (g *Gate) leaveDataFolders(ctx context.Context, proof *Proof) error {
	if len(proof.Packs) == 0 && proof.Trusted == "" || !g.store.DataFolders.Matter(ctx) {
		return nil
	}
	if proof.Trusted != "" { // Its packs lack those of the base.
		if err := g.wholeChecks.Acquire(ctx, 1); err != nil {
			return err
		}
		whole, err := g.Check(ctx, Check{Root: proof.Root, After: proof.At, FromHost: true, Found: func(manifest.Item, bool) error { return nil }})
		if g.wholeChecks.Release(1); whole == nil {
			return cmp.Or(err, ErrOvertaken)
		}
		proof = whole
	}
	left, err := g.store.DataFolders.Leave(ctx, proof.Packs)
	if len(left) > 0 {
		g.repair.MoveToOtherDisks(ctx, left)
		_, err = g.store.DataFolders.Leave(ctx, proof.Packs)
	}
	return err
}

func (g *Gate) crowded() bool { return slices.ContainsFunc(g.store.Health.View().Nodes, store.Crowded) }

// CheckListed is Check for a snapshot that the site lists. It fails if part of that is out of reach.
func (g *Gate) CheckListed(ctx context.Context, id record.ID) (*Proof, error) {
	check := Check{Base: id, After: g.group.Applied(), Found: func(_ manifest.Item, held bool) error {
		if !held {
			return rpc.Errorf(rpc.NodesDown, "part of snapshot %s is out of reach at site %s; see `meshvault status`", id.Short(), g.rules.Catalog.Site)
		}
		return nil
	}}
	listed := false
	g.group.Look(func(r kv.Reader) { check.Root, listed = g.rules.Catalog.Snapshots.Tree(r, id) })
	if !listed {
		return nil, ErrBaseGone
	}
	return g.Check(ctx, check)
}

// MayRetry reports whether a new check may get past an error of the gate.
func MayRetry(err error) bool { return rpc.CodeOf(err) == rpc.Busy || errors.Is(err, ErrBaseGone) }
