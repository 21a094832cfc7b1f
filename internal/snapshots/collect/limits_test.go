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

func TestAnOperatorWaitsForManifestsByTheStoresSizeAndNotByHowLongItsMarkTook(t *testing.T) {
	for stored, want := range map[uint64]time.Duration{1 << 30: fetchPatience, 1 << 40: 50 * time.Second, 180 << 40: time.Hour} {
		w := &stopwatch{spent: map[step]time.Duration{stepMark: 3 * time.Hour}}
		if before, got, after := time.Now(), w.deadline(stored), time.Now(); got.Before(before.Add(want)) || got.After(after.Add(want)) {
			t.Errorf("with %d bytes it waits for %v", stored, got.Sub(before))
		}
	}
}
