package repair_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func hasty(_ *consensustest.Node, cfg *store.Config) { cfg.OrphanAge = 3 * time.Second }

func (s *site) check(err error) {
	s.tb.Helper()
	if err != nil {
		s.tb.Fatal(err)
	}
}

func (s *site) all() (nodes []int) {
	for i := range s.Nodes {
		nodes = append(nodes, i)
	}
	return nodes
}

// copyState returns what takes every node back to now, but for its shards. It leaves the emptied nodes none.
func (s *site) copyState() (rollBack func(emptied ...int)) {
	s.awaitHealth()
	s.Kill(s.all()...)
	var copies []*vfs.MemFS
	for i := range s.Nodes {
		copies = append(copies, s.CopyDisk(i))
	}
	s.Restart(s.all()...)
	s.awaitHealth()
	return func(emptied ...int) {
		s.awaitHealth()
		s.awaitNoOrphans()
		for i := range s.Nodes {
			s.check(s.Store(i).Keeper.Shards.Reclaim(s.tb.Context(), true))
		}
		s.Kill(s.all()...)
		for i, old := range copies {
			s.check(old.RemoveAll("/shards"))
			skip := vfs.CloneSkip(func(path string) bool { return slices.Contains(emptied, i) && strings.HasSuffix(path, ".vol") })
			_, err := vfs.Clone(s.Nodes[i].FS, old, "/shards", "/shards", skip, vfs.CloneSync) // A power cut would undo deletions.
			s.check(err)
			s.SetDisk(i, old)
		}
		s.Restart(s.all()...)
	}
}

// rewrite stores the chunks in new packs, five to each, and drops the packs that there were.
func (s *site) rewrite(chunks []chunk.Chunk) {
	st := s.Store(0)
	for i, p := range st.Table.Packs(0, 1<<20) {
		at, err := st.Reclaimer.Condemn(s.tb.Context(), []packtable.Number{p.Number})
		_, refusal := st.Reclaimer.Drop(s.tb.Context(), []store.Emptied{{Pack: p.Number}}, at)
		s.check(errors.Join(err, refusal))
		st.Reclaimer.Purge(s.tb.Context())
		st.Roster.Refresh(s.tb.Context())
		s.Write(0, chunks[5*i:5*i+5])
	}
}

func (s *site) awaitDurable(chunks []chunk.Chunk) {
	s.tb.Helper()
	s.Eventually("the chunks to be back", func() bool {
		found, err := s.Store(0).Lenient.Get(s.tb.Context(), storetest.Names(chunks))
		return err == nil && !slices.ContainsFunc(found, func(data []byte) bool { return data == nil }) && s.States(0, chunks)[store.Durable] == len(chunks)
	})
}

func (s *site) awaitNoOrphans() {
	s.tb.Helper()
	s.Eventually("only the table's shards to be left", func() bool {
		var held []string
		for i := range s.Nodes {
			held = append(held, s.Disk(i).Shards(s.tb)...)
		}
		return slices.Equal(slices.Sorted(slices.Values(held)), slices.Sorted(slices.Values(s.files())))
	})
}

func TestPacksThatRepairMovedSurviveARollbackOfTheTable(t *testing.T) {
	virtual.Test(t, testPacksThatRepairMovedSurviveARollbackOfTheTable)
}

func testPacksThatRepairMovedSurviveARollbackOfTheTable(t *testing.T) {
	s := start(t, options{nodes: 5, configure: hasty})
	chunks := s.fill(1, 4)
	rollBack := s.copyState()
	s.check(s.Nodes[0].Group.Drain(t.Context(), s.Nodes[4].Name, true))
	s.Eventually("2+2", func() bool { return s.everyPack(whole(4)) })
	s.check(s.Nodes[0].Group.Drain(t.Context(), s.Nodes[4].Name, false))
	s.Eventually("3+2", func() bool { return s.everyPack(whole(5)) })
	rollBack()
	s.awaitDurable(chunks)
	s.awaitNoOrphans()
}

