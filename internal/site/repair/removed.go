package repair

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// forgetRemoved clears the garbage of nodes that will never sweep it, until ctx ends.
// One that returns after all finds those shards to be orphans.
func (r *Repair) forgetRemoved(ctx context.Context) {
	for g := r.store.Group; g.Rest(ctx, time.Second); {
		var littered []uint64
		g.View(func(table kv.Reader, _ consensus.Position) { littered = packtable.Littered(table) })
		for _, node := range littered {
			forgetIfRemoved(ctx, g, node)
		}
	}
}

// forgetIfRemoved clears a node's garbage a batch at a time, for as long as the node is no member.
func forgetIfRemoved(ctx context.Context, g *consensus.Group, node uint64) {
	for batch := (packtable.Mark{Node: node}); ; batch.From = batch.At + 1 {
		var names []shard.Name
		err := packtable.Sweeping.Step(ctx, g, func(ctx context.Context, most int) (_ int, err error) {
			g.Look(func(table kv.Reader) {
				if !slices.ContainsFunc(consensus.MembersOf(table), func(m consensus.Member) bool { return m.ID == node }) {
					names, batch.At = packtable.OldestGarbage(table, node, batch.From, most)
				}
			})
			if len(names) > 0 {
				_, err = packtable.Swept.Propose(ctx, g, new(batch))
			}
			return len(names), err
		})
		if len(names) == 0 || err != nil {
			return // The next look finds any rest.
		}
	}
}
