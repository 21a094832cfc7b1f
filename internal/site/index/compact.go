package index

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Each flush adds a run to level 0. Pebble wants to merge them from leastRuns, and is let at mostRuns.
	leastRuns, mostRuns = 16, 64
	// While entries arrive, busyFactor times as many may pile up. That is room for a whole
	// night, so merging is left to the day: to when no entry has come for quietAfter.
	busyFactor, quietAfter = 3, 30 * time.Second
	// cachePerRun keeps the runs' filters, of up to 0.5 MB each, a small part of the cache.
	cachePerRun = 3 << 20
	// probeBytes is how many bytes can be rewritten in the time that a lookup spends on one run.
	probeBytes = 64
	// baseBytes bounds the level below level 0.
	baseBytes = 1 << 30
)

// A compactor merges level 0 only when that pays. Names are random, so a merge
// rewrites the whole level below, and does nothing for a night, whose lookups the
// digests answer. So runs pile up until the other lookups have lost as much
// time to them as a merge would take, or until there are too many.
type compactor struct {
	// most is the number of runs that is merged once the index is quiet.
	most int
	// lookups counts those that have reached the database since the last merge.
	lookups atomic.Int64
	// written is when entries last arrived, in Unix nanoseconds.
	written atomic.Int64
}

func runsFor(cacheSize int64) int { return int(min(max(cacheSize/cachePerRun, leastRuns), mostRuns)) }

// busy reports whether entries are arriving.
func (c *compactor) busy() bool { return time.Since(time.Unix(0, c.written.Load())) < quietAfter }

// due is given the runs in level 0, and the size of the database.
func (c *compactor) due(runs int, size int64) bool {
	most := c.most
	if c.busy() {
		most *= busyFactor
	}
	return runs >= most || c.lookups.Load()*int64(runs)*probeBytes >= min(size, 2*baseBytes)
}

// run compacts db until ctx ends. Writes stall without it.
func (c *compactor) run(ctx context.Context, db *pebble.DB, rest func(context.Context, time.Duration) bool) {
	for rest(ctx, retryAfter) {
		c.step(ctx, db)
	}
}

// step lets Pebble do all that it wants to, if a merge is due.
func (c *compactor) step(ctx context.Context, db *pebble.DB) {
	if wanted, _ := db.GetWaitingCompaction(); !wanted {
		return
	}
	if m := db.Metrics(); !c.due(int(m.Levels[0].Sublevels), m.Total().TablesSize) {
		return
	}
	for done := make(grant, 1); db.Schedule(done); {
		select {
		case <-done:
		case <-ctx.Done():
			return
		}
	}
	c.lookups.Store(0)
}

// onRequest is a pebble.CompactionScheduler under which compactions wait for a compactor.
type onRequest struct{}

func (onRequest) Register(int, pebble.DBForCompaction)              {}
func (onRequest) Unregister()                                       {}
func (onRequest) UpdateGetAllowedWithoutPermission()                {}
func (onRequest) TrySchedule() (bool, pebble.CompactionGrantHandle) { return false, nil }

// grant is a pebble.CompactionGrantHandle that receives the end of its compaction.
type grant chan struct{}

func (g grant) Done()                                           { g <- struct{}{} }
func (grant) Started()                                          {}
func (grant) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (grant) CumulativeStats(pebble.CompactionGrantHandleStats) {}
