package collect

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOneCollectionSweepsAQueueOfManyPages(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{queuePage: 2})
		file, first := s.original(20)
		for range 5 {
			s.forget(s.backup(fresh(4)))
		}
		edited, blocks := storetest.Deltas(t, s.leader().Store, file[:2]) // The patches and their bases are on different pages.
		meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), blocks))
		second := s.backup(edited)
		s.forget(first)
		s.awaitHealth()
		if got := s.gc(); got.DeferredBytes > 0 {
			t.Errorf("got %+v", got)
		}
		s.expectOnly(second)
	})
}

func TestOnlyALongMarkMakesACollectionWaitLongerForOtherSites(t *testing.T) {
	for mark, want := range map[time.Duration]time.Duration{time.Second: fetchPatience, 25 * time.Second: fetchPatience, time.Hour: 59 * time.Minute} {
		if got := (&stopwatch{spent: map[step]time.Duration{stepMark: mark}}).patienceLeft(); got != want {
			t.Errorf("after a mark of %v it waits for %v", mark, got)
		}
	}
}
