// Package gate is the one place where a site decides to list a snapshot,
// whether a host or another site sent it.
//
// Listing has two steps. Check looks for every chunk of the snapshot, outside
// the subtrees that it shares with a listed base, and yields a Proof. Confirm or
// List then presents the proof to the site's log, which refuses it if anything
// that it relied on has changed since. Just before, the nodes review their disks,
// so damage to the base that nobody has read yet counts as such a change.
//
// A client hears that data is saved only after Confirm or Reconfirm, be it a backup,
// an object or a restore point. Present is for what the site lists by itself, such as a seal.
package gate

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// lookupBatch is how many names go to the index at first. That doubles up to largestBatch:
// names that are looked up together share the reading of the index's blocks.
const lookupBatch, largestBatch = 8192, 1 << 18

// ErrBaseGone says that the site does not list the base that a check was to build on.
var ErrBaseGone = rpc.Errorf(rpc.Conflict, "the base snapshot is not listed here")

// Repairer mends packs ahead of their turn, for a check that waits.
type Repairer interface {
	// AddSpares gives packs a spare shard.
	AddSpares(ctx context.Context, packs []packtable.Number, hostWaits bool)
	// MoveToOtherDisks takes shards out of the data folders of nodes whose disks have no room for them.
	MoveToOtherDisks(ctx context.Context, names []shard.Name)
}

// Gate checks and lists snapshots on one node.
type Gate struct {
	group *consensus.Group
	store *store.Chunks
	rules Rules
	// chainListings are a backlog's. They have entries of their own, so that no other listing waits behind them.
	listings, chainListings listings
	shown                   atomic.Pointer[shown]
	counted                 func(context.Context) catalog.Counted
	repair                  Repairer
	// wholeChecks bounds the memory of leaveDataFolders.
	wholeChecks *semaphore.Weighted
	// begun has the backups for which Run has yet to look ahead.
	begun chan begunOn
	// inspectedAtOnce is lower in tests.
	inspectedAtOnce uint64
}

// New returns the gate of a node whose group was opened with rules.Commands.
// counted returns the sites whose copies count, without asking any of them.
func New(group *consensus.Group, chunks *store.Chunks, rules Rules,
	counted func(context.Context) catalog.Counted, repair Repairer,
) *Gate {
	return &Gate{
		group: group, store: chunks, rules: rules, counted: counted, repair: repair,
		wholeChecks: semaphore.NewWeighted(4), inspectedAtOnce: inspectedAtOnce, listings: listings{turn: make(chan struct{}, 1)},
		chainListings: listings{turn: make(chan struct{}, chainTurns)}, begun: make(chan begunOn, mostAhead),
	}
}

// Check asks whether the site durably holds the whole tree at Root.
type Check struct {
	Root chunk.Name
	// Base is a listed snapshot whose subtrees need no second look, or zero.
	Base record.ID
	// After is a position that covers the writes of the tree's chunks. Zero costs
	// a Barrier. Too early a position can only make chunks look missing, or the proof fail.
	After consensus.Position
	// FromHost says that the tree's host is there to send what is missing. A chunk whose nodes are down then counts as missing.
	FromHost bool
	// Admit, if set, says whether the tree may refer to a name. One that it
	// refuses is missing, and the store is never asked about it.
	Admit func(context.Context, chunk.Name) (bool, error)
	// Found is told, in the order of manifest.Diff, of each chunk that was looked for.
	Found func(item manifest.Item, held bool) error
}

