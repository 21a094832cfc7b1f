package replicate

import (
	"testing"

	"meshvault/internal/api"
	"meshvault/internal/mesh/schedule"
)

// BenchmarkALongHistory takes all of one dataset's backlog, as the leader does while it holds its lock.
func BenchmarkALongHistory(b *testing.B) {
	for b.Loop() {
		history := &backlog{}
		d := &director{Replicator: &Replicator{}, lanes: newLanes(3), datasets: map[dataset]*backlog{{}: history}}
		d.limits.Store(new([]api.Limit))
		for order := range uint64(100_000) {
			d.putBack(&pull{order: order, band: schedule.Backlog})
		}
		for run := []*pull{nil}; len(run) > 0; {
			run, _ = d.nextRun(dataset{}, history, true)
			d.lanes.pulls[schedule.Backlog].Release(int64(max(len(run)-1, 0)))
		}
	}
}
