package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestPacksGainAThirdParityShardWithASeventhNodeAndLoseItWithoutAGap(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, options{nodes: 6, grace: time.Hour})
		const packs = 42
		chunks := s.fill(1, packs)
		s.awaitHealth()
		before := s.files()
		s.Add()
		s.Eventually("a third parity shard", func() bool { return !s.everyPack(whole(6)) })
		began := time.Now()
		s.Eventually("all third parity shards", func() bool { return s.everyPack(whole(7)) })
		if took := time.Since(began); took < 2*time.Second { // Each node has six packs, and rests half a second after each.
			t.Errorf("the packs moved over in %v", took)
		}
		s.awaitHealth()
		if after := s.files(); slices.ContainsFunc(before, func(file string) bool { return !slices.Contains(after, file) }) {
			t.Error("the packs' other shards were written again")
		}

		s.Kill(1, 2)
		s.await("two nodes down", func(h repair.Health) bool { return h.DegradedPacks == packs })
		s.Expect(3, store.Durable, chunks)
		s.Restart(1, 2)
		s.awaitHealth()

		p := s.Store(0).Table.Pack(1)
		for i := range 3 {
			s.Lose(p, i)
		}
		s.Expect(4, store.Durable, chunks)
		s.scrub()
		s.awaitHealth()

		leaver := s.Nodes[1].Group.Self()
		s.check(s.Leader().Group.Drain(t.Context(), leaver.Name, true))
		s.Eventually("the drain", func() bool { return s.repair(0).Drained(leaver.ID) && s.everyPack(whole(6)) })
		s.Expect(5, store.Durable, chunks)
	})
}

func TestAnEmptiedNodeOfSevenGetsItsShardsBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, options{nodes: 7, grace: time.Second})
		chunks := s.fill(1, 12)
		s.awaitHealth()
		before := s.files()
		s.Kill(1)
		time.Sleep(time.Minute)
		if !slices.Equal(s.files(), before) {
			t.Error("packs with two spares were coded anew for a node that is only away")
		}
		s.Wipe(1)
		s.Restart(1)
		s.awaitHealth()
		after := s.files()
		if kept := slices.DeleteFunc(before, func(file string) bool { return !slices.Contains(after, file) }); len(kept) != 12*6 || !s.everyPack(whole(7)) {
			t.Errorf("a healthy site has kept %d shards, of now %d", len(kept), len(after))
		}
		s.Expect(1, store.Durable, chunks)
	})
}

func TestADeadNodeOfSevenMayGoAndItsPacksThenGetAllTheirShards(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, options{nodes: 7, grace: 10 * time.Second})
		chunks := s.fill(1, 6)
		s.awaitHealth()
		dead := s.Nodes[1].Group.Self()
		s.Kill(1)
		if s.Settle(); s.repair(0).Needing(dead.ID) != 6 {
			t.Error("a node that may only be restarting is not needed")
		}
		s.Eventually("no pack to need the node", func() bool { return s.repair(0).Needing(dead.ID) == 0 })
		s.Kill(2)
		s.Eventually("packs with one spare to need it", func() bool { return s.repair(0).Needing(dead.ID) > 0 })
		s.Restart(2)
		s.check(s.Leader().Group.RemoveLeaving(t.Context(), dead.Name, 3))
		s.Eventually("4+2", func() bool { return s.everyPack(whole(6)) })
		s.Expect(0, store.Durable, chunks)
	})
}

func TestASiteGoesOnWithoutAsManyNodesAsItsPacksCan(t *testing.T) {
	for _, nodes := range []int{7, 8} {
		virtual.Run(t, fmt.Sprint(nodes), func(t *testing.T) {
			s := start(t, options{nodes: nodes, grace: time.Hour})
			chunks := s.fill(1, 3)
			s.awaitHealth()
			time.Sleep(10 * time.Second)
			var down []int
			var held partition.Set
			for _, n := range s.Nodes {
				if self := s.Store(0).Roster.View().Node(n.Group.Self().ID); self.Voter && len(down) < 3 {
					down = append(down, n.Index)
				} else {
					held = held.Union(self.Report.Whole)
				}
			}
			if held.Len() != partition.Count {
				t.Errorf("the other nodes have %d parts of the index", held.Len())
			}
			s.Kill(down...)
			s.Settle()
			left := s.Running()[0].Index
			s.Write(left, storetest.Chunks(2, 5, big))
			s.Eventually("the old packs to have a spare", func() bool { return s.States(left, chunks)[store.Durable] == len(chunks) })
		})
	}
}
