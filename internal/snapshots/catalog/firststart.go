package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// Up to the third release, a file beside node.toml let an empty site assume that it was new.
// These methods apply the entries which that left in a site's log. Nothing proposes them.

// GoOnAloneAsThirdRelease ends the replay of a site that has that file, or knows of no other site.
func (c *Catalog) GoOnAloneAsThirdRelease(tx kv.Tx) {
	if b := loadRebuild(tx); b.replaying() && (b.New || b.Lone && !b.HadPeers) && !c.halfway(tx) {
		u := c.begin(tx)
		if b.New {
			tx.Set(assumedRow.key(), nil)
		}
		u.endReplay(b)
		u.finish()
	}
}

// HasRunAsThirdRelease begins a rebuild at a site that has only that file's word for being new.
func (c *Catalog) HasRunAsThirdRelease(tx kv.Tx, now time.Time) {
	_, assumed := tx.Get(assumedRow.key())
	met := slices.ContainsFunc(slices.Collect(maps.Values(c.Authors(tx))), func(site string) bool { return site != c.Site })
	if b := loadRebuild(tx); (assumed || b.replaying() && b.New) && !loadState(tx).Synced && !met {
		tx.Delete(assumedRow.key())
		kv.Store(tx, rebuildRow.key(), &rebuild{Stage: Replaying, LeastOrder: orderAt(now)})
	}
}
