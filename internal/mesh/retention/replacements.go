package retention

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// replacement is a snapshot that the site lacks, and those in its trash that wait for it.
type replacement struct {
	catalog.Replacement
	// gain estimates the bytes that go, less those that come.
	gain int64
}

// Replacements returns the ways in which a full site can make room. If it fetches a Successor, it
// lets go of that ID and of at least as many bytes as came, by estimate. Those that gain most
// come first, and those whose gain the catalog can't tell last.
func (t *Retention) Replacements(ctx context.Context) (best []catalog.Replacement, err error) {
	c, lacking := t.config.Catalog, map[catalog.DatasetName]bool{}
	err = t.config.Group.Read(ctx, func(r kv.Reader) error {
		for e := range c.Snapshots.Pending(r, 0) {
			lacking[catalog.DatasetName{Host: e.Snapshot.Host, Dataset: e.Snapshot.Dataset}] = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var all []replacement
	for name := range lacking {
		if ctx.Err() != nil {
			break
		}
		var entries []catalog.Entry
		var added map[record.ID]uint64
		t.config.Group.Look(func(r kv.Reader) {
			entries, added = slices.Collect(c.Snapshots.Dataset(r, name.Host, name.Dataset)), addedBy(r, name.Host)
		})
		for _, series := range split(entries, (&planner{jobs: &t.jobs}).seriesKeys(entries)) {
			all = append(all, replacements(series, added)...)
		}
	}
	slices.SortFunc(all, func(a, b replacement) int {
		return cmp.Or(cmp.Compare(b.gain, a.gain), a.Successor.Compare(b.Successor))
	})
	for _, r := range all {
		best = append(best, r.Replacement)
	}
	return best, ctx.Err()
}

// replacements returns the snapshots of a job for which the site's copies of expired ones wait. added has what each backup stored.
func replacements(series []member, added map[record.ID]uint64) (found []replacement) {
	waiting := map[int][]int{}
	var kept []int
	for j := range series {
		switch e := &series[j].Entry; {
		case !e.Expired() && !e.Lost():
			kept = append(kept, j)
		case e.Listed() && !e.Released && !e.Forgotten && !e.Aged && e.Snapshot.Kind != record.KindSeal:
			for _, i := range slices.Backward(kept) {
				if catalog.Objection(&series[i].Entry, e) == "" {
					waiting[i] = append(waiting[i], j)
					break
				}
			}
		}
	}
	for i, going := range waiting {
		if !series[i].Pending() {
			continue
		}
		r, pays := exchange(series, i, going, added)
		if newest := &series[kept[0]].Entry; newest.Pending() && catalog.Objection(newest, &series[i].Entry) == "" {
			if better, _ := exchange(series, kept[0], going, added); better.gain >= 0 { // There may be no room for both.
				r, pays = better, true
			}
		}
		if pays {
			found = append(found, r)
		}
	}
	return found
}

// exchange weighs the snapshot at one place of a series against those that go for it.
func exchange(series []member, comes int, going []int, added map[record.ID]uint64) (r replacement, pays bool) {
	r.Successor, r.gain = series[comes].ID, -brings(series[comes:], added)
	r.Brings = uint64(-r.gain)
	largest := going[0]
	for _, j := range going {
		e := &series[j]
		r.ID, r.Goes, r.gain = e.ID, append(r.Goes, e.ID), r.gain+holdsAlone(e, &series[j-1], added)
		if added[e.ID] >= added[series[largest].ID] {
			largest = j
		}
	}
	if r.gain >= 0 {
		return r, true
	}
	// A snapshot that added little may have taken over much, or may only compress well. Its manifest tells which.
	e := &series[largest]
	r.ID, r.Beside = e.ID, series[nextKept(series, largest, comes)].ID
	size := uint64(bytesOf(e.Snapshot.Bytes))
	if added[e.ID] >= r.Brings {
		r.Alone = uint64(float64(size) * float64(r.Brings) / float64(added[e.ID]))
		return r, true
	}
	// What it took over was paid for by a snapshot that may be gone. It is worth the risk only if most of it goes.
	r.Alone = max(r.Brings, size/2)
	return r, len(e.Snapshot.Parents) > 0 && size >= r.Brings
}

// nextKept returns the place of the nearest later snapshot than that at from which the site will have, once it has that at fetched.
func nextKept(series []member, from, fetched int) int {
	for j := from - 1; j > fetched; j-- {
		if series[j].Visible() {
			return j
		}
	}
	return fetched
}

// brings estimates what the first of a series adds to the nearest earlier one that the site lists.
func brings(series []member, added map[record.ID]uint64) int64 {
	var sum uint64
	for i := 0; i < len(series) && !series[i].Listed(); i++ {
		sum += added[series[i].ID]
	}
	return bytesOf(min(sum, series[0].Snapshot.Bytes))
}

// holdsAlone estimates what a snapshot has that the next one does not: all but what that one took over.
func holdsAlone(e, next *member, added map[record.ID]uint64) int64 {
	inherited := next.Snapshot.Bytes - min(added[next.ID], next.Snapshot.Bytes)
	return bytesOf(e.Snapshot.Bytes - min(inherited, e.Snapshot.Bytes))
}

// bytesOf bounds a size, which a sparse file can make absurd, so that sums of them don't overflow.
func bytesOf(size uint64) int64 { return int64(min(size, 1<<48)) }
