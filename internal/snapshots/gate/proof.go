package gate

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/internal/site/store"
)

const (
	// entryPacks bounds the packs that one listing names in an entry of the log.
	entryPacks = 1024
	// mostRenewals bounds how often one proof is presented.
	mostRenewals = 64
)

// ErrOvertaken refuses a proof. A new Check may well succeed.
var ErrOvertaken = rpc.Errorf(rpc.Busy, "collection or a failure overtook the check of the snapshot; try again")

// errVoid is ErrOvertaken for a proof that no new claim can save.
var errVoid = errors.New("the proof no longer holds")

// errNoSpare refuses a proof that counted on nodes which have not answered since.
var errNoSpare = rpc.Errorf(rpc.Busy, "nodes that hold part of the snapshot have stopped answering; try again")

// spareLostError refuses a proof whose unread packs lack three spares on the nodes that have vouched.
type spareLostError struct{ witnesses *roster.View }

func (*spareLostError) Error() string { return "data that was not checked for rot has lost a spare" }

// Proof says that a tree was whole, and what that finding relied on.
type Proof struct {
	Root chunk.Name
	// Earlier are the trees before Root in its chain, which were whole too.
	Earlier []chunk.Name `cbor:",omitzero"`
	Base    record.ID
	// At is a position of the site's log at which all of it held.
	At consensus.Position
	// Packs hold the chunks that were looked up.
	Packs []packtable.Number
	// Trusted is the base's host, if the subtrees that the tree shares with the base were not entered.
	Trusted string
	// change is nil unless a host's check found few enough items to keep.
	change *change
	// old is what CheckReuse must look at, if the proof is of files.
	old []manifest.Ref
	// unread is what that has passed over, once Confirm has called it.
	unread *store.Unread
}

// Claim is the part of a Proof that goes into the log.
type Claim struct {
	Root chunk.Name
	Base record.ID
	At   consensus.Position
	// Use is nil in entries of the first release.
	Use *packtable.Use
	// Without are nodes on which the claim does not rely: all of it has a spare on the others. So their bad shards don't overtake it.
	Without []uint64 `cbor:",omitzero" format:"6"`
}

// Cover has the log refuse c also if anything overtakes a later claim.
func (c *Claim) Cover(later Claim) {
	c.Without = slices.DeleteFunc(slices.Clone(c.Without), func(node uint64) bool { return !slices.Contains(later.Without, node) })
}

// Holder is what keeps chunks that have passed the gate outside any snapshot.
type Holder struct {
	// Name is in words for an operator.
	Name string
	// Uploader is the host, if the holder is an unfinished upload. Part then names the part for whoever keeps it.
	Uploader, Part string
}

// present calls submit, which is to make a claim of the proof for a snapshot of host, until the log takes one.
//
// The log refuses a claim that is older than any condemnation, or than damage at a node on which it
// relies, because it cannot tell what those have touched. This node can. While all that the proof
// relied on is still sound, it makes a new claim with no new lookup.
func (g *Gate) present(ctx context.Context, host string, p *Proof, submit func(*packtable.Use) error) error {
	if err := g.group.Wait(ctx, p.At); err != nil {
		return err
	}
	// Once the claim is in the log, nothing later could be settled until its packs are on the disks.
	if statecopy.AnyStuck(g.store.Health.View()) {
		if err := g.store.Copies.AwaitPacks(ctx, p.Packs); err != nil {
			return err
		}
	}
	use := &packtable.Use{Host: packtable.HostOf(host), Packs: p.Packs, Anywhere: p.Trusted != "" && p.Trusted != host}
	if len(p.Packs) > entryPacks {
		for part := range slices.Chunk(p.Packs, entryPacks) {
			if _, err := packtable.AddUse.Propose(ctx, g.group, &packtable.Use{Host: use.Host, Packs: part}); err != nil {
				return err
			}
		}
		use.Packs = nil
	}
	for range mostRenewals {
		if err := submit(use); errors.Is(err, errVoid) {
			break
		} else if !errors.Is(err, ErrOvertaken) {
			return err
		}
	}
	return ErrOvertaken
}

// claim returns the claim that a proof holds now, on the nodes that are up in witnesses.
func (g *Gate) claim(witnesses *roster.View, p *Proof, use *packtable.Use) (c Claim, err error) {
	health := g.store.Health
	g.group.View(func(r kv.Reader, at consensus.Position) {
		c = Claim{Root: p.Root, Base: p.Base, At: p.At, Use: use}
		untouched := g.rules.stands(r, c)
		c.At = at
		switch {
		case !untouched && (!g.rules.stands(r, c) || p.Trusted != "" && !health.SoundFor(r, p.Trusted) || !health.AllDurable(r, p.Packs)):
			err = errVoid
		case !health.HaveSpares(r, witnesses, p.Trusted, p.Packs):
			err = errNoSpare
		case !p.unread.Holds(r, witnesses):
			err = &spareLostError{witnesses}
		case kv.Format(r) >= 6:
			c.Without = g.notReliedOn(r, witnesses, p)
		}
	})
	return c, err
}

// notReliedOn returns the nodes that have not vouched. It adds those that have found bad shards
// since the check, and are likely to find more, if the proof has a spare without them.
func (g *Gate) notReliedOn(r kv.Reader, witnesses *roster.View, p *Proof) (nodes []uint64) {
	for _, node := range packtable.NodesWithBadShards(r, p.At) {
		if fewer := witnesses.Except(node); g.store.Health.HaveSpares(r, fewer, p.Trusted, p.Packs) && p.unread.Holds(r, fewer) {
			witnesses = fewer
		}
	}
	for _, n := range witnesses.Nodes {
		if !n.Up {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// keepsSpares reports whether all that a proof relied on has a spare on the nodes that are up in v.
// The log can't tell, since it knows nothing of nodes that have only just failed.
func (g *Gate) keepsSpares(v *roster.View, p *Proof) (kept bool) {
	g.group.Look(func(r kv.Reader) { kept = g.store.Health.HaveSpares(r, v, p.Trusted, p.Packs) })
	return kept
}

// stands reports whether all that a claim relies on still holds.
func (u Rules) stands(r kv.Reader, c Claim) bool {
	if _, listed := u.Catalog.Snapshots.Tree(r, c.Base); !c.Base.IsZero() && !listed {
		return false
	}
	return packtable.DisturbedWithout(r, c.Without) <= c.At
}

// recordUse must precede the listing of a claim's snapshot.
func (u Rules) recordUse(tx kv.Tx, c Claim) {
	if c.Use == nil {
		return
	}
	if !packtable.Tracking(tx) {
		counts := u.Catalog.Snapshots.Counts(tx)
		packtable.StartTracking(tx, counts.Visible+counts.Trashed > 0)
	}
	packtable.RecordUse(tx, c.Use)
}
