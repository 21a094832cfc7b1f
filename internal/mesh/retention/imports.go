package retention

import (
	"slices"
	"sort"
)

// linkImports gives imported snapshots, which have no lineage, one by date: each becomes an
// ancestor of whatever is dated after it.
// all is newest first, and so has the imports last.
func linkImports(all []*candidate) {
	first := slices.IndexFunc(all, func(c *candidate) bool { return c.Snapshot.Imported })
	if first < 0 {
		return
	}
	for i, c := range all {
		imports := all[max(first, i+1):]
		if at := sort.Search(len(imports), func(at int) bool { return !imports[at].corrected.After(c.corrected) }); at < len(imports) {
			c.ancestors = append(c.ancestors, imports[at])
		}
	}
}

// ignores reports that c is a backup that was never compared with old, which is a good import.
func (c *candidate) ignores(old *candidate) bool {
	return !c.Snapshot.Imported && old.Snapshot.Imported && !old.Snapshot.Suspect() && !old.Snapshot.Unsettled() && c.Snapshot.Follows < old.Snapshot.Time.Unix()
}
