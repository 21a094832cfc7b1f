package store_test

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// With one spare instead of two, the old chunks would be Weak with one node down.
func TestAChunkIsDurableOnlyWhileItHasASpare(t *testing.T) {
	virtual.Test(t, testAChunkIsDurableOnlyWhileItHasASpare)
}

func testAChunkIsDurableOnlyWhileItHasASpare(t *testing.T) {
	s := start(t, 6, nil)
	old := s.Write(0, storetest.Chunks(1, 20, big))
	s.Whole(1)
	s.Kill(5)
	during := s.Write(0, storetest.Chunks(2, 20, big)) // before anyone has noticed
	s.Ready()
	s.Expect(1, store.Durable, slices.Concat(old, during))
	if !s.Store(1).Health.Sound() {
		t.Fatal("every pack has a spare")
	}
	s.Kill(4)
	s.Ready()
	s.Expect(1, store.Weak, slices.Concat(old, during))
	if s.Store(1).Health.Sound() {
		t.Fatal("no pack has a spare")
	}
	s.Expect(2, store.Durable, s.Write(0, storetest.Chunks(3, 20, big)))
}

func TestWithTwoNodesDownTheIndexComesToOutlastAThird(t *testing.T) {
	virtual.Test(t, testWithTwoNodesDownTheIndexComesToOutlastAThird)
}

func testWithTwoNodesDownTheIndexComesToOutlastAThird(t *testing.T) {
	s := start(t, 6, nil)
	s.Kill(4, 5)
	s.Ready()
	written := s.Write(0, storetest.Chunks(1, 2000, 100))
	s.Eventually("three copies of each partition, and a voter to spare", func() bool {
		held := 0
		for _, n := range s.Store(0).Roster.View().Where(func(n *roster.Node) bool { return n.Up }) {
			held += n.Report.Whole.Len()
		}
		spare, _ := s.Store(0).Group.Margin()
		return held == 3*partition.Count && spare > 0
	})
	s.Kill(3)
	s.Ready()
	if found := must(s.Store(0).Lenient.Get(t.Context(), storetest.Names(written)))(t); slices.ContainsFunc(found, func(data []byte) bool { return data == nil }) {
		t.Error("a chunk was not found")
	}
}

func TestAPowerCutLosesNothingThatWasConfirmed(t *testing.T) {
	virtual.Test(t, testAPowerCutLosesNothingThatWasConfirmed)
}

func testAPowerCutLosesNothingThatWasConfirmed(t *testing.T) {
	s := start(t, 6, nil)
	var mu sync.Mutex
	var confirmed []chunk.Chunk
	count := func() int { mu.Lock(); defer mu.Unlock(); return len(confirmed) }
	for round := range uint64(2) {
		var writers sync.WaitGroup
		for i := range s.Nodes {
			st := s.Store(i)
			writers.Go(func() {
				for seed := round<<32 | uint64(i)<<16; ; seed++ {
					chunks := storetest.Chunks(seed, 3, []int{100, big}[seed%2])
					if st.Writer.Write(t.Context(), block.Build(chunks)) != nil {
						return
					}
					mu.Lock()
					confirmed = append(confirmed, chunks...)
					mu.Unlock()
				}
			})
		}
		goal := count() + 150
		s.Eventually("some writes", func() bool { return count() > goal })
		s.Restart(0, 1, 2, 3, 4, 5)
		writers.Wait()
		s.Ready()
		s.Expect(int(round), store.Durable, confirmed)
	}
	for _, p := range s.Store(1).Table.Packs(0, 10000) {
		if slices.ContainsFunc(p.Shards, func(s packtable.Shard) bool { return s.Bad }) {
			t.Fatalf("pack %d names a shard that was not synced", p.Number)
		}
	}
}

