package collect

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/virtual"
)

func TestACollectionThatMeetsItsCapSaysSoAndTheNextLeaderGoesOn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{mostChosen: 2, timing: Timing{Patience: 100 * time.Millisecond, Retry: time.Second, AfterFree: time.Hour, Period: 2 * time.Hour}})
		for range 5 {
			s.forget(s.backup(fresh(4)))
		}
		s.awaitHealth()
		got := s.gc()
		if left := s.leader().Store.Table.Summary().Packs; left != 3 || got.DeferredBytes <= got.FreedBytes {
			t.Errorf("%d packs are left: %+v", left, got)
		}
		s.Restart(s.Leader().Index)
		s.Eventually("the rest to be freed", func() bool { return s.leader().Store.Table.Summary().Packs == 0 })
	})
}

func TestOnlyALongMarkMakesACollectionWaitLongerForOtherSites(t *testing.T) {
	for mark, want := range map[time.Duration]time.Duration{time.Second: fetchPatience, 25 * time.Second: fetchPatience, time.Hour: 59 * time.Minute} {
		if got := (&stopwatch{spent: map[step]time.Duration{stepMark: mark}}).patienceLeft(); got != want {
			t.Errorf("after a mark of %v it waits for %v", mark, got)
		}
	}
}
