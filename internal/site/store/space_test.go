package store_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// withSmallNode starts a site of three whose last node has much less room than the others.
func withSmallNode(t *testing.T, capacity int64) *storetest.Site {
	return storetest.Start(t, storetest.Options{Configure: func(n *consensustest.Node, cfg *store.Config) {
		if cfg.Capacity, cfg.Grace = 10*capacity, 5*time.Second; n.Index == 2 {
			cfg.Capacity = capacity
		}
	}})
}

// writeUntilRefused writes packs of 2 MiB while there is room, and returns how many. It gives up after most.
func writeUntilRefused(s *storetest.Site, room func() error, most uint64) (packs uint64) {
	for ; packs < most && room() == nil; packs++ {
		s.Write(0, storetest.Chunks(packs, 32, 64<<10))
	}
	return packs
}

func TestCopiesLeaveRoomOnTheSmallestNode(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSmallNode(t, 64<<20)
		capacity := s.Store(0).Capacity
		packs := writeUntilRefused(s, func() error { return capacity.RoomForCopies(t.Context()) }, 32)
		if err := capacity.Room(t.Context()); err != nil || packs == 0 {
			t.Errorf("after %d packs of copies, the site's own hosts get: %v", packs, err)
		}
	})
}

func TestASiteGainsNoRoomWhileItsSmallestNodeIsDown(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSmallNode(t, 32<<20)
		st, small := s.Store(0), s.Nodes[2].Group.Self().ID
		room := func() error { return st.Capacity.Room(t.Context()) }
		s.Write(0, storetest.Chunks(100, 32, 64<<10))
		s.Eventually("its report", func() bool { return st.Roster.Refresh(t.Context()).Node(small).Report.Space.Used > 0 })
		s.Kill(2)
		s.Eventually("the node to be gone", func() bool { return st.Roster.View().Node(small).Gone })
		if packs := writeUntilRefused(s, room, 14); packs == 0 || rpc.CodeOf(room()) != rpc.Full {
			t.Fatalf("after %d packs: %v", packs, room())
		}
		oldest := []packtable.Number{1, 2, 3}
		at := must(st.Reclaimer.Condemn(t.Context(), oldest))(t)
		must(st.Reclaimer.Drop(t.Context(), must(st.Reclaimer.ProveEmptied(t.Context(), oldest, among(nil)))(t), at))(t)
		if err := room(); err != nil {
			t.Errorf("once some packs are dropped: %v", err)
		}
	})
}
