package report

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/observe/failures"
	"github.com/meshvault/meshvault/internal/observe/testrestore"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/detect"
)

// figures is what a node keeps in memory, so that it can judge the hosts without reading those that have not changed.
type figures struct {
	cat   *catalog.Catalog
	fleet *usage.Fleet

	mu       sync.Mutex
	datasets follow.Table[catalog.DatasetName, *digest]
	tests    follow.Table[catalog.DatasetName, api.TestRecord]
	failures follow.Table[string, []failures.Record]
	enrolled access.Enrolled
	jobs     *jobs.Book
	jobsMark follow.Mark
	// expected are the expectations that the digests go by.
	expected expectations
}

// digest is what the findings need of a dataset's history.
type digest struct {
	current
	// claims tell which sites list each of snapshots now, or else the trashed one.
	claims []catalog.Claims
	// outlines are those of the last days, so that the next digest loads only the snapshots that have changed.
	outlines []catalog.Outline
	expected api.Expectation
	// newest has the last snapshot of each job in outlines, which may have expired.
	newest []failures.Success
	// changingPathsAfter is the time after which its jobs pile up, or nil.
	changingPathsAfter *time.Time
	// awaitsUpgrade means that its verdicts must be reached again, once all sites are upgraded.
	awaitsUpgrade bool
	// It holds from from on, and before until unless that is zero.
	from, until time.Time
}

func digestOf(all catalog.Histories, history catalog.History, expected api.Expectation, now time.Time) (*digest, bool) {
	d, watched := &digest{expected: expected}, history
	watched.Snapshots = func(yield func(catalog.Outline) bool) {
		for o := range history.Snapshots {
			if d.outlines = append(d.outlines, o); !yield(o) {
				return
			}
		}
	}
	d.current = currentOf(watched, lateAfter(expected), now)
	d.addClones(history)
	d.outlines = slices.Clone(d.outlines)
	seen := map[record.Job]bool{}
	for _, o := range d.outlines {
		if !seen[o.Job] {
			seen[o.Job], d.newest = true, append(d.newest, failures.SuccessOf(new(history.Lookup(o.ID).Snapshot)))
		}
	}
	// currentOf compares the dates of snapshots with now, and counts back from now if the newest is dated later.
	for _, o := range d.outlines {
		d.bound(o.Time, now)
	}
	for _, id := range history.Heads {
		d.bound(history.Lookup(id).Snapshot.Time, now)
	}
	if len(d.snapshots) > 0 && d.snapshots[0].Snapshot.Time.After(now) {
		d.from, d.until = now, now
	}
	d.changingPathsAfter = changingPathsAfter(history)
	for _, e := range d.snapshots {
		d.claims = append(d.claims, all.Claims(e.ID))
	}
	if d.trashed != nil {
		d.claims = append(d.claims, all.Claims(d.trashed.ID))
	}
	return d, len(d.claims) > 0
}

// bound makes the digest hold only on now's side of a date.
func (d *digest) bound(date, now time.Time) {
	switch {
	case !date.After(now):
		d.from = slices.MaxFunc([]time.Time{d.from, date}, time.Time.Compare)
	case d.until.IsZero() || date.Before(d.until):
		d.until = date
	}
}

// unchanged returns a function that gives the outlines which a dataset's digest has, and which still hold in r.
func (f *figures) unchanged(r kv.Reader) func(catalog.DatasetName) map[record.ID]*catalog.Outline {
	mark := f.datasets.Mark()
	changes := sync.OnceValues(func() (map[record.ID]bool, bool) {
		ids, all, _ := catalog.SnapshotChanges.Since(r, mark)
		changed := make(map[record.ID]bool, len(ids))
		for _, id := range ids {
			changed[id] = true
		}
		return changed, all
	})
	return func(name catalog.DatasetName) map[record.ID]*catalog.Outline {
		d := f.datasets.Values[name]
		changed, all := changes()
		if d == nil || all {
			return nil
		}
		known := make(map[record.ID]*catalog.Outline, len(d.outlines))
		for i, o := range d.outlines {
			if !changed[o.ID] {
				known[o.ID] = &d.outlines[i]
			}
		}
		return known
	}
}

func lateAfter(e api.Expectation) time.Duration { return cmp.Or(e.Within, api.DefaultLateAfter) }

// follow reads what has changed, unless that is little.
func (f *figures) follow(r kv.Reader, now time.Time) {
	if rebuild.IsReplaying(r) {
		return
	}
	f.fleet.Follow(f.cat, r, now)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.update(r, now, follow.Leeway)
}

// update returns the hosts that are enrolled.
func (f *figures) update(r kv.Reader, now time.Time, leeway int) map[string]bool {
	histories, unchanged, expected := f.cat.Snapshots.Histories(r), f.unchanged(r), loadExpectations(r)
	revised := !slices.Equal(expected, f.expected)
	if revised {
		leeway = 0
	}
	f.datasets.Update(r, leeway, follow.Source[catalog.DatasetName, *digest]{
		Topic: catalog.DatasetChanges, All: f.cat.Snapshots.Datasets(r, catalog.DatasetName{}),
		Read: func(name catalog.DatasetName) (*digest, bool) {
			if name.OfBucket() {
				return nil, false
			}
			d, exists := digestOf(histories, histories.Of(name, unchanged(name)), expected.of(name.Host, name.Dataset), now)
			d.awaitsUpgrade = detect.AwaitsUpgrade(f.cat, r, name)
			return d, exists
		},
		Stale: func(name catalog.DatasetName, d *digest) bool {
			return now.Before(d.from) || !d.until.IsZero() && !now.Before(d.until) || revised && expected.of(name.Host, name.Dataset) != d.expected
		},
	})
	f.expected = expected
	f.tests.Update(r, 0, testrestore.Records(r))
	f.failures.Update(r, 0, failures.Book{Catalog: f.cat}.Records(r))
	return f.enrolled.Hosts(access.Register{Catalog: f.cat}, r)
}
