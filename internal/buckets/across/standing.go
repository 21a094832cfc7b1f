package across

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// newestRead is how many of a site's newest seals stand for all that it lists. It merges what it lists at once, so one soon covers the rest.
const newestRead = 4

// Figures say how a bucket stands among the sites.
type Figures struct {
	// Clashes counts those that have not been dismissed.
	Clashes int
	// Behind has, for each other member, the age of this site's oldest write that it is not known to list, or zero.
	// A sealed write counts from its seal.
	Behind map[string]time.Duration
}

// Standing returns the figures of a bucket. It reads a few seals for each site, however many a cut has left.
func Standing(r kv.Reader, c *catalog.Catalog, id bucket.ID, now time.Time) Figures {
	name, unsealed := catalog.BucketName{Host: id.Owner, Bucket: id.Name}, journal.Load(r, id).Unsealed
	f := Figures{Clashes: c.Buckets.Clashes(r, name)[name], Behind: map[string]time.Duration{}}
	for _, site := range c.Mesh.MemberNames(r) {
		if site == c.Site {
			continue
		}
		oldest := oldestLacking(r, c, id, site)
		if oldest.IsZero() {
			oldest = unsealed
		}
		if f.Behind[site] = 0; !oldest.IsZero() {
			f.Behind[site] = max(now.Sub(oldest), time.Millisecond)
		}
	}
	return f
}

// oldestLacking returns the time of the first of this site's seals with a write that another site lacks, or zero.
// Each of them covers those before it, so the search starts beside that site's newest.
func oldestLacking(r kv.Reader, c *catalog.Catalog, id bucket.ID, site string) (oldest time.Time) {
	has, newest, read := record.Vector{}, uint64(0), 0
	for e := range c.Buckets.SealsAt(r, id.Owner, id.Name, site) {
		if state, err := tree.StateOf(&e.Snapshot); err == nil && slices.Contains(e.Sites, site) {
			has.Merge(state.Writes.Vector())
			newest = max(newest, e.Snapshot.Order)
		}
		if read++; read == newestRead {
			break
		}
	}
	lacks := func(e *catalog.Entry) bool {
		state, err := tree.StateOf(&e.Snapshot)
		return err != nil || !state.Writes.Within(has)
	}
	before, from := c.Buckets.OwnSeals(r, id.Owner, id.Name, newest)
	for e := range before {
		if !lacks(&e) {
			break
		}
		if !e.Lost() {
			oldest = e.Snapshot.Time
		}
	}
	for e := range from {
		if !oldest.IsZero() {
			break
		}
		if lacks(&e) && !e.Lost() {
			oldest = e.Snapshot.Time
		}
	}
	return oldest
}
