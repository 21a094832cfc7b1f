package retention

import (
	"slices"
	"sort"
)

// linkImports gives imported snapshots, which have no ancestry, one by date: each becomes an
// ancestor of whatever is dated after it.
// all is newest first, and so has the imports last.
func linkImports(all []*candidate) {
	first := slices.IndexFunc(all, func(c *candidate) bool { return c.Snapshot.Imported })
	if first < 0 {
		return
	}
	linked := map[*candidate]*candidate{}
	for i, c := range slices.Backward(all) {
		imports := all[max(first, i+1):]
		if at := sort.Search(len(imports), func(at int) bool { return !imports[at].corrected.After(c.corrected) }); at < len(imports) {
			if linked[c] = imports[at]; !slices.ContainsFunc(c.ancestors, func(a *candidate) bool { return linked[a] == imports[at] }) {
				c.ancestors = append(c.ancestors, imports[at])
			}
		}
	}
}

// ignores reports that c is a backup that was never compared with a good import.
func (c *candidate) ignores(earlier *candidate) bool {
	good := earlier.Verdict.Flaws == 0 && (earlier.old == nil || oldFlaws(earlier.old) == 0)
	return !c.Snapshot.Imported && earlier.Snapshot.Imported && good && c.Verdict.Follows < earlier.Snapshot.Time.Unix()
}
