package store_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

const big = 64 << 10

func start(t *testing.T, nodes int, configure func(*store.Config)) *storetest.Site {
	t.Helper()
	return storetest.Start(t, storetest.Options{
		Options: consensustest.Options{Nodes: nodes},
		Configure: func(_ *consensustest.Node, cfg *store.Config) {
			if configure != nil {
				configure(cfg)
			}
		},
	})
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(tb testing.TB) T {
		tb.Helper()
		if err != nil {
			tb.Fatal(err)
		}
		return value
	}
}

func TestWhatOneNodeWritesEveryNodeReads(t *testing.T) {
	virtual.Test(t, testWhatOneNodeWritesEveryNodeReads)
}

func testWhatOneNodeWritesEveryNodeReads(t *testing.T) {
	s := start(t, 6, nil)
	chunks := slices.Concat(
		s.Write(0, storetest.Chunks(1, 20, big)),
		s.Write(1, storetest.Chunks(2, 3000, 40)),
		s.Write(2, storetest.Chunks(3, 1, 1)),
		s.Write(3, storetest.Chunks(4, 17, chunk.MaxSize)),
		s.Write(4, []chunk.Chunk{chunk.New([]byte{})}),
	)
	for i := range s.Nodes {
		s.Expect(i, store.Durable, chunks)
		s.Expect(i, store.Absent, storetest.Chunks(5, 100, 10))
	}
	s.Expect(0, store.Durable, slices.Repeat(chunks[19:22], 3))
	var widths []int
	for _, p := range s.Store(0).Table.Packs(0, 100) {
		widths = append(widths, len(p.Shards))
	}
	slices.Sort(widths)
	if !slices.Equal(widths, []int{3, 3, 6, 6, 6, 6}) {
		t.Errorf("packs have %v shards: tiny ones should be copied, and the 17 MiB should make two", widths)
	}
}

func TestAHealthyReadTouchesOneShardAndTheCacheNone(t *testing.T) {
	virtual.Test(t, testAHealthyReadTouchesOneShardAndTheCacheNone)
}

func testAHealthyReadTouchesOneShardAndTheCacheNone(t *testing.T) {
	s := start(t, 6, nil)
	names := storetest.Names(s.Write(0, storetest.Chunks(1, 40, big)))
	touched := func() (nodes int) {
		for i := range s.Nodes {
			nodes += int(min(s.Disk(i).Reads.Swap(0), 1))
		}
		return nodes
	}
	for i := range s.Nodes { // Any trailer that the index needs has been read after this.
		s.States(i, storetest.Chunks(2, 100, 8))
	}
	touched()
	for _, want := range []int{1, 0} {
		must(s.Store(0).Lenient.Nodes().Get(t.Context(), names[2:5]))(t)
		if touched() != want {
			t.Fatalf("the read should have touched %d nodes", want)
		}
	}
}

func TestSmallWritesSharePacks(t *testing.T) {
	virtual.Test(t, testSmallWritesSharePacks)
}

func testSmallWritesSharePacks(t *testing.T) {
	s := start(t, 3, nil)
	chunks := storetest.Chunks(1, 200, 1000)
	hang := func(on bool) {
		for i := range s.Nodes {
			s.Disk(i).Hang.Store(on)
		}
	}
	hang(true) // So the writes overlap, however slowly they are begun.
	var writes sync.WaitGroup
	for i := range chunks {
		writes.Go(func() {
			if err := s.Store(0).Writer.Write(t.Context(), block.Build(chunks[i:i+1])); err != nil {
				t.Error(err)
			}
		})
	}
	s.Eventually("the writes to queue", func() bool { return s.Store(0).Writer.Queued() >= len(chunks)-4 })
	hang(false)
	writes.Wait()
	s.Expect(1, store.Durable, chunks)
	if packs := s.Store(1).Table.Summary().Packs; packs > 10 {
		t.Fatalf("200 writes at once made %d packs", packs)
	}
}

func TestAReadPastTheLimitIsRefused(t *testing.T) {
	virtual.Test(t, testAReadPastTheLimitIsRefused)
}

func testAReadPastTheLimitIsRefused(t *testing.T) {
	s := start(t, 3, nil)
	var names []chunk.Name
	for i := range store.MaxRead/chunk.MaxSize + 1 {
		data := make([]byte, chunk.MaxSize)
		data[0] = byte(i)
		names = append(names, s.Write(0, []chunk.Chunk{chunk.New(data)})[0].Name)
	}
	if _, err := s.Store(0).Lenient.Get(t.Context(), names); rpc.CodeOf(err) != rpc.Invalid {
		t.Fatalf("got %v", err)
	}
}

