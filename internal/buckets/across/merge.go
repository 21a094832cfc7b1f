package across

import (
	"context"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// merge is the taking in of one seal, over as many rounds as it needs to catch up with the site's own writes.
type merge struct{ shared, begun, clashed bool }

// next ends a round that has merged the bucket's seal, whose state is base, with another.
func (m *merge) next(head record.ID, base tree.State, step seals.Step) buckets.Next {
	next, now := buckets.Next{State: step.Merged, With: []record.ID{step.Other.ID}}, clock.Now()
	m.begun, m.clashed = true, m.clashed || step.Clash && !m.shared
	if m.clashed { // The head's last writes may name what an earlier round has dropped, so every round adds it as a point.
		next.Points = []catalog.Point{{Seal: head, Time: now, Clash: true}}
	}
	if m.clashed && step.Clash {
		next.Points = append(next.Points, catalog.Point{Seal: step.Other.ID, Time: now, Clash: true})
	}
	if step.Other.State.Covers(*step.Merged) { // The head was only too old to compare, so no test for a clash has run.
		return next
	}
	next.CatchUp = func(sealed record.ID, merged tree.State) buckets.Chooser {
		return func(ctx context.Context, head record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
			again, clash, err := tree.MergeSince(ctx, nodes, base, merged, state)
			if err != nil {
				return buckets.Next{}, err
			}
			next := m.next(head, state, seals.Step{Other: &seals.Seal{ID: sealed, State: merged}, Merged: &again, Clash: clash})
			next.Like = sealed
			return next, nil
		}
	}
	return next
}
