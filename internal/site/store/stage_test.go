package store_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func stage(t *testing.T, s *store.Store, run store.Run, chunks []chunk.Chunk) *store.Staged {
	t.Helper()
	blocks := block.Build(chunks)
	staged := must(s.Writer.Stage(t.Context(), run, blocks, nil))(t)
	for _, b := range blocks {
		clear(b.Encoded) // They are the caller's again.
	}
	return staged
}

func TestRunsThatArriveMixedAndOutOfOrderEachGetAPackInOrder(t *testing.T) {
	virtual.Test(t, testRunsThatArriveMixedAndOutOfOrderEachGetAPackInOrder)
}

func testRunsThatArriveMixedAndOutOfOrderEachGetAPackInOrder(t *testing.T) {
	s := storetest.Start(t, storetest.Options{})
	runs := [][]chunk.Chunk{storetest.Chunks(1, 12, 40_000), storetest.Chunks(2, 12, 40_000)}
	staged := make([][]*store.Staged, len(runs))
	for _, position := range []int{8, 0, 4} {
		for i, chunks := range runs {
			run := store.Run{ID: store.RunID{byte(i)}, Position: uint64(position)}
			staged[i] = append(staged[i], stage(t, s.Store(0), run, chunks[position:position+4]))
		}
	}
	for i, chunks := range runs {
		s.Expect(0, store.Absent, chunks)
		s.Store(0).Writer.Flush(store.RunID{byte(i)})
		for _, part := range staged[i] {
			if err := part.Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		s.Expect(1, store.Durable, chunks)
		var stored []chunk.Name
		for _, e := range must(s.Store(0).Table.Entries(t.Context(), uint64(i+1)))(t) {
			stored = append(stored, e.Name)
		}
		if !slices.Equal(stored, block.Names(block.Build(chunks))) {
			t.Errorf("pack %d doesn't hold run %d alone and in order", i+1, i)
		}
	}
}

func TestAFullPackLeavesWithoutAFlush(t *testing.T) {
	virtual.Test(t, testAFullPackLeavesWithoutAFlush)
}

func testAFullPackLeavesWithoutAFlush(t *testing.T) {
	s := storetest.Start(t, storetest.Options{})
	first := storetest.Chunks(1, 18, 500_000)
	staged := stage(t, s.Store(0), store.Run{}, first)
	second := storetest.Chunks(2, 18, 500_000)
	stage(t, s.Store(0), store.Run{Position: 1}, second)
	if err := staged.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.Expect(1, store.Durable, first)
	s.Expect(1, store.Absent, second)
}

func TestStagedBlocksKeepTheirSharedBufferUntilTheyAreWritten(t *testing.T) {
	virtual.Test(t, testStagedBlocksKeepTheirSharedBufferUntilTheyAreWritten)
}

func testStagedBlocksKeepTheirSharedBufferUntilTheyAreWritten(t *testing.T) {
	s := storetest.Start(t, storetest.Options{})
	chunks := storetest.Chunks(1, 9, 40_000)
	blocks := block.Build(chunks)
	inside := slices.Concat(block.Encodings(blocks[1:])...)
	size := len(inside)
	inside = append(buffer.Get(size)[:0], inside...)
	shared := buffer.Share(inside)
	for i := range blocks[1:] {
		n := len(blocks[1+i].Encoded)
		blocks[1+i].Encoded, inside = inside[:n], inside[n:]
	}
	staged := must(s.Store(0).Writer.Stage(t.Context(), store.Run{}, blocks, shared))(t)
	shared.Release()
	clear(blocks[0].Encoded)
	for range 64 { // One of these would be the buffer, if it had gone back.
		clear(buffer.Get(size))
	}
	s.Store(0).Writer.Flush(store.RunID{})
	if err := staged.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.Expect(1, store.Durable, chunks)
	for i, data := range must(s.Store(1).Lenient.Get(t.Context(), storetest.Names(chunks)))(t) {
		if !slices.Equal(data, chunks[i].Data) {
			t.Errorf("chunk %d has changed", i)
		}
	}
}
