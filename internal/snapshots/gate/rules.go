package gate

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Rules are the gate's changes to the replicated state.
type Rules struct{ Catalog *catalog.Catalog }

// Commands returns what the Raft group must know to apply.
func (u Rules) Commands() []consensus.AnyCommand {
	return []consensus.AnyCommand{u.begin(), u.commit(), u.list()}
}

// Opening asks for the base of a new backup.
type Opening struct {
	Host, Dataset string
	Key           record.Key
	// Prefer becomes the base if the site shows it in this dataset.
	Prefer record.ID
	// Overtake is the time, if the host's last snapshot is one of which this site has not heard. See catalog.Overtake.
	Overtake time.Time `cbor:",omitzero"`
	// Follow is an Order that the backup must come after.
	Follow uint64 `cbor:",omitempty"`
	// Afresh says that the backup brings no receipts from an earlier try.
	Afresh bool `cbor:",omitempty"`
}

// Opened names a backup's pinned base, which may be zero, and its parents.
type Opened struct {
	Base    record.ID
	Parents []record.ID
}

// Begin chooses a base and pins it, in one step.
func (g *Gate) Begin(ctx context.Context, o Opening) (*Opened, error) {
	if err := g.mayTakeBackups(); err != nil {
		return nil, err
	}
	opened, err := g.rules.begin().Propose(ctx, g.group, &o)
	if err == nil {
		g.noteBegun(o.Key, opened.Base)
	}
	return opened, err
}

// mayTakeBackups refuses once the site knows that the mesh goes on without it.
// Such a site is about to be switched off, and no other waits for it.
func (g *Gate) mayTakeBackups() (err error) {
	g.group.View(func(r kv.Reader, _ consensus.Position) {
		if c := g.rules.Catalog; c.Mesh.LeftBehind(r) {
			err = rpc.Errorf(rpc.Retired, "site %s is retired, and takes no backups: use another site, or run `meshvault site add %[1]s --kit KIT` at one", c.Site)
		} else {
			err = c.Mesh.MaySpeak(r)
		}
	})
	return err
}

func (u Rules) begin() consensus.Command[Opening, Opened] {
	return consensus.Command[Opening, Opened]{Kind: "gate.begin", Apply: func(tx kv.Tx, at consensus.Position, o *Opening) (*Opened, error) {
		if !o.Overtake.IsZero() {
			u.Catalog.Listings.Overtake(tx, o.Overtake)
		}
		if o.Follow > 0 {
			u.Catalog.Listings.Follow(tx, o.Follow)
		}
		var opened Opened
		var newest uint64
		heads := u.Catalog.Snapshots.Heads(tx, o.Host, o.Dataset)
		opened.Parents = u.Catalog.Snapshots.Parents(tx, o.Host, o.Dataset, heads)
		for _, head := range heads {
			if head.Snapshot.Order > newest {
				opened.Base, newest = head.ID, head.Snapshot.Order
			}
		}
		if opened.Base.IsZero() {
			if imported, ok := u.Catalog.Snapshots.NewestImport(tx, catalog.DatasetName{Host: o.Host, Dataset: o.Dataset}); ok {
				opened.Base = imported.ID
			}
		}
		if e, _ := u.Catalog.Snapshots.Lookup(tx, o.Prefer); e.Listed() && !e.Expired() && e.Snapshot.Host == o.Host && e.Snapshot.Dataset == o.Dataset {
			opened.Base = o.Prefer
		}
		if o.Afresh {
			pin.SetAccounted(tx, at, o.Key, opened.Base)
		} else {
			pin.Set(tx, at, o.Key, opened.Base)
		}
		return &opened, nil
	}}
}

type commitment struct {
	// Draft is the encoded snapshot, without its origin and order.
	Draft []byte
	// OldDraft takes its place in the entries that earlier releases left in the log.
	OldDraft *record.OldSnapshot `cbor:"Snapshot,omitempty"`
	Proof    Claim
	Added    record.Added
}

// Commit adds a host's snapshot of the claimed tree to the catalog, lists it,
// and ends its pin. Repeated with the same key, it returns the first ID.
func (g *Gate) Commit(ctx context.Context, s record.Snapshot, proof Claim, added record.Added) (record.ID, error) {
	s.Root = proof.Root
	id, err := g.rules.commit().Propose(ctx, g.group, &commitment{Draft: s.Reencode(), Proof: proof, Added: added})
	if err != nil {
		return record.ID{}, err
	}
	return *id, nil
}

func (u Rules) commit() consensus.Command[commitment, record.ID] {
	return consensus.Command[commitment, record.ID]{Kind: "gate.commit", Apply: func(tx kv.Tx, _ consensus.Position, c *commitment) (*record.ID, error) {
		if !u.stands(tx, c.Proof) {
			return nil, ErrOvertaken
		}
		if c.OldDraft != nil {
			c.Draft = c.OldDraft.Encode()
		}
		s, err := record.DecodeSnapshot(c.Draft)
		if err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%w", err)
		}
		u.recordUse(tx, c.Proof)
		pin.Clear(tx, s.Key)
		id, err := u.Catalog.Listings.CommitAdding(tx, s, c.Added)
		return &id, err
	}}
}