func TestChunksThatWereRewrittenSurviveARollbackOfTheTable(t *testing.T) {
	t.Parallel()
	for name, capacity := range map[string]int64{"roomy": 0, "with no room for two copies": 4 << 20} {
		virtual.Run(t, name, func(t *testing.T) {
			s := start(t, options{nodes: 3, configure: func(n *consensustest.Node, cfg *store.Config) { hasty(n, cfg); cfg.Capacity = capacity }})
			chunks := s.fill(1, 8)
			rollBack := s.copyState()
			s.rewrite(chunks)
			rollBack()
			s.awaitDurable(chunks)
			s.awaitNoOrphans()
		})
	}
}

func TestASiteThatLacksNothingDropsTheShardsThatItDoesNotKnow(t *testing.T) {
	virtual.Test(t, testASiteThatLacksNothingDropsTheShardsThatItDoesNotKnow)
}

func testASiteThatLacksNothingDropsTheShardsThatItDoesNotKnow(t *testing.T) {
	s := start(t, options{nodes: 3, configure: hasty})
	s.fill(1, 1)
	p := s.Whole(1)
	for _, id := range []pack.ID{{1}, p.ID} {
		name := shard.Name{Pack: id, Stamp: p.Added}
		s.check(s.Store(1).Keeper.Shards.Put(name, shard.Label{Code: p.Code()}, make([]byte, p.Code().ShardSize()), shard.Handling{}))
	}
	s.Restart(1)
	s.awaitHealth()
	s.awaitNoOrphans()
	if last := s.Store(0).Table.Summary().Last; last != 1 {
		t.Errorf("the site has written %d packs", last)
	}
}

func TestStraysThatAreTooFewWaitForMoreAndHoldNothingUp(t *testing.T) {
	t.Parallel()
	for name, capacity := range map[string]int64{"roomy": 0, "full": 1} {
		virtual.Run(t, name, func(t *testing.T) { bringStraysLate(t, capacity) })
	}
}

// bringStraysLate has most shards out of sight at first, as they are on nodes that the older state does not know.
// Until those turn up, the nodes have the given capacity.
func bringStraysLate(t *testing.T, capacity int64) {
	var limit int64
	s := start(t, options{nodes: 4, configure: func(n *consensustest.Node, cfg *store.Config) { hasty(n, cfg); cfg.Capacity = limit }})
	chunks := s.fill(1, 1)
	rollBack := s.copyState()
	s.rewrite(chunks)
	s.Eventually("2+2", func() bool { return s.everyPack(whole(4)) })
	p := s.Whole(2)
	index := slices.IndexFunc(p.Shards, func(held packtable.Shard) bool { return held.Node == s.Nodes[1].Group.Self().ID })
	bytes, err := s.Store(0).Stripes.ReadPack(t.Context(), nil, p)
	s.check(err)
	limit = capacity
	rollBack(1, 2, 3)
	s.Eventually("the search to end", func() (lacks bool) {
		s.Nodes[0].Group.Look(func(r kv.Reader) { lacks = packtable.HasRemains(r) })
		return lacks && s.Store(0).Health.AllPresent(t.Context())
	})
	time.Sleep(time.Second) // A release would follow the shelving.
	if !s.Store(0).Roster.Refresh(t.Context()).HasStrays() {
		t.Fatal("the stray was released")
	}
	if limit = 0; capacity > 0 {
		s.Restart(s.all()...)
		s.Eventually("the nodes to read their disks", func() bool { return s.Store(1).Health.AllPresent(t.Context()) })
	}
	label := shard.Label{Code: p.Code(), Trailer: p.Trailer, Index: index}
	s.check(s.Store(1).Keeper.Shards.Put(p.Name(index), label, p.Code().Encode(bytes, len(p.Shards))[index], shard.Handling{}))
	s.Restart(1)
	s.awaitDurable(chunks)
}
