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