func TestAnOldDisksShardsCountOnlyAfterItsInventory(t *testing.T) {
	t.Parallel()
	var s *storetest.Site
	s = storetest.Start(t, storetest.Options{Opened: func(n *consensustest.Node, _ *store.Store) {
		if s != nil {
			s.Disk(n.Index).Hang.Store(true) // The inventory waits.
		}
	}})
	before := s.Write(0, storetest.Chunks(1, 2, big))
	s.Whole(1)
	old := s.CopyDisk(2)
	after := s.Write(0, storetest.Chunks(2, 2, big))
	s.SetDisk(2, old)
	s.Restart(2)
	s.Eventually("the node to vote again", func() bool { return s.Nodes[0].Group.Members()[2].Voter })
	s.Kill(1)
	s.Eventually("the others to notice", func() bool {
		nodes := s.Store(0).Roster.View().Nodes
		return !nodes[1].Up && nodes[2].Up
	})
	s.Expect(0, store.Weak, slices.Concat(before, after))
	s.Disk(2).Hang.Store(false)
	s.Ready()
	s.Expect(2, store.Durable, before)
	s.Expect(2, store.Weak, after)
}

func TestAnIndexThatIsBehindNeverSaysAbsent(t *testing.T) {
	t.Parallel()
	s := start(t, 3, nil)
	s.Kill(2)
	missed := s.Write(0, storetest.Chunks(1, 500, 100))
	s.Disk(0).Hang.Store(true) // Node 2 can't read the trailer.
	s.Disk(1).Hang.Store(true)
	s.Restart(2)
	if states := s.States(2, missed); states[store.Absent] > 0 {
		t.Fatalf("got %v", states)
	}
	s.Disk(0).Hang.Store(false)
	s.Disk(1).Hang.Store(false)
	s.Expect(2, store.Durable, missed)
}

// This test computes much on the real clock. It is not parallel, since under the race detector the parallel tests share one thread.
func TestWritesWaitForAnIndexThatIsStepsBehind(t *testing.T) {
	s := start(t, 3, nil)
	s.Kill(2)
	s.Write(0, storetest.Chunks(1, 1<<17, 8)) // This is all that the index takes in one step.
	last := s.Write(0, storetest.Chunks(2, 1, 8))
	s.Disk(0).Hang.Store(true) // Node 2 can't read the trailers.
	s.Disk(1).Hang.Store(true)
	s.Restart(2)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	heldBack := func() bool {
		_, err := s.Store(2).Writer.Stage(impatient, store.Run{}, nil, nil)
		return err != nil
	}
	s.Eventually("a write to be held back", heldBack)
	s.Disk(0).Hang.Store(false)
	s.Disk(1).Hang.Store(false)
	s.Eventually("writes to go on", func() bool { return !heldBack() })
	s.Expect(2, store.Durable, last)
}

func TestTheIndexIsRebuiltFromTrailersWhenEveryCopyIsCorrupt(t *testing.T) {
	virtual.Test(t, testTheIndexIsRebuiltFromTrailersWhenEveryCopyIsCorrupt)
}

func testTheIndexIsRebuiltFromTrailersWhenEveryCopyIsCorrupt(t *testing.T) {
	s := start(t, 3, nil)
	chunks := s.Write(0, storetest.Chunks(1, 500, 100))
	s.Kill(0, 1, 2)
	for i := range s.Nodes {
		disk := s.CopyDisk(i)
		for _, name := range must(disk.List("/index"))(t) {
			f := must(disk.Create("/index/"+name, ""))(t)
			must(f.Write([]byte(strings.Repeat("rot", 50))))(t)
			must(0, f.Close())(t)
		}
		s.SetDisk(i, disk)
	}
	s.Restart(0, 1, 2)
	if states := s.States(1, chunks); states[store.Absent] > 0 { // They are weak until the inventories are made.
		t.Fatalf("got %v", states)
	}
	s.Ready()
	s.Expect(1, store.Durable, chunks)
}

func TestRotIsReadAroundAndPinnedOnItsShard(t *testing.T) {
	virtual.Test(t, testRotIsReadAroundAndPinnedOnItsShard)
}

