package repair_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestANodeIsNotDrainedWhilePacksNeedItsDiskThatIsAway(t *testing.T) {
	t.Parallel()
	for _, beside := range []string{"dead nodes", "other disks that are away"} {
		virtual.Run(t, beside, func(t *testing.T) {
			s := start(t, options{nodes: 6})
			chunks := s.fill(1, 3)
			s.awaitHealth()
			leaver := s.Nodes[1].Group.Self()
			unmount := func(i int) error { return s.Nodes[i].FS.Rename("/shards", "/away") }
			if s.check(unmount(1)); beside == "dead nodes" {
				s.Kill(4, 5)
			} else {
				s.check(errors.Join(unmount(4), unmount(5)))
			}
			s.Settle()
			s.Eventually("the shards to be missed", func() bool { return s.repair(0).RecentHealth().UnreadablePacks == 3 })
			s.check(s.Nodes[0].Group.Drain(t.Context(), leaver.Name, true))
			if packs := s.repair(0).Needing(leaver.ID); packs != 3 || s.repair(0).Health(t.Context()).Nodes[1].Drained {
				t.Fatalf("the node may go, with %d of 3 packs needing it", packs)
			}
			s.check(s.Nodes[1].FS.Rename("/away", "/shards"))
			s.Eventually("no pack to need the node", func() bool { return s.repair(0).Needing(leaver.ID) == 0 })
			s.Expect(0, store.Durable, chunks)
		})
	}
}

func TestANodeIsNotDrainedWhileItHasTheRemainsOfALostPack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, options{nodes: 4})
		s.fill(1, 1)
		s.Eventually("2+2", func() bool { return s.everyPack(whole(4)) })
		for _, n := range s.Nodes[:3] {
			s.check(errors.Join(n.FS.Rename("/shards", "/away"), n.FS.MkdirAll("/shards", 0o700)))
		}
		s.Eventually("the pack to be given up", func() (lost bool) {
			for i := range s.Nodes {
				_, _ = s.repair(i).AcceptLoss(t.Context()) // Only the leader can, and only once the disks are missed.
			}
			s.Nodes[0].Group.Look(func(r kv.Reader) { lost = packtable.HasRemains(r) })
			return lost
		})
		leaver := s.Nodes[3].Group.Self()
		s.check(s.Nodes[0].Group.Drain(t.Context(), leaver.Name, true))
		s.Eventually("what was salvaged to leave the node", func() (left bool) {
			s.Nodes[0].Group.Look(func(r kv.Reader) {
				left = !slices.ContainsFunc(packtable.Groups(r), func(g packtable.Group) bool { return slices.Contains(g.Shape.Holders, leaver.ID) })
			})
			return left
		})
		if packs := s.repair(0).Needing(leaver.ID); packs != 1 {
			t.Errorf("%d packs need the node that has the last shard of one", packs)
		}
	})
}

func TestADrainThatWouldFillTheSiteIsRefused(t *testing.T) {
	for packs, fits := range map[int]bool{8: true, 30: false} {
		virtual.Run(t, fmt.Sprint(packs), func(t *testing.T) {
			s := start(t, options{nodes: 4, configure: func(_ *consensustest.Node, cfg *store.Config) { cfg.Capacity = 10 << 20 }})
			s.fill(1, packs)
			s.awaitHealth()
			if err := s.repair(0).CheckDrain(t.Context(), s.Nodes[1].Group.Self().ID); (err == nil) != fits {
				t.Errorf("the check gave %v", err)
			}
		})
	}
}
