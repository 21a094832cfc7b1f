package store_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// withBadSector fails the reads of one block of each table while bad is set. Removing the database clears that.
func withBadSector(fs vfs.FS, bad *atomic.Bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemoveAll {
			bad.Store(false)
		}
		if bad.Load() && op.Kind == errorfs.OpFileReadAt && op.Offset > 2000 && op.Offset < 6000 && strings.HasSuffix(op.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))
}

// restartOnBadSector stores some chunks, stops the first node cleanly, and starts it with a bad sector.
func restartOnBadSector(t *testing.T, chunks int, database func(*store.Config) *vfs.FS) *storetest.Site {
	t.Helper()
	var bad atomic.Bool
	disk := vfs.NewMem()
	s := storetest.Start(t, storetest.Options{Options: consensustest.Options{Nodes: 3}, Configure: func(n *consensustest.Node, cfg *store.Config) {
		if n.Index == 0 {
			cfg.FS, *database(cfg) = disk, withBadSector(disk, &bad)
		}
	}})
	for i := range uint64(100) {
		s.Write(0, storetest.Chunks(i, chunks/100, 100))
	}
	s.Kill(0)
	bad.Store(true)
	s.Boot(0)
	return s
}

func TestAnIndexOnABadSectorIsBuiltAnew(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const chunks = 2000
		s := restartOnBadSector(t, chunks, func(cfg *store.Config) *vfs.FS { return &cfg.IndexFS })
		s.Eventually("the node to have every name", func() bool {
			names := 0
			for p := range partition.Count {
				if s.Store(0).Index.Scan(t.Context(), p, s.Store(1).Table.Summary().Last, func(*chunk.Name, []index.Location) { names++ }) != nil {
					return false
				}
			}
			return names == chunks
		})
	})
}

func TestAMapOfTheShardsOnABadSectorIsBuiltAnew(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := restartOnBadSector(t, 100, func(cfg *store.Config) *vfs.FS { return &cfg.MapFS })
		select {
		case err := <-s.Store(0).Keeper.Shards.MapDamage():
			if !errors.Is(err, shard.ErrMapDamaged) {
				t.Fatal(err)
			}
		case <-time.After(30 * time.Second):
			t.Fatal("the store did not ask to be opened again")
		}
		s.Restart(0)
		s.Ready()
	})
}