// collect rewrites the live chunks of every pack, and drops the packs.
func collect(ctx context.Context, st *store.Store, live []chunk.Chunk) (freed uint64, err error) {
	var numbers []uint64
	for _, p := range st.Table.Packs(0, 1000) {
		numbers = append(numbers, p.Number)
	}
	at, err := st.Reclaimer.Condemn(ctx, numbers)
	if err != nil {
		return 0, err
	}
	if _, err := rewrite(ctx, st, numbers, live); err != nil {
		return 0, err
	}
	proofs, err := st.Reclaimer.ProveEmptied(ctx, numbers, among(live))
	if err != nil {
		return 0, err
	}
	return st.Reclaimer.Drop(ctx, proofs, at)
}

func TestCollectionKeepsLiveChunksOnceAndFreesTheRest(t *testing.T) {
	virtual.Test(t, testCollectionKeepsLiveChunksOnceAndFreesTheRest)
}

func testCollectionKeepsLiveChunksOnceAndFreesTheRest(t *testing.T) {
	s := start(t, 3, nil)
	st := s.Store(0)
	small, large := s.Write(0, storetest.Chunks(1, 100, 500)), s.Write(0, storetest.Chunks(2, 10, big))
	s.Write(0, large[:5])
	for n := range uint64(3) {
		s.Whole(n + 1) // A late shard would outlast its pack, as an orphan.
	}
	live, dead := slices.Concat(small[:30], large[3:]), slices.Concat(small[30:], large[:3])

	if freed := must(st.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: 1}}, st.Group.Applied()))(t); freed != 0 {
		t.Fatal("a pack was dropped without being condemned")
	}
	at := must(st.Reclaimer.Condemn(t.Context(), []uint64{1}))(t)
	s.Expect(1, store.Weak, small)
	if st.Table.Summary().Disturbed != at {
		t.Fatal("a condemnation must disturb the gate")
	}
	if err := st.Reclaimer.Pardon(t.Context(), []uint64{1}, at); err != nil {
		t.Fatal(err)
	}
	s.Expect(1, store.Durable, small)

	must(collect(t.Context(), st, live))(t)
	s.Expect(2, store.Durable, live)
	s.Expect(2, store.Absent, dead)
	s.Whole(st.Table.Summary().Last)
	if summary := st.Table.Summary(); summary.Packs != 1 || summary.Chunks != uint64(len(live)) || len(s.Disk(1).Shards(t)) != 1 {
		t.Fatalf("left %+v, and files %v", summary, s.Disk(1).Shards(t))
	}
	s.Eventually("the index to forget dropped packs", func() bool {
		return len(slices.Concat(must(st.Index.Lookup(t.Context(), storetest.Names(dead), st.Table.Summary().Last))(t)...)) == 0
	})
}

func TestChunksNeverSeemAbsentWhileCollectionMovesThem(t *testing.T) {
	virtual.Test(t, testChunksNeverSeemAbsentWhileCollectionMovesThem)
}

func testChunksNeverSeemAbsentWhileCollectionMovesThem(t *testing.T) {
	s := start(t, 6, nil)
	live := s.Write(0, storetest.Chunks(1, 8, big))
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for i := 1; i < 4; i++ {
		at := must(s.Nodes[i].Group.Barrier(ctx))(t)
		readers.Go(func() {
			for ctx.Err() == nil {
				found, err := s.Store(i).Lenient.Get(t.Context(), storetest.Names(live))
				if err != nil || slices.ContainsFunc(found, func(data []byte) bool { return data == nil }) {
					t.Errorf("a live chunk could not be read: %v", err)
				}
				presence, err := s.Store(i).Locator.Have(t.Context(), storetest.Names(live), at)
				if err != nil || slices.Contains(presence, store.Presence{}) {
					t.Errorf("a live chunk seemed absent: %v", err)
				}
			}
		})
	}
	for range 12 {
		must(collect(ctx, s.Store(0), live))(t)
	}
}

func TestAFullSiteRefusesClearlyAndCanStillBeReadAndCollected(t *testing.T) {
	virtual.Test(t, testAFullSiteRefusesClearlyAndCanStillBeReadAndCollected)
}

func testAFullSiteRefusesClearlyAndCanStillBeReadAndCollected(t *testing.T) {
	s := start(t, 3, func(cfg *store.Config) { cfg.Capacity = 4 << 20 })
	written := map[uint64][]chunk.Chunk{}
	var err error
	for seed := uint64(0); err == nil; seed++ {
		chunks := storetest.Chunks(seed, 4, big)
		if err = s.Store(0).Writer.Write(t.Context(), block.Build(chunks)); err == nil {
			written[seed] = chunks
		}
	}
	if rpc.CodeOf(err) != rpc.Full || len(written) < 12 {
		t.Fatalf("after %d writes: %v", len(written), err)
	}
	s.Expect(1, store.Durable, slices.Concat(slices.Collect(maps.Values(written))...))
	must(collect(t.Context(), s.Store(1), written[0]))(t)
	s.Expect(2, store.Durable, slices.Concat(written[0], s.Write(0, storetest.Chunks(99, 16, big))))
}
