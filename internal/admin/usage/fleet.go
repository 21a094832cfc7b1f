package usage

import (
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Fleet is what a node keeps in memory of the hosts' saved backups, for `usage`, the report and fair shares. The zero value is ready.
type Fleet struct {
	mu    sync.Mutex
	costs follow.Table[string, hostCosts]
	// inherited has every dataset, with the bytes that its oldest snapshot may hold beyond its cost.
	inherited follow.Table[catalog.DatasetName, uint64]
}

type hostCosts struct {
	// recent are all that measureHost needs at any time from since on, newest first.
	recent []catalog.Cost
	since  time.Time
	// bytes is the sum of them all, the older ones too.
	bytes uint64
}

// Follow reads what has changed, unless that is little.
func (f *Fleet) Follow(c *catalog.Catalog, r kv.Reader, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.update(c, r, now, follow.Leeway)
}

func (f *Fleet) update(c *catalog.Catalog, r kv.Reader, now time.Time, leeway int) {
	f.costs.Update(r, leeway, follow.Source[string, hostCosts]{
		Topic: catalog.CostChanges, All: c.Snapshots.Hosts(r),
		Read:  func(host string) (hostCosts, bool) { return readCosts(r, host, now) },
		Stale: func(_ string, h hostCosts) bool { return now.Before(h.since) },
	})
	f.inherited.Update(r, leeway, follow.Source[catalog.DatasetName, uint64]{
		Topic: catalog.DatasetChanges, All: c.Snapshots.Datasets(r, catalog.DatasetName{}),
		Read: func(name catalog.DatasetName) (uint64, bool) { return inherited(r, name) },
	})
}

func readCosts(r kv.Reader, host string, now time.Time) (h hostCosts, found bool) {
	older := 0
	for cost := range catalog.Costs(r, host) {
		if !found {
			h.since, found = slices.MinFunc([]time.Time{cost.Time, now.Round(0)}, time.Time.Compare), true
		}
		if h.since.Sub(cost.Time) > api.Night+week {
			older++
		}
		if older <= leastCompared {
			h.recent = append(h.recent, cost)
		}
		h.bytes += cost.Bytes
	}
	return h, found
}

// inherited makes a dataset's oldest snapshot count in full. It may also hold what freed ones added, or was made before that was counted.
func inherited(r kv.Reader, name catalog.DatasetName) (bytes uint64, found bool) {
	oldest, cost := catalog.Oldest(r, name)
	if !cost.First && oldest.Kind != record.KindPoint { // A bucket counts once, by its seals.
		bytes = oldest.Bytes - min(oldest.Bytes, cost.Bytes)
	}
	return bytes, oldest.Host != ""
}

// wouldFree returns what the snapshots of each host that has any have added.
func (f *Fleet) wouldFree() map[string]uint64 {
	bytes := make(map[string]uint64, len(f.costs.Values))
	for name, more := range f.inherited.Values {
		bytes[name.Host] += more
	}
	for host, costs := range f.costs.Values {
		bytes[host] += costs.bytes
	}
	return bytes
}

// addedThisWeek has every host with a snapshot.
func (f *Fleet) addedThisWeek(c *catalog.Catalog, r kv.Reader, now time.Time) map[string]uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.update(c, r, now, 0)
	added := map[string]uint64{}
	for name := range f.inherited.Values {
		added[name.Host] = addedSince(slices.Values(f.costs.Values[name.Host].recent), now, week)
	}
	return added
}
