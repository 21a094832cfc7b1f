package statecopy_test

import (
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestPreparingMovesShardsFromFlashAndSettlesNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 3)
		s.settle(0, "first", "")
		onDisks := func() (used int64) {
			for _, d := range s.Store(0).Keeper.Shards.Disks() {
				if !d.Flash {
					used += d.Used
				}
			}
			return used
		}
		before := onDisks()
		s.Write(0, storetest.Chunks(1, 4, 8<<10))
		s.set(0, "row", "x")
		if time.Sleep(5 * seek); onDisks() != before {
			t.Fatal("the shards left flash unasked")
		}
		s.Store(1).Copies.Prepare(t.Context())
		if time.Sleep(5 * seek); onDisks() == before || s.holders("row", "x") > 0 {
			t.Errorf("%d bytes have left flash, and %d copies have the row", onDisks()-before, s.holders("row", "x"))
		}

		// The round must still move what has come since, and save.
		before = onDisks()
		s.Write(0, storetest.Chunks(2, 4, 8<<10))
		if err := s.Store(1).Copies.Settle(t.Context()); err != nil || onDisks() == before || s.holders("row", "x") < 3 {
			t.Errorf("settling gave %v, moved %d bytes and made %d copies", err, onDisks()-before, s.holders("row", "x"))
		}
	})
}

func TestTheCallersOfOneCommitCauseNoRest(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 3)
		s.settle(0, "first", "")
		began := time.Now()
		for _, row := range []string{"record", "listing"} {
			s.set(0, row, "x")
			var callers sync.WaitGroup
			for range 8 {
				callers.Go(func() { _ = s.Store(0).Copies.Settle(t.Context()) })
			}
			callers.Wait()
		}
		if took := time.Since(began); took > 5*seek/2 || s.holders("listing", "x") < 3 {
			t.Errorf("two rounds of one seek took %v, and made %d copies", took, s.holders("listing", "x"))
		}
	})
}
