package index

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
)

func TestRunsAreMergedOnlyForLookupsOrWhenTheyAreTooMany(t *testing.T) {
	db, c := testDB(t), compactor{most: 2 * leastRuns}
	var all []pack.Entry
	runsAfter := func(flushes int) int {
		for range flushes {
			entries := entriesOf(uint64(len(all)), 100)
			add(t, db, 1, entries)
			all = append(all, entries...)
			if db.Flush() != nil {
				t.Fatal("can't flush")
			}
		}
		c.step(t.Context(), db)
		return int(db.Metrics().Levels[0].Sublevels)
	}
	if got := runsAfter(c.most - 1); got != c.most-1 {
		t.Errorf("%d of %d runs are left, though nothing was looked up", got, c.most-1)
	}
	if got := runsAfter(1); got >= leastRuns {
		t.Errorf("%d runs are left at the limit", got)
	}
	c.lookups.Add(1)
	if runsAfter(leastRuns) < leastRuns {
		t.Error("one lookup caused a merge")
	}
	c.lookups.Add(int64(len(all)))
	if runsAfter(0) >= leastRuns || c.lookups.Load() != 0 {
		t.Error("looking everything up caused no merge, or still counts")
	}
	for i, copies := range find(t, db, new(digests), all) {
		if len(copies) != 1 {
			t.Fatalf("entry %d is at %v", i, copies)
		}
	}
}

func TestMergingWaitsForTheEndOfANightWithinLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := compactor{most: leastRuns}
		c.written.Store(time.Now().UnixNano())
		if c.due(leastRuns, baseBytes) || !c.due(busyFactor*leastRuns, baseBytes) {
			t.Error("while entries arrive, only too many runs should be merged")
		}
		time.Sleep(quietAfter)
		if !c.due(leastRuns, baseBytes) {
			t.Error("the runs outlasted the night")
		}
	})
}
