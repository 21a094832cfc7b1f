package across

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// newestRead is how many of a site's newest seals stand for all that it lists, beside those without a successor.
const newestRead = 4

// Figures say how a bucket stands among the sites.
type Figures struct {
	// Clashes counts those that have not been dismissed.
	Clashes int
	// Behind has, for each other member, the age of the oldest write that this site shows and that one is not known to show, or zero.
	// A sealed write counts from its seal.
	Behind map[string]time.Duration
}

// Standing returns the figures of a bucket. It reads a few seals for each site, however many a cut has left.
func Standing(r kv.Reader, c *catalog.Catalog, id bucket.ID, now time.Time) Figures {
	head := journal.Load(r, id)
	f := Figures{Clashes: clashes(r, c, id), Behind: map[string]time.Duration{}}
	for _, site := range c.Mesh.Keepers(r, id.Owner) {
		if site == c.Site {
			continue
		}
		oldest := oldestLacking(r, c, id, &head, site)
		if oldest.IsZero() {
			oldest = head.Unsealed
		}
		if f.Behind[site] = 0; !oldest.IsZero() {
			f.Behind[site] = max(now.Sub(oldest), time.Millisecond)
		}
	}
	return f
}

// clashes counts those that have not been dismissed. A side is known by its writes, since
// two sites may have found one clash with different seals of those, as before and after tree.Empty.
func clashes(r kv.Reader, c *catalog.Catalog, id bucket.ID) int {
	sides := map[string]bool{}
	for point := range c.Buckets.ClashSnapshots(r, catalog.BucketName{Host: id.Owner, Bucket: id.Name}) {
		state, _ := tree.StateOf(point) // Those that can't be read count as one side.
		sides[fmt.Sprint(state.Writes.Heads)] = true
	}
	return (len(sides) + 1) / 2
}

// oldestLacking returns the time of the first write in the head's seal that another site lacks, or zero if it has them all.
func oldestLacking(r kv.Reader, c *catalog.Catalog, id bucket.ID, head *journal.Head, site string) time.Time {
	has, newest := writesAt(r, c, id, site)
	if head.State.Writes.Within(has) {
		return time.Time{}
	}
	shown, known := c.Snapshots.Lookup(r, head.Seal)
	if len(has) == 0 || !known {
		return head.State.Info().Created
	}
	oldest := shown.Snapshot.Time
	if s, stalled := stallAt(r, id, site); stalled && s.Since.Before(oldest) { // The seals that it lists expire all the same.
		oldest = s.Since
	}
	lacks := func(e *catalog.Entry) bool {
		state, err := tree.StateOf(&e.Snapshot)
		lacking := err != nil || !state.Writes.Within(has)
		if lacking && !e.Lost() && e.Snapshot.Time.Before(oldest) {
			oldest = e.Snapshot.Time
		}
		return lacking
	}
	// A seal covers those from which it was made, so the search starts beside that site's newest.
	search := func(before, from iter.Seq[catalog.Entry]) {
		for e := range before {
			if !lacks(&e) {
				break
			}
		}
		for e := range from {
			if lacks(&e) && !e.Lost() {
				break
			}
		}
	}
	search(c.Buckets.ListedSeals(r, id.Owner, id.Name, newest))
	search(c.Buckets.OwnSeals(r, id.Owner, id.Name, newest)) // A seal that the other site made apart ends the first search early.
	return oldest
}

// writesAt returns the writes that a site is known to show, and the Order of the newest seal that it lists.
// If it lists seals that were made apart and none that has them all, it has yet to merge those, and may show either.
func writesAt(r kv.Reader, c *catalog.Catalog, id bucket.ID, site string) (has record.Vector, newest uint64) {
	tips, newest := tipsAt(r, c, id, site)
	if len(tips) == 0 {
		return record.Vector{}, newest
	}
	if s, stalled := stallAt(r, id, site); stalled {
		tips = append(tips, s.Shown)
	}
	has = tips[0]
	for _, other := range tips[1:] {
		for log, seq := range has {
			has[log] = min(seq, other[log])
		}
	}
	return has, newest
}

// Unmerged reports whether a site lists seals of a bucket that it has yet to merge, or has failed to switch to.
func Unmerged(r kv.Reader, c *catalog.Catalog, id bucket.ID, site string) bool {
	tips, _ := tipsAt(r, c, id, site)
	_, stalled := stallAt(r, id, site)
	return len(tips) > 1 || stalled
}

// tipsAt returns the writes of each seal that a site lists and that no other there covers, and the Order of the newest.
func tipsAt(r kv.Reader, c *catalog.Catalog, id bucket.ID, site string) (tips []record.Vector, newest uint64) {
	ends := c.Snapshots.Heads(r, id.Owner, record.SealsDataset(id.Name))
	ancestors := map[record.ID]bool{}
	for _, e := range append(first(newestRead, c.Buckets.SealsAt(r, id.Owner, id.Name, site)), ends...) {
		state, err := tree.StateOf(&e.Snapshot)
		if err != nil || !slices.Contains(e.Sites, site) {
			continue
		}
		newest = max(newest, e.Snapshot.Order)
		if i := slices.IndexFunc(tips, state.Writes.Within); i >= 0 {
			tips[i].Merge(state.Writes.Vector()) // A record names only the latest logs.
		} else if !ancestors[e.ID] {
			tips = append(slices.DeleteFunc(tips, state.Writes.Vector().Covers), state.Writes.Vector())
		}
		for _, ancestor := range e.Ancestors {
			ancestors[ancestor] = true
		}
	}
	return tips, newest
}

// ListsObjects reports whether any of the newest seals that a site lists has an object.
func ListsObjects(r kv.Reader, c *catalog.Catalog, id bucket.ID, site string) bool {
	return slices.ContainsFunc(first(newestRead, c.Buckets.SealsAt(r, id.Owner, id.Name, site)), func(e catalog.Entry) bool {
		return e.Snapshot.Files > 0 && slices.Contains(e.Sites, site)
	})
}

// Awaited returns those of Unshown that this site has yet to fetch.
func Awaited(r kv.Reader, c *catalog.Catalog, id bucket.ID) []catalog.Entry {
	return slices.DeleteFunc(Unshown(r, c, id), func(e catalog.Entry) bool { return e.Listed() })
}

// Unshown returns the newest seals of a bucket, at each member and in all, that have a write which this site does not show.
func Unshown(r kv.Reader, c *catalog.Catalog, id bucket.ID) []catalog.Entry {
	newest, shown := first(recentSeals, c.Buckets.Seals(r, id.Owner, id.Name)), journal.Load(r, id).State
	if len(newest) == recentSeals {
		for _, site := range c.Mesh.Keepers(r, id.Owner) {
			newest = append(newest, first(1, c.Buckets.SealsAt(r, id.Owner, id.Name, site))...)
		}
	}
	known := shown.Writes.Vector()
	return slices.DeleteFunc(newest, func(e catalog.Entry) bool {
		state, err := tree.StateOf(&e.Snapshot)
		covered := err == nil && state.Writes.Within(known) // Sites pass older seals by, so few list those.
		known.Merge(state.Writes.Vector())
		return e.Expired() || covered
	})
}
