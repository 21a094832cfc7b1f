package replicate_test

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestWordOfACommitMovesItsChunksToTheDisksAndListsNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, 2)
		a, b := sites[0], sites[1]
		arrives(b, a.Save(ofHost("first", noise(2, 1))))
		b.AddDisks(meshtest.RoomyDisk)
		time.Sleep(10 * time.Second)
		var prepared atomic.Int64
		b.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == "/store/state/destage" {
				prepared.Add(1)
			}
			return handle()
		})
		snap := ofHost("h", noise(1, 2))
		durable := func() bool {
			presence, err := b.Lead().Store.Locator.Have(t.Context(), slices.Collect(maps.Keys(snap.Chunks)), b.Lead().Group.Applied())
			meshtest.Must(t, err)
			return !slices.ContainsFunc(presence, func(p store.Presence) bool { return p.State != store.Durable })
		}
		runs(t, a, snap)
		if time.Sleep(300 * time.Millisecond); durable() {
			t.Fatal("the pack of a running backup was written unasked")
		}
		a.Follower().Replicator.Ending(snap.Key)
		if time.Sleep(100 * time.Millisecond); !durable() || prepared.Load() != int64(len(b.Nodes)) {
			t.Errorf("the chunks are durable: %v; %d nodes moved them from flash", durable(), prepared.Load())
		}
		if r := report(t, b); r.Fresh+r.Backlog > 0 {
			t.Error("the word made a snapshot pending")
		}
		arrives(b, a.Admit(snap, record.ID{}))
	})
}