func testRotIsReadAroundAndPinnedOnItsShard(t *testing.T) {
	s := start(t, 6, nil)
	chunks := s.Write(0, storetest.Chunks(1, 20, big))
	p := s.Whole(1)
	s.Rot(p, 1, 5000)
	s.Lose(p, 3)
	s.Expect(0, store.Durable, chunks)
	s.Eventually("both shards to be marked", func() bool {
		p = s.Store(0).Table.Pack(1)
		return p.Shards[1].Bad && p.Shards[3].Bad && len(p.Shape().Holders) == 4
	})
	s.Rot(p, 0, 9*shard.PageSize) // A third shard, but in another page.
	s.Expect(0, store.Weak, chunks)
}

func TestUnreadableShardsAreAnErrorAndLostOnesAreNot(t *testing.T) {
	virtual.Test(t, testUnreadableShardsAreAnErrorAndLostOnesAreNot)
}

func testUnreadableShardsAreAnErrorAndLostOnesAreNot(t *testing.T) {
	s := start(t, 3, nil)
	names := storetest.Names(s.Write(0, storetest.Chunks(1, 1, big)))
	s.States(0, storetest.Chunks(2, 100, 8))
	p := s.Whole(1)
	s.Lose(p, 0)
	s.Lose(p, 1)
	s.Disk(s.Holder(p, 2)).FailReads.Store(true)
	if _, err := s.Store(0).Lenient.Get(t.Context(), names); rpc.CodeOf(err) != rpc.Unavailable {
		t.Fatalf("got %v", err)
	}
	s.Lose(p, 2)
	s.Disk(s.Holder(p, 2)).FailReads.Store(false)
	if found := must(s.Store(0).Lenient.Get(t.Context(), names))(t); found[0] != nil {
		t.Fatal("read a chunk that is gone")
	}
}

func TestAHungDiskHoldsUpNeitherWritesNorReads(t *testing.T) {
	t.Parallel()
	s := start(t, 6, nil)
	chunks := s.Write(0, storetest.Chunks(1, 20, big))
	hung := s.Holder(s.Whole(1), 0)
	s.Disk(hung).Hang.Store(true)
	for _, via := range []int{hung, (hung + 1) % 6} {
		for seed := range uint64(3) {
			chunks = append(chunks, s.Write(via, storetest.Chunks(seed+uint64(10+10*via), 20, big))...)
		}
		s.Expect(via, store.Durable, chunks)
	}
	s.Disk(hung).Hang.Store(false)
	s.Eventually("the late shard to be recorded", func() bool { return len(s.Store(0).Table.Pack(2).Shape().Holders) == 6 })
}

func TestTwoHungDisksMakeANarrowerPack(t *testing.T) {
	t.Parallel()
	s := start(t, 6, nil)
	s.Disk(4).Hang.Store(true)
	s.Disk(5).Hang.Store(true)
	s.Expect(0, store.Durable, s.Write(0, storetest.Chunks(1, 20, big)))
}

func TestFailingDisksAreAvoidedUntilTooFewAreLeft(t *testing.T) {
	virtual.Test(t, testFailingDisksAreAvoidedUntilTooFewAreLeft)
}

func testFailingDisksAreAvoidedUntilTooFewAreLeft(t *testing.T) {
	s := start(t, 3, nil)
	s.Disk(2).FailWrites.Store(true)
	chunks := s.Write(0, storetest.Chunks(1, 2, big))
	s.Disk(1).FailWrites.Store(true)
	err := s.Store(0).Writer.Write(t.Context(), block.Build(storetest.Chunks(2, 2, big)))
	// The words are its report's if that has arrived, and otherwise its refusal's.
	blamed := regexp.MustCompile(`site-2( has a failing disk \(|: the disk takes no more data: )injected error`)
	if rpc.CodeOf(err) != rpc.Full || !blamed.MatchString(err.Error()) {
		t.Fatalf("got %v", err)
	}
	s.Expect(1, store.Durable, chunks)
}

