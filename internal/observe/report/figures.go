package report

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/observe/testrestore"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// figures is what a node keeps in memory, so that it can judge the hosts without reading those that have not changed.
type figures struct {
	cat   *catalog.Catalog
	fleet *usage.Fleet

	mu       sync.Mutex
	datasets follow.Table[catalog.DatasetName, *digest]
	tests    follow.Table[catalog.DatasetName, api.TestRecord]
	enrolled access.Enrolled
	// expected are the expectations that the digests go by.
	expected expectations
}

// digest is what the findings need of a dataset's history.
type digest struct {
	current
	// claims tell which sites list each of snapshots now, or else the trashed one.
	claims   []catalog.Claims
	expected api.Expectation
	// pilesUp is the time after which its jobs pile up, or nil.
	pilesUp *time.Time
	// It holds from from on, and before until unless that is zero.
	from, until time.Time
}

func digestOf(all catalog.Histories, name catalog.DatasetName, expected api.Expectation, now time.Time) (*digest, bool) {
	d, history, unexpired := &digest{expected: expected}, all.Of(name), false
	// currentOf compares the dates of snapshots with now, and counts back from now if the newest is dated later.
	note := func(e *catalog.Entry) {
		switch date := e.Snapshot.Time; {
		case !date.After(now):
			d.from = slices.MaxFunc([]time.Time{d.from, date}, time.Time.Compare)
		case !unexpired:
			d.from, d.until = now, now
		case d.until.IsZero() || date.Before(d.until):
			d.until = date
		}
		unexpired = unexpired || !e.Expired
	}
	d.current = currentOf(history.Watched(note), lateAfter(expected), now)
	d.pilesUp = pilesUp(history)
	for _, e := range d.snapshots {
		d.claims = append(d.claims, all.Claims(e.ID))
	}
	if len(d.snapshots) == 0 && !d.trashed.ID.IsZero() {
		d.claims = append(d.claims, all.Claims(d.trashed.ID))
	}
	return d, len(d.claims) > 0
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
	histories, expected := f.cat.Histories(r), loadExpectations(r)
	revised := !slices.Equal(expected, f.expected)
	if revised {
		leeway = 0
	}
	f.datasets.Update(r, leeway, follow.Source[catalog.DatasetName, *digest]{
		Topic: catalog.DatasetChanges, All: f.cat.Datasets(r, catalog.DatasetName{}),
		Read: func(name catalog.DatasetName) (*digest, bool) {
			if name.OfBucket() {
				return nil, false
			}
			return digestOf(histories, name, expected.of(name.Host, name.Dataset), now)
		},
		Stale: func(name catalog.DatasetName, d *digest) bool {
			return now.Before(d.from) || !d.until.IsZero() && !now.Before(d.until) || revised && expected.of(name.Host, name.Dataset) != d.expected
		},
	})
	f.expected = expected
	f.tests.Update(r, 0, testrestore.Records(r))
	return f.enrolled.Hosts(access.Register{Catalog: f.cat}, r)
}
