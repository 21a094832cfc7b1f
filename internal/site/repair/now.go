package repair

import (
	"context"

	"meshvault/internal/site/packtable"
	"meshvault/internal/site/roster"
)

// AddSpare repairs pack n ahead of its turn, if it has no spare and can be read.
// It is safe for concurrent use.
func (r *Repair) AddSpare(ctx context.Context, n packtable.Number) error {
	v, p := r.store.Roster.View(), r.store.Pack(n)
	if p == nil || v.Spares(p) != 0 {
		return nil
	}
	// A commit is waiting, so no node that is down is expected back in a moment.
	nodes := make([]*roster.Node, len(v.Nodes))
	for i, n := range v.Nodes {
		nodes[i] = new(*n)
		nodes[i].Since = n.Since.Add(-blip)
	}
	_, err := r.mend(ctx, r.survey(roster.NewView(v.Self, nodes)), p)
	return err
}
