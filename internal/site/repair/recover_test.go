package repair_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestPatchesReturnSoonAfterTheirBases(t *testing.T) {
	virtual.Test(t, testPatchesReturnSoonAfterTheirBases)
}

func testPatchesReturnSoonAfterTheirBases(t *testing.T) {
	s := start(t, options{nodes: 3})
	bases := s.Write(0, storetest.Chunks(1, 16, big))
	edited := storetest.Edit(t, s.Store(0), bases)
	s.awaitHealth()
	for p, i := s.Whole(1), 0; i < len(p.Shards); i++ {
		s.Lose(p, i)
	}
	s.scrubAndSalvage()
	s.Expect(0, store.Absent, edited)
	time.Sleep(3 * time.Second) // The first try to recover them fails.
	s.Write(0, bases)
	time.Sleep(15 * time.Second)
	s.Expect(0, store.Durable, edited)
}
