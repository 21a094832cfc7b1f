package retention

import (
	"slices"
	"sort"

	"github.com/meshvault/meshvault/internal/format/record"
)

// linkImports gives imported snapshots, which have no lineage, one by date: each becomes an
// ancestor of whatever is dated after it, but for backups that came before it.
// all is newest first, and so has the imports last.
func linkImports(all []*candidate) {
	first := slices.IndexFunc(all, func(c *candidate) bool { return c.Snapshot.Imported })
	if first < 0 {
		return
	}
	for i, c := range all {
		imports := all[max(first, i+1):]
		if at := sort.Search(len(imports), func(at int) bool { return !imports[at].corrected.After(c.corrected) }); at < len(imports) {
			if !c.cameBefore(imports[at]) {
				c.ancestors = append(c.ancestors, imports[at])
			}
		}
	}
}

// cameBefore reports that c is a backup that was made before an import arrived, and so was not compared with it.
// Arrivals are timed coarsely, so a tie goes by whether c was compared with anything.
func (c *candidate) cameBefore(imported *candidate) bool {
	return !c.Snapshot.Imported && (c.Arrived < imported.Arrived || c.Arrived == imported.Arrived && c.Snapshot.Turnover == record.FirstBackup)
}
