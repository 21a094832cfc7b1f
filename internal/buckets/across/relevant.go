package across

import (
	"cmp"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// recentSeals is how many of the newest seals are read of a bucket, and of what each member lists.
const recentSeals = 32

// relevantSeals returns the seals on which a site may have to act, newest first. freed is the Order of the last restore point that was freed.
//
// A member that is away leaves thousands unexpired. Those after its newest can't be spent yet, and of
// those the site needs only the ends: what it has yet to take in, and what each member has reached.
func relevantSeals(r kv.Reader, c *catalog.Catalog, id bucket.ID, members []string, freed uint64) []catalog.Entry {
	all := first(recentSeals, c.Buckets.Seals(r, id.Owner, id.Name))
	if len(all) < recentSeals {
		return all
	}
	slowest := all[0].Snapshot.Order
	for _, site := range members {
		listed := first(recentSeals, c.Buckets.SealsAt(r, id.Owner, id.Name, site))
		if all = append(all, listed...); len(listed) == 0 {
			slowest = 0
		} else {
			slowest = min(slowest, listed[0].Snapshot.Order)
		}
	}
	all = slices.Concat(all,
		c.Snapshots.Heads(r, id.Owner, record.SealsDataset(id.Name)),
		slices.Collect(c.Buckets.SealsUpTo(r, id.Owner, id.Name, slowest)),
		first(recentSeals, c.Buckets.SealsUpTo(r, id.Owner, id.Name, freed)))
	slices.SortFunc(all, func(a, b catalog.Entry) int {
		return cmp.Or(cmp.Compare(b.Snapshot.Order, a.Snapshot.Order), b.ID.Compare(a.ID))
	})
	return slices.CompactFunc(all, func(a, b catalog.Entry) bool { return a.ID == b.ID })
}

func first(n int, entries iter.Seq[catalog.Entry]) (some []catalog.Entry) {
	for e := range entries {
		if some = append(some, e); len(some) == n {
			break
		}
	}
	return some
}
