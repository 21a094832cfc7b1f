package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestTheRoomThatTheFloorTakes(t *testing.T) {
	for name, c := range map[string]struct {
		nightly uint64
		stopped time.Duration
		want    api.FloorCost
	}{
		"compressed dumps": {nightly: 1000, want: api.FloorCost{Snapshots: 1, Bytes: 1000, EventualSnapshots: 9, EventualBytes: 9000}},
		"files":            {nightly: 1, want: api.FloorCost{Snapshots: 1, Bytes: 3, EventualSnapshots: 9, EventualBytes: 365}},
		"a stopped job":    {nightly: 1000, stopped: 30 * day, want: api.FloorCost{Snapshots: 1, Bytes: 1000, EventualSnapshots: 1, EventualBytes: 1000}},
	} {
		h, added := nights(6), map[record.ID]uint64{}
		for i := range h {
			h[i].Snapshot.Bytes, added[h[i].ID] = 1000, c.nightly
		}
		added[h[0].ID] = 1000
		p := h.planner(time.UTC, c.stopped, api.Policy{Keep: counts{api.Last: 3}})
		p.floor = nil
		slices.Reverse(h)
		if got := p.floorCost(p.policies, p.planJobs(p.policies, p.byJob(h)...)[0], added); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestTheRoomThatTheFloorWillTakeGoesByTheUsualInterval(t *testing.T) {
	eventual := func(h history) uint64 {
		added := map[record.ID]uint64{}
		for i := range h {
			h[i].Snapshot.Bytes, h[i].Verdict.Backups, added[h[i].ID] = 1000, uint32(night(h[i].ID)), 1
		}
		p := nights(10).planner(time.UTC, 0, api.Policy{Keep: counts{api.Last: 1}})
		p.floor = nil
		slices.Reverse(h)
		return p.floorCost(p.policies, p.planJobs(p.policies, p.byJob(h)...)[0], added).EventualBytes
	}
	repeated, thinned := nights(10), nights(10)
	repeated[9].Snapshot.Time = repeated[8].Snapshot.Time.Add(time.Minute)
	thinned[9].Ancestors = []record.ID{thinned[0].ID}
	for name, h := range map[string]history{"a backup is repeated": repeated, "the rest is freed": {thinned[0], thinned[9]}} {
		if got, want := eventual(h), eventual(nights(10)); got != want {
			t.Errorf("%s: %d bytes, want %d", name, got, want)
		}
	}
}