// The writer is so slow that the shards which did arrive are deleted as orphans.
// Without the fence it would then record a pack that has one shard.
func TestASlowWriterCannotRecordShardsThatWereReaped(t *testing.T) {
	virtual.Test(t, testASlowWriterCannotRecordShardsThatWereReaped)
}

func testASlowWriterCannotRecordShardsThatWereReaped(t *testing.T) {
	s := start(t, 3, func(cfg *store.Config) { cfg.OrphanAge = 300 * time.Millisecond })
	s.Disk(1).Hang.Store(true)
	s.Disk(2).Hang.Store(true)
	chunks, done := storetest.Chunks(1, 1, big), make(chan error)
	go func() { done <- s.Store(0).Writer.Write(t.Context(), block.Build(chunks)) }()
	s.Eventually("the first shard", func() bool { return len(s.Disk(0).Shards(t)) == 1 })
	s.Eventually("its reaping", func() bool { return len(s.Disk(0).Shards(t)) == 0 })
	s.Disk(1).Hang.Store(false)
	s.Disk(2).Hang.Store(false)
	must(0, <-done)(t)
	s.Eventually("only the recorded shards to remain", func() (exact bool) {
		s.Nodes[0].Group.View(func(r kv.Reader, _ consensus.Position) {
			p := packtable.Get(r, 1)
			exact = true
			for i, held := range p.Shards {
				exact = exact && (held.Node == 0 || slices.Equal(s.Disk(s.Holder(p, i)).Shards(t), []string{p.Name(i).String()}))
			}
		})
		return exact
	})
	s.Expect(2, store.Durable, chunks)
}

// The holders report their own rot a moment later, which a backup could beat.
func TestAReadThatFailsHasMarkedTheDamageWhenItReturns(t *testing.T) {
	virtual.Test(t, testAReadThatFailsHasMarkedTheDamageWhenItReturns)
}

func testAReadThatFailsHasMarkedTheDamageWhenItReturns(t *testing.T) {
	s := start(t, 3, nil)
	chunks := s.Write(0, storetest.Chunks(1, 2, big))
	p, before := s.Whole(1), s.Store(0).Table.Summary().Disturbed
	s.Rot(p, 0, 5000)
	s.Rot(p, 1, 5000)
	s.Lose(p, 2)
	if found := must(s.Store(0).Lenient.Get(t.Context(), storetest.Names(chunks)))(t); found[0] != nil {
		t.Fatal("the chunk is beyond parity")
	}
	if s.Store(0).Health.Sound() || s.Store(0).Table.Summary().Disturbed <= before {
		t.Fatalf("the table knows nothing of the damage: %+v", s.Store(0).Table.Pack(1).Shards)
	}
}

// A node that has lost its data folder has a new identity, and may yet find the old one's shards on its disks.
func TestNothingIsLostForCertainWhileANewNodeIsCheckingItsDisks(t *testing.T) {
	t.Parallel()
	var s *storetest.Site
	s = storetest.Start(t, storetest.Options{Opened: func(n *consensustest.Node, _ *store.Store) {
		if s != nil {
			s.Disk(n.Index).Hang.Store(true)
		}
	}})
	names := storetest.Names(s.Write(0, storetest.Chunks(1, 1, big)))
	s.States(0, storetest.Chunks(2, 100, 8))
	p, old := s.Whole(1), s.Nodes[2].Group.Self().ID
	for i := range p.Shards {
		s.Lose(p, i)
	}
	s.Wipe(2)
	s.Restart(2)
	s.Eventually("the new identity", func() bool { return s.Store(0).Roster.View().Node(old) == nil })
	if found, err := s.Store(0).Lenient.Get(t.Context(), names); rpc.CodeOf(err) != rpc.Unavailable {
		t.Fatalf("got %d chunks (%v)", len(found), err)
	}
	s.Disk(2).Hang.Store(false)
	s.Eventually("the loss to be certain", func() bool {
		found, err := s.Store(0).Lenient.Get(t.Context(), names)
		return err == nil && found[0] == nil
	})
}
