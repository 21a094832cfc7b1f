package repair_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAFullSiteThatHasGainedRoomKeepsItWhilePacksWiden(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, options{nodes: 3, configure: func(_ *consensustest.Node, cfg *store.Config) { cfg.Capacity = 72 << 20 }})
		for seed := uint64(0); s.Store(0).Keeper.Shards.Space().Free > 4<<20; seed++ {
			s.Write(0, storetest.Chunks(seed, 32, big))
		}
		if s.Store(0).Capacity.Room(t.Context()) == nil {
			t.Fatal("the site is not full")
		}
		s.Add()
		hadRoom := false
		for deadline := time.Now().Add(time.Minute); !s.everyPack(whole(4)); time.Sleep(time.Millisecond) {
			err := s.Store(0).Capacity.Room(t.Context())
			if hadRoom && err != nil {
				t.Fatalf("the site had room, and then: %v", err)
			}
			if hadRoom = err == nil; time.Now().After(deadline) {
				t.Fatal("the packs stay narrow")
			}
		}
		if err := s.Store(0).Capacity.Room(t.Context()); err != nil {
			t.Errorf("as the last pack is widened: %v", err)
		}
	})
}
