package verify

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// supplierPatience is how long other sites get to confirm that they have what this one has lost.
const supplierPatience = 15 * time.Second

// CanRefetch reports whether other sites have all that this one has lost and still wants. It counts
// only on those that answer catchUp, since a catalog that was rolled back is out of date.
func CanRefetch(ctx context.Context, group *consensus.Group, cat *catalog.Catalog, catchUp func(context.Context, []string) []string) (can bool) {
	if _, err := group.Barrier(ctx); err != nil { // A node that lags knows of no loss.
		return false
	}
	var sites []string
	group.Look(func(r kv.Reader) {
		for _, e := range wanted(cat, r) {
			sites = append(sites, e.Sites...)
		}
		slices.Sort(sites)
		sites = slices.Compact(sites)
		can = allReplaceable(cat, r, sites)
	})
	if !can || len(sites) == 0 {
		return can
	}
	ctx, cancel := context.WithTimeout(ctx, supplierPatience)
	defer cancel()
	sites = catchUp(ctx, sites)
	group.Look(func(r kv.Reader) { can = allReplaceable(cat, r, sites) })
	return can
}

// allReplaceable reports whether all damage has been audited, and one of the sites lists each wanted snapshot.
func allReplaceable(cat *catalog.Catalog, r kv.Reader, sites []string) bool {
	return packtable.Summarize(r).Unaudited == 0 && !slices.ContainsFunc(wanted(cat, r), func(e catalog.Entry) bool {
		return !slices.ContainsFunc(e.Sites, func(site string) bool { return slices.Contains(sites, site) })
	})
}

// wanted returns the snapshots that are hidden for damage, and are kept or can be undeleted.
func wanted(cat *catalog.Catalog, r kv.Reader) (entries []catalog.Entry) {
	for _, l := range losses(r) {
		if e, known := cat.Lookup(r, l.ID); known && !e.Listed && (!e.Expired || e.Undeletable) {
			entries = append(entries, e)
		}
	}
	return entries
}
