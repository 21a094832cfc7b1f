package index

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// fill completes the partitions that this node has taken on, from other nodes or else from
// the old packs. A pack that is dropped meanwhile has its live chunks in newer ones, which follow sees.
func (x *Index) fill(ctx context.Context, ahead *lookahead) error {
	for {
		x.copyPartitions(ctx) // A source may turn up at any step.
		was, trusted, _ := x.current()
		if !trusted || was.Filling.Empty() || ctx.Err() != nil {
			*ahead = lookahead{}
			return nil
		}
		packs, upTo, _ := x.nextPacks(was.Filled, was.FillTo)
		updates, err := x.updatesOf(ctx, packs, was.Filling, false)
		unread, ok := x.passOver(packs, updates)
		if err != nil && !ok {
			return errors.Join(err, x.fillAhead(ctx, ahead))
		}
		batch := x.db.NewBatch()
		for i, p := range packs {
			insert(batch, p.Number, updates[i].entries, &was.Filling)
		}
		err = x.commit(batch, func(s *state) {
			s.addUnread(unread)
			if s.Filling != was.Filling || s.Filled != was.Filled || s.FillTo != was.FillTo {
				return // More was taken on meanwhile, and the fill starts over.
			}
			s.Filled = upTo
			if upTo >= s.FillTo {
				s.Filling = partition.Set{}
			}
		})
		if err != nil {
			return err
		}
	}
}

// fillLater makes all the node's partitions incomplete until fill has read the packs from the cursor to upTo.
func (s *state) fillLater(upTo packtable.Number) {
	if s.Filling.Empty() {
		s.Filled = s.Cursor
	}
	s.Filling, s.FillTo = s.Held, upTo
}

// restOutOfReach reports whether each pack that has no update has too few shards on the nodes that are up.
func (x *Index) restOutOfReach(packs []*packtable.Pack, updates []update) bool {
	v := x.Roster.View()
	for i, p := range packs {
		if updates[i].id != p.ID && v.Spares(p) >= 0 {
			return false
		}
	}
	return true
}

// lookahead is how far fillAhead has got, for which partitions, and with which nodes up.
type lookahead struct {
	upTo       packtable.Number
	partitions partition.Set
	nodes      []uint64
}

// fillAhead indexes the readable packs behind the one that holds fill up, so that their chunks
// are found meanwhile. It reads each once, unless the partitions or the nodes that are up change.
func (x *Index) fillAhead(ctx context.Context, ahead *lookahead) error {
	for first := true; ctx.Err() == nil; first = false {
		s, _, _ := x.current()
		var nodes []uint64
		for _, n := range x.Roster.View().Nodes {
			if n.Counts(0) {
				nodes = append(nodes, n.ID)
			}
		}
		if ahead.partitions != s.Filling || !slices.Equal(ahead.nodes, nodes) {
			if !first {
				return nil // Now fill may get further.
			}
			*ahead = lookahead{partitions: s.Filling, nodes: nodes}
		}
		packs, upTo, _ := x.nextPacks(max(ahead.upTo, s.Filled), s.FillTo)
		if len(packs) == 0 {
			return nil
		}
		updates, err := x.updatesOf(ctx, packs, s.Filling, false)
		if err != nil && !x.restOutOfReach(packs, updates) {
			return err
		}
		batch := x.db.NewBatch()
		for i, p := range packs {
			insert(batch, p.Number, updates[i].entries, &s.Filling)
		}
		if err := x.commit(batch, func(*state) {}); err != nil {
			return err
		}
		ahead.upTo = upTo
	}
	return nil
}
