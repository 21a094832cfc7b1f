package store_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAHolderReadsPreparedChunksByItself(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const nodes = 6
		s := start(t, nodes, nil)
		chunks := s.Write(0, storetest.Chunks(1, 120, 64<<10))
		time.Sleep(time.Second) // Prepare waits for no node to hear of a pack.
		holders, err := s.Store(1).Prefetcher.Prepare(t.Context(), append(storetest.Names(chunks), chunk.Sum([]byte("absent"))))
		if err != nil {
			t.Fatal(err)
		}
		var lookups, remoteReads atomic.Int64
		for i, n := range s.Nodes {
			n.Mux.Intercept(func(ctx context.Context, c rpc.Request, handle func() error) error {
				if c.Path == "/index/lookup" {
					lookups.Add(1)
				} else if c.Path == keeper.Read.Path && rpc.Caller(ctx).Name != s.Store(i).Group.Self().Name {
					remoteReads.Add(1)
				}
				return handle()
			})
		}
		read := 0
		for i := range nodes {
			held := holders[s.Store(i).Group.Self().Addr]
			expectBlocks(t, s.Store(i), slices.DeleteFunc(slices.Clone(chunks), func(c chunk.Chunk) bool { return !slices.Contains(held, c.Name) }))
			read += len(held)
		}
		// Each shard but the last ends inside a frame, whose rest is on the next node.
		if read != len(chunks) || len(holders) != 4 || lookups.Load() != 0 || remoteReads.Load() != 3 {
			t.Errorf("%d holders read %d chunks with %d lookups and %d reads at other nodes", len(holders), read, lookups.Load(), remoteReads.Load())
		}
		if expectBlocks(t, s.Store(2), chunks); lookups.Load() == 0 {
			t.Error("lookups are not counted")
		}
	})
}

func TestScatteredChunksCostAHostNoFurtherRequests(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 6, nil)
		file := s.Write(0, storetest.Chunks(1, 120, 64<<10))[:20]
		edits := s.Write(0, storetest.Chunks(2, 8, 64<<10))
		for i, edit := range edits {
			file[2*i] = edit
		}
		time.Sleep(time.Second)
		holders, err := s.Store(1).Prefetcher.Prepare(t.Context(), storetest.Names(file))
		if err != nil || len(holders) != 1 {
			t.Fatalf("%d holders: %v", len(holders), err)
		}
		for _, held := range holders {
			if !slices.Equal(held, storetest.Names(file)) {
				t.Errorf("the holder has %d of %d chunks", len(held), len(file))
			}
		}
	})
}

func TestPrepareStartsEachSpindleThatIsNeeded(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 6, func(cfg *store.Config) {
			cfg.Disks = []string{"/spindle"}
			if err := cfg.FS.MkdirAll("/spindle", 0o700); err != nil {
				t.Error(err)
			}
		})
		chunks := s.Write(0, storetest.Chunks(1, 120, 64<<10))
		time.Sleep(time.Second)
		var touched atomic.Int64
		for _, n := range s.Nodes {
			n.Mux.Intercept(func(_ context.Context, c rpc.Request, handle func() error) error {
				if read, ok := c.Body.(*keeper.ReadRequest); ok && read.Wants[0].Ranges[0].Length == 1 {
					touched.Add(1)
				}
				return handle()
			})
		}
		_, err := s.Store(1).Prefetcher.Prepare(t.Context(), storetest.Names(chunks[40:]))
		if time.Sleep(time.Second); err != nil || touched.Load() != 3 {
			t.Errorf("%d of the four data shards were touched for the last two thirds: %v", touched.Load(), err)
		}
	})
}
