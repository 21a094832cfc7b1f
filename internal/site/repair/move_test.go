package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// upkeepReads returns the bytes that the nodes have read for upkeep.
func (s *site) upkeepReads() (bytes uint64) {
	for i := range s.Nodes {
		_, upkeep := s.Store(i).Keeper.Shards.Traffic()
		bytes += upkeep.Data.Bytes + upkeep.Metadata.Bytes
	}
	return bytes
}

// heldBy returns the bytes of the shards that the table has on node i.
func (s *site) heldBy(i int) (bytes uint64) {
	for _, p := range s.Store(0).Table.Packs(0, 1<<20) {
		if slices.Contains(p.Shape().Holders, s.Nodes[i].Group.Self().ID) {
			bytes += uint64(p.Code().ShardSize())
		}
	}
	return bytes
}

func (s *site) drain(i int) {
	s.check(s.Nodes[0].Group.Drain(s.tb.Context(), s.Nodes[i].Group.Self().Name, true))
	s.Eventually("the drain", func() bool { return s.heldBy(i) == 0 })
}

func TestAMoveReadsOnlyTheShardThatMoves(t *testing.T) {
	t.Parallel()
	for _, move := range []string{"drain", "rebalance"} {
		virtual.Run(t, move, func(t *testing.T) {
			s := start(t, options{nodes: 12})
			for i := range uint64(24) {
				s.Write(0, storetest.Chunks(i, 40, big))
			}
			s.awaitHealth()
			time.Sleep(time.Minute)
			before, moved := s.upkeepReads(), s.heldBy(5)
			if move == "drain" {
				s.drain(5)
			} else {
				s.Add()
				s.Eventually("the new node's first shard", func() bool { return s.heldBy(12) > 0 })
				time.Sleep(time.Minute)
				moved = s.heldBy(12)
			}
			ratio := float64(s.upkeepReads()-before) / float64(moved)
			if t.Logf("%.2f bytes were read for each of %d that moved", ratio, moved); ratio < 1 || ratio > 1.1 {
				t.Fail()
			}
		})
	}
}

func TestAShardThatHasRottedUnseenIsReconstructedWhenItMoves(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, options{nodes: 12})
		chunks := s.Write(0, storetest.Chunks(1, 40, big))
		s.awaitHealth()
		p := s.Store(0).Table.Packs(0, 1)[0]
		s.Rot(p, 2, 10_000)
		s.drain(s.Holder(p, 2))
		s.Eventually("all shards", func() bool { return s.everyPack(whole(len(p.Shards))) })
		// A rotten shard that was copied would pass the scrub under its new sums, so compare it with the pack.
		moved := s.Store(0).Table.Pack(p.Number)
		pack, err := s.Store(0).Stripes.ReadPack(t.Context(), nil, moved)
		s.check(err)
		right := moved.Code().Encode(pack, len(moved.Shards))[2]
		s.Edit(moved, 2, func(data []byte) {
			if !slices.Equal(data, right) {
				t.Error("the shard has moved with its rot")
			}
		})
		s.Expect(0, store.Durable, chunks)
	})
}
