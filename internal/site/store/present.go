package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// AllPresent asks the nodes, and reports whether each is up, has all its disks and has checked
// them, and whether all that they have found of lost packs is in use again.
func (h *Health) AllPresent(ctx context.Context) bool {
	v := h.roster.Refresh(ctx)
	// A disk that no pack needs may still have the remains of a lost one.
	if slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool {
		return !n.Up || !n.Report.Counted || n.Report.Readmitting || slices.ContainsFunc(n.Report.Disks, isAway)
	}) {
		return false
	}
	_, err := h.group.Barrier(ctx) // It brings what they have just told the table.
	returning := false
	h.group.Look(func(r kv.Reader) { returning = RemainsReturn(r, v) || v.HasNewStrays() && packtable.HasRemains(r) })
	return err == nil && !returning
}

// RemainsReturn reports whether a pack that was given up has enough shards again, so that repair is about to store its chunks.
func RemainsReturn(r kv.Reader, v *roster.View) bool {
	for p := range packtable.Remains(r) {
		if v.Spares(p) >= 0 {
			return true
		}
	}
	return false
}
