package store_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// expectBlocks asks for the stored and the absent chunks, and must get each of the stored ones once.
func expectBlocks(t rapid.TB, st *store.Store, stored []chunk.Chunk, absent ...chunk.Chunk) {
	t.Helper()
	encoded, err := st.Lenient.GetBlocks(context.Background(), storetest.Names(slices.Concat(absent, stored)))
	if err != nil {
		t.Fatal(err)
	}
	blocks, err := block.DecodeAll(slices.Concat(encoded...))
	if err != nil {
		t.Fatal(err)
	}
	var got []chunk.Name
	for _, b := range blocks {
		got = append(got, storetest.Names(b.Chunks)...)
	}
	slices.SortFunc(got, chunk.Name.Compare)
	if want := slices.Compact(slices.SortedFunc(slices.Values(storetest.Names(stored)), chunk.Name.Compare)); !slices.Equal(got, want) {
		t.Fatalf("got %d chunks, which are not the %d that were asked for", len(got), len(want))
	}
}

func TestGetBlocksGivesAwayNoOtherChunk(t *testing.T) {
	virtual.Test(t, testGetBlocksGivesAwayNoOtherChunk)
}

func testGetBlocksGivesAwayNoOtherChunk(t *testing.T) {
	s := start(t, 3, nil)
	small, large := s.Write(0, storetest.Chunks(1, 50, 100)), s.Write(0, storetest.Chunks(2, 3, big))
	expectBlocks(t, s.Store(0), []chunk.Chunk{small[3], large[1], small[40], small[3]}, chunk.New([]byte("absent")))
}

func TestGetBlocksOfAnyStretches(t *testing.T) {
	s := start(t, 3, nil)
	tiny, large := storetest.Chunks(1, 3000, 16), s.Write(0, storetest.Chunks(2, 4, big))
	s.Write(0, slices.Concat(tiny[:2000], tiny[1990:2000])) // One block has some twice.
	s.Write(0, tiny[1500:])
	all := slices.Concat(tiny, storetest.Edit(t, s.Store(0), large), large, s.Write(0, storetest.Chunks(3, 200, 4000)))
	rapid.Check(t, func(t *rapid.T) {
		var stored []chunk.Chunk
		for range rapid.IntRange(1, 4).Draw(t, "stretches") {
			rest := all[len(all)-rapid.IntRange(1, len(all)).Draw(t, "from the end"):]
			for i, step := 0, rapid.IntRange(1, 3).Draw(t, "step"); i < min(len(rest), 700); i += step {
				stored = append(stored, rest[i])
			}
		}
		expectBlocks(t, s.Store(0), stored, storetest.Chunks(4, rapid.IntRange(0, 40).Draw(t, "absent"), 16)...)
	})
}

func TestSmallChunksAreFoundInEachOthersBlocks(t *testing.T) {
	virtual.Test(t, testSmallChunksAreFoundInEachOthersBlocks)
}

func testSmallChunksAreFoundInEachOthersBlocks(t *testing.T) {
	s := start(t, 3, nil)
	chunks := s.Write(0, storetest.Chunks(1, 4096, 16))
	s.Expect(1, store.Durable, chunks[:1]) // The index has the pack now.
	var looked atomic.Int64
	for _, n := range s.Nodes {
		n.Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == "/index/lookup" {
				looked.Add(int64(len(call.Body.(interface{ Bytes() []byte }).Bytes()) / chunk.NameSize))
			}
			return handle()
		})
	}
	expectBlocks(t, s.Store(1), chunks)
	if n := looked.Load(); n == 0 || n > int64(len(chunks)/4) {
		t.Errorf("%d of %d names were looked up", n, len(chunks))
	}
}

func TestChunksThatAreFoundInBlocksCountTowardsTheLimit(t *testing.T) {
	virtual.Test(t, testChunksThatAreFoundInBlocksCountTowardsTheLimit)
}

func testChunksThatAreFoundInBlocksCountTowardsTheLimit(t *testing.T) {
	s := start(t, 3, nil)
	const size = 4 << 10
	chunks := make([]chunk.Chunk, store.MaxRead/size+1)
	for i := range chunks {
		chunks[i] = chunk.New(append(make([]byte, size-2, size), byte(i), byte(i>>8)))
	}
	if _, err := s.Store(0).Lenient.GetBlocks(t.Context(), storetest.Names(s.Write(0, chunks))); rpc.CodeOf(err) != rpc.Invalid {
		t.Fatalf("got %v", err)
	}
}
