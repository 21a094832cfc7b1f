package verify

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// supplierPatience is how long other sites get to confirm that they have what this one has lost.
const supplierPatience = 15 * time.Second

// CanRefetch reports whether other sites have all that this one has lost and still wants. Data is
// deleted on its word, so it has confirm ask those sites afresh.
func CanRefetch(ctx context.Context, group *consensus.Group, cat *catalog.Catalog, confirm catalog.Confirm) (can bool) {
	if _, err := group.Barrier(ctx); err != nil { // A node that lags knows of no loss.
		return false
	}
	holders := catalog.Counted{}
	group.Look(func(r kv.Reader) {
		for _, e := range wanted(cat, r) {
			for _, site := range e.Sites {
				holders[site] = true
			}
		}
		can = allReplaceable(cat, r, holders)
	})
	if !can || len(holders) == 0 {
		return can
	}
	counted := confirm(ctx, slices.Sorted(maps.Keys(holders)), supplierPatience)
	group.Look(func(r kv.Reader) { can = allReplaceable(cat, r, counted) })
	return can
}

// allReplaceable reports whether all damage has been audited, and a site that counts lists each wanted snapshot.
func allReplaceable(cat *catalog.Catalog, r kv.Reader, counted catalog.Counted) bool {
	return packtable.Summarize(r).Unaudited == 0 && !slices.ContainsFunc(wanted(cat, r), func(e catalog.Entry) bool { return !counted.Any(e.Sites) })
}

// wanted returns the snapshots that are hidden for damage, and are kept or can be undeleted.
func wanted(cat *catalog.Catalog, r kv.Reader) (entries []catalog.Entry) {
	for _, l := range losses(r) {
		if e, known := cat.Snapshots.Lookup(r, l.ID); known && !e.Listed() && !e.Elsewhere() && (!e.Expired() || e.Undeletable) {
			entries = append(entries, e)
		}
	}
	return entries
}
