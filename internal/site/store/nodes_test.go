package store_test

import (
	"bytes"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAWalkMayAskForMoreLargeNodesThanOneReadHolds(t *testing.T) {
	virtual.Test(t, testAWalkMayAskForMoreLargeNodesThanOneReadHolds)
}

func testAWalkMayAskForMoreLargeNodesThanOneReadHolds(t *testing.T) {
	s := start(t, 3, nil)
	chunks := make([]chunk.Chunk, store.MaxRead/chunk.MaxSize+1)
	for i := range chunks {
		chunks[i] = chunk.New(append(make([]byte, chunk.MaxSize-1, chunk.MaxSize), byte(i)))
	}
	for i, data := range must(s.Store(0).Lenient.FreshNodes().Get(t.Context(), storetest.Names(s.Write(0, chunks))))(t) {
		if !bytes.Equal(data, chunks[i].Data) {
			t.Fatalf("node %d has %d bytes", i, len(data))
		}
	}
}
