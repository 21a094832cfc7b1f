// Package gate is the one place where a site decides to list a snapshot,
// whether a host or another site sent it.
//
// Listing has two steps. Check looks for every chunk of the snapshot, outside
// the subtrees that it shares with a listed base, and yields a Proof. Commit or
// List then presents the proof to the site's log, which refuses it if anything
// that it relied on has changed since. Just before, the nodes review their disks,
// so damage to the base that nobody has read yet counts as such a change.
package gate

import (
	"context"
	"errors"

	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest"
	"meshvault/internal/format/record"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/store"
)

const (
	// lookupBatch is how many names go to the index at once.
	lookupBatch = 8192
	// rescueBatch is how many chunks are copied out of weak packs at once.
	rescueBatch = 64
)

// ErrBaseGone says that the site does not list the base that a check was to build on.
var ErrBaseGone = rpc.Errorf(rpc.Conflict, "the base snapshot is not listed here")

// Gate checks and lists snapshots on one node.
type Gate struct {
	group    *consensus.Group
	store    *store.Store
	rules    Rules
	listings listings
}

// New returns the gate of a node whose group was opened with rules.Commands.
func New(group *consensus.Group, chunks *store.Store, rules Rules) *Gate {
	return &Gate{group: group, store: chunks, rules: rules, listings: listings{turn: make(chan struct{}, 1)}}
}

// Check asks whether the site durably holds the whole tree at Root.
type Check struct {
	Root chunk.Name
	// Base is a listed snapshot whose subtrees need no second look, or zero.
	Base record.ID
	// After is a position that covers the writes of the tree's chunks. Zero costs
	// a Barrier. Too early a position can only make chunks look missing, or the proof fail.
	After consensus.Position
	// Admit, if set, says whether the tree may refer to a name. One that it
	// refuses is missing, and the store is never asked about it.
	Admit func(context.Context, chunk.Name) (bool, error)
	// Found is told, in the order of manifest.Diff, of each chunk that was looked for.
	Found func(item manifest.Item, held bool) error
}

// Proof says that a tree was whole, and what that finding relied on.
type Proof struct {
	Root chunk.Name
	Base record.ID
	// At is the position of the site's log before the first lookup.
	At consensus.Position
}

// Check returns a Proof, or nil if a chunk is missing. A chunk that it finds
// only in a condemned pack, or in one without a spare, it stores again.
func (g *Gate) Check(ctx context.Context, c Check) (*Proof, error) {
	if c.Root.IsZero() {
		return nil, rpc.Errorf(rpc.Invalid, "the snapshot names no tree")
	}
	if err := g.catchUp(ctx, c.After); err != nil {
		return nil, err
	}
	proof := &Proof{Root: c.Root, Base: c.Base}
	var base catalog.Entry
	g.group.View(func(r kv.Reader, at consensus.Position) {
		proof.At = at
		base, _ = g.rules.Catalog.Lookup(r, c.Base)
	})
	if !c.Base.IsZero() && !base.Listed {
		return nil, ErrBaseGone
	}
	shortcut := base.Snapshot.Root
	if !g.store.Sound() {
		shortcut = chunk.Name{} // the base itself may lean on a pack that is one failure from lost
	}

	s := &survey{Check: c, store: g.store, at: proof.At}
	err := manifest.Diff(ctx, s, shortcut, c.Root, func(item manifest.Item) error {
		if s.batch = append(s.batch, item); len(s.batch) < lookupBatch {
			return nil
		}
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
	return proof, nil
}

func (g *Gate) catchUp(ctx context.Context, after consensus.Position) error {
	if after > 0 {
		return g.group.Wait(ctx, after)
	}
	_, err := g.group.Barrier(ctx)
	return err
}

// survey is one Check under way.
type survey struct {
	Check
	store      *store.Store
	at         consensus.Position
	batch      []manifest.Item
	incomplete bool
}

// admitted returns those of n names that Admit accepts, and the place of each among the n.
func (s *survey) admitted(ctx context.Context, n int, name func(i int) chunk.Name) (names []chunk.Name, places []int, err error) {
	for i := range n {
		ok := true
		if s.Admit != nil {
			if ok, err = s.Admit(ctx, name(i)); err != nil {
				return nil, nil, err
			}
		}
		if ok {
			names, places = append(names, name(i)), append(places, i)
		}
	}
	return names, places, nil
}

// Get gives the diff the manifest nodes that it may see.
func (s *survey) Get(ctx context.Context, wanted []chunk.Name) ([][]byte, error) {
	names, places, err := s.admitted(ctx, len(wanted), func(i int) chunk.Name { return wanted[i] })
	if err != nil {
		return nil, err
	}
	found, err := s.store.Nodes().Get(ctx, names)
	if err != nil {
		return nil, err
	}
	nodes := make([][]byte, len(wanted))
	for i, place := range places {
		nodes[place] = found[i]
	}
	return nodes, nil
}

// flush looks the batch up. Nodes are looked up too: one that could be read may have come from a cache.
func (s *survey) flush(ctx context.Context) error {
	batch := s.batch
	s.batch = s.batch[:0]
	names, places, err := s.admitted(ctx, len(batch), func(i int) chunk.Name { return batch[i].Name })
	if err != nil {
		return err
	}
	presence, err := s.store.Have(ctx, names, s.at)
	if err != nil {
		return err
	}
	held := make([]bool, len(batch))
	weak := map[chunk.Name][]int{}
	for i, p := range presence {
		switch item := batch[places[i]]; {
		case p.State == store.Absent || item.Absent:
		case !item.Node && uint64(p.Size) != item.Size:
			return rpc.Errorf(rpc.Invalid, "the manifest gives chunk %s %d bytes, and it has %d", item.Name, item.Size, p.Size)
		case p.State == store.Weak:
			weak[item.Name] = append(weak[item.Name], places[i])
		default:
			held[places[i]] = true
		}
	}
	if err := s.rescue(ctx, names, weak, held); err != nil {
		return err
	}
	for i, item := range batch {
		s.incomplete = s.incomplete || !held[i]
		if err := s.Found(item, held[i]); err != nil {
			return err
		}
	}
	return nil
}

// rescue stores the weak among names again, in order, and marks their places as held.
func (s *survey) rescue(ctx context.Context, names []chunk.Name, weak map[chunk.Name][]int, held []bool) error {
	for len(weak) > 0 {
		var next []chunk.Name
		var places [][]int
		for ; len(names) > 0 && len(next) < rescueBatch; names = names[1:] {
			if at, ok := weak[names[0]]; ok {
				next, places = append(next, names[0]), append(places, at)
				delete(weak, names[0])
			}
		}
		found, err := s.store.Get(ctx, next)
		if err != nil {
			return err
		}
		var chunks []chunk.Chunk
		for i, data := range found {
			if data != nil {
				chunks = append(chunks, chunk.Chunk{Name: next[i], Data: data})
				for _, place := range places[i] {
					held[place] = true
				}
			}
		}
		if err := s.store.Write(ctx, block.Build(chunks)); err != nil {
			return err
		}
	}
	return nil
}
