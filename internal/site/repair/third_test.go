package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/store"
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