// Check returns a Proof, or nil if a chunk is missing. A chunk that it finds
// only in a condemned pack, or in one without a spare, it makes durable.
func (g *Gate) Check(ctx context.Context, c Check) (*Proof, error) {
	if c.Root.IsZero() {
		return nil, rpc.Errorf(rpc.Invalid, "the snapshot names no tree")
	}
	if err := g.prepare(ctx, c.After, c.FromHost, c.Base); err != nil {
		return nil, err
	}
	var proof *Proof
	var shortcut chunk.Name
	g.group.View(func(r kv.Reader, at consensus.Position) { proof, shortcut = g.beginProof(r, at, c.Base) })
	if proof == nil {
		return nil, ErrBaseGone
	}
	proof.Root = c.Root

	s := &checker{Check: c, Gate: g, at: proof.At, packs: map[packtable.Number]bool{}}
	size := lookupBatch
	if c.FromHost {
		proof.change = &change{base: shortcut, root: c.Root}
	}
	err := manifest.Diff(ctx, s, shortcut, c.Root, func(item manifest.Item) error {
		proof.change = proof.change.with(item)
		s.batch = append(s.batch, item)
		if len(s.batch) < size {
			return nil
		}
		size = min(2*size, largestBatch)
		return s.flush(ctx)
	})
	if err == nil {
		err = s.flush(ctx)
	}
	if errors.Is(err, manifest.ErrInvalid) {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	if err != nil || s.incomplete {
		return nil, err
	}
	proof.Packs = slices.Sorted(maps.Keys(s.packs))
	return proof, nil
}

// prepare waits for what checks on those bases would do well to see.
func (g *Gate) prepare(ctx context.Context, after consensus.Position, hostWaits bool, bases ...record.ID) error {
	if err := g.catchUp(ctx, after); err != nil {
		return err
	}
	if !g.store.Health.Sound() { // After a restart, waiting for the inventories costs far less than checking and copying a whole tree.
		g.store.Health.Steady(ctx, g.store.Health.HasSpares)
		for _, base := range bases {
			g.repairBase(ctx, base, hostWaits)
		}
	}
	return nil
}

// beginProof returns a proof that has no tree yet, or nil if its base is gone. The subtrees of shortcut, unless that is zero, need no look.
func (g *Gate) beginProof(r kv.Reader, at consensus.Position, baseID record.ID) (proof *Proof, shortcut chunk.Name) {
	base, _ := g.rules.Catalog.Snapshots.Lookup(r, baseID)
	if !baseID.IsZero() && !base.Listed() {
		return nil, shortcut
	}
	proof = &Proof{Base: baseID, At: at}
	// Otherwise the base itself may need a pack that is lost, or one failure from it.
	if base.Listed() && g.store.Health.SoundFor(r, base.Snapshot.Host) {
		shortcut, proof.Trusted = base.Snapshot.Root, base.Snapshot.Host
	}
	return proof, shortcut
}

func (g *Gate) catchUp(ctx context.Context, after consensus.Position) error {
	if after > 0 {
		return g.group.Wait(ctx, after)
	}
	_, err := g.group.Barrier(ctx)
	return err
}

// checker is one Check under way.
type checker struct {
	Check
	*Gate
	// packs hold the chunks that have been found.
	packs      map[packtable.Number]bool
	at         consensus.Position
	batch      []manifest.Item
	incomplete bool
}

// admitted returns those of n names that Admit accepts, and the place of each among the n.
func (c *checker) admitted(ctx context.Context, n int, name func(i int) chunk.Name) (names []chunk.Name, places []int, err error) {
	for i := range n {
		ok := true
		if c.Admit != nil {
			if ok, err = c.Admit(ctx, name(i)); err != nil {
				return nil, nil, err
			}
		}
		if ok {
			names = append(names, name(i))
			places = append(places, i)
		}
	}
	return names, places, nil
}

// Get gives the diff the manifest nodes that it may see.
func (c *checker) Get(ctx context.Context, wanted []chunk.Name) ([][]byte, error) {
	names, places, err := c.admitted(ctx, len(wanted), func(i int) chunk.Name { return wanted[i] })
	if err != nil {
		return nil, err
	}
	if c.FromHost && c.store.Health.TooManyDown() {
		if names, places, err = c.inReach(ctx, names, places); err != nil {
			return nil, err
		}
	}
	found, err := c.store.Lenient.Nodes().Get(ctx, names)
	if err != nil {
		return nil, err
	}
	nodes := make([][]byte, len(wanted))
	for i, place := range places {
		nodes[place] = found[i]
	}
	return nodes, nil
}

func (c *checker) have(ctx context.Context, names []chunk.Name, after consensus.Position) ([]store.Presence, error) {
	if c.FromHost {
		return c.store.Locator.HaveInReach(ctx, names, after)
	}
	return c.store.Locator.Have(ctx, names, after)
}

// inReach keeps the names that can be read now, and their places.
func (c *checker) inReach(ctx context.Context, names []chunk.Name, places []int) (kept []chunk.Name, keptPlaces []int, err error) {
	presence, err := c.have(ctx, names, c.at)
	for i, p := range presence {
		if p.State != store.Absent {
			kept, keptPlaces = append(kept, names[i]), append(keptPlaces, places[i])
		}
	}
	return kept, keptPlaces, err
}

// flush looks the batch up.
func (c *checker) flush(ctx context.Context) error {
	batch := c.batch
	c.batch = c.batch[:0]
	homes, err := c.homes(ctx, batch)
	if err != nil {
		return err
	}
	for i, item := range batch {
		held := homes[i] != 0
		if c.incomplete = c.incomplete || !held; held {
			c.packs[homes[i]] = true
		}
		if err := c.Found(item, held); err != nil {
			return err
		}
	}
	return nil
}

// homes returns for each item a pack in which it is Durable, or zero. Nodes are looked up too: one that could be read may have come from a cache.
func (c *checker) homes(ctx context.Context, batch []manifest.Item) ([]packtable.Number, error) {
	names, places, err := c.admitted(ctx, len(batch), func(i int) chunk.Name { return batch[i].Name })
	if err != nil {
		return nil, err
	}
	presence, err := c.have(ctx, names, c.at)
	if err != nil {
		return nil, err
	}
	for i, p := range presence {
		switch item := batch[places[i]]; {
		case p.State == store.Absent || item.Absent:
			presence[i] = store.Presence{}
		case !item.Node && uint64(p.Size) != item.Size:
			return nil, rpc.Errorf(rpc.Invalid, "the manifest gives chunk %s %d bytes, and it has %d", item.Name, item.Size, p.Size)
		}
	}
	if err := c.strengthen(ctx, names, presence); err != nil {
		return nil, err
	}
	homes := make([]packtable.Number, len(batch))
	for i, p := range presence {
		if p.State == store.Durable {
			homes[places[i]] = p.Pack
		}
	}
	return homes, nil
}
