package across

import (
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// StandingElsewhere is Standing for a bucket that this site does not keep, by the records of its seals.
// It also returns the newest of those that some member lists, or else the newest of all.
func StandingElsewhere(r kv.Reader, c *catalog.Catalog, id bucket.ID, now time.Time) (f Figures, newest catalog.Entry) {
	f = Figures{Clashes: clashes(r, c, id), Behind: map[string]time.Duration{}}
	for e := range c.Buckets.Seals(r, id.Owner, id.Name) {
		if newest.ID.IsZero() || len(e.Sites) > 0 {
			newest = e
		}
		if len(e.Sites) > 0 {
			break
		}
	}
	for _, site := range c.Mesh.Keepers(r, id.Owner) {
		has, _ := writesAt(r, c, id, site)
		f.Behind[site] = 0
		for e := range c.Buckets.Seals(r, id.Owner, id.Name) {
			if state, err := tree.StateOf(&e.Snapshot); err == nil && state.Writes.Within(has) {
				break
			} else if len(e.Sites) > 0 || e.ID == newest.ID {
				f.Behind[site] = max(now.Sub(e.Snapshot.Time), time.Millisecond)
			}
		}
		if s, stalled := stallAt(r, id, site); stalled && f.Behind[site] > 0 {
			f.Behind[site] = max(f.Behind[site], now.Sub(s.Since))
		}
	}
	return f, newest
}
