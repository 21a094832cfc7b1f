package collect

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// eager has a site collect by itself a second after it has freed a snapshot.
var eager = Timing{Patience: 100 * time.Millisecond, Retry: time.Second, AfterFree: time.Second, Period: 24 * time.Hour}

func TestASiteCollectsByItselfBehindABacklogThatTakesLongToName(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const hosts, nights = 85, 12
		m, sites := start(t, options{sites: 2, timing: eager})
		a, b, reused, garbage := sites[0], sites[1], fresh(nights), fresh(8)
		old := everywhere(sites, a.backup(reused, garbage))
		m.Cut(a.Site.Site, b.Site.Site)
		var last *snapshot
		for night := range nights {
			for host := range hosts { // Only one night's snapshots refer to each of the reused chunks.
				last = treeOf(reused[night:][:1], []chunk.Chunk{{Data: fmt.Append(nil, host, night)}})
				last.Host = fmt.Sprint("host", host)
				b.Save(last)
			}
		}
		fetch := a.leader().FetchManifest
		a.leader().FetchManifest = func(ctx context.Context, id, previous record.ID) error {
			wait.Sleep(ctx, 2*time.Second) // All of them take several times fetchPatience.
			return fetch(ctx, id, previous)
		}
		a.Intercept(meshtest.Refuse(settlePath)) // No data comes.
		m.Heal()
		a.awaitPending(last)
		a.forget(old)
		time.Sleep(90 * time.Second)
		if kept, left := a.stored(reused), a.stored(garbage); kept != len(reused) || left > 0 {
			t.Errorf("%d chunks that the backlog needs are left, and %d of garbage: %+v", kept, left, a.leader().Last())
		}
	})
}

// One manifest does not come in any batch, as if it were too large.
func TestTheManifestsOfABacklogComeInBatches(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const hosts, nights = 50, 12
		m, sites := start(t, options{sites: 2})
		a, b, reused, garbage := sites[0], sites[1], fresh(nights), fresh(8)
		a.write(slices.Concat(reused, garbage))
		a.Eventually("format 7", func() (on bool) {
			a.View(func(r kv.Reader) { on = formats.BetweenSites(r) >= 7 })
			return on
		})
		m.Cut(a.Site.Site, b.Site.Site)
		var all []*snapshot
		for night := range nights {
			for host := range hosts { // Only one night's snapshots refer to each of the reused chunks.
				snap := treeOf(reused[night:][:1], []chunk.Chunk{{Data: fmt.Append(nil, host, night)}})
				snap.Host = fmt.Sprint("host", host)
				all = append(all, b.Save(snap))
			}
		}
		large, leader := all[5*hosts].ID, a.leader()
		leader.FetchManifests = func(ctx context.Context, runs []elsewhere.Run) []int {
			if i := slices.IndexFunc(runs, func(r elsewhere.Run) bool { return slices.Contains(r.IDs, large) }); i >= 0 {
				return slices.Insert(a.Lead().Replicator.FetchManifests(ctx, slices.Delete(slices.Clone(runs), i, i+1)), i, 0)
			}
			return a.Lead().Replicator.FetchManifests(ctx, runs)
		}
		var plans atomic.Int64
		a.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			if call.Path == planPath {
				plans.Add(1)
			}
			return meshtest.Refuse(settlePath)(ctx, call, handle) // No data comes.
		})
		m.Heal()
		a.awaitPending(all[len(all)-1])
		got := a.gc()
		if kept, left := a.stored(reused), a.stored(garbage); kept != len(reused) || left > 0 || len(got.Blocked) > 0 {
			t.Errorf("%d chunks that the backlog needs are left, and %d of garbage: %+v", kept, left, got)
		}
		if plans.Load() > hosts*nights/8 {
			t.Errorf("%d manifests took %d plans", len(all), plans.Load())
		}
	})
}

func TestAMarkGoesOnByItselfOnceTheManifestsThatAnOperatorLeftHaveCome(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, options{sites: 2, timing: Timing{Patience: time.Millisecond, Retry: time.Second, AfterFree: time.Hour, Period: 2 * time.Hour}})
		a, b, garbage := sites[0], sites[1], fresh(8)
		a.write(garbage)
		fetch := a.leader().FetchManifest
		a.leader().FetchManifest = func(ctx context.Context, id, previous record.ID) error {
			if !wait.Sleep(ctx, 3*fetchPatience) { // It is a large one.
				return ctx.Err()
			}
			return fetch(ctx, id, previous)
		}
		a.Intercept(meshtest.Refuse(settlePath))
		a.awaitPending(b.backup(garbage[:2]))
		long := &pin.Pin{Key: record.NewKey()} // A backup that runs throughout does not put it off.
		renew := func() {
			_, err := pin.Renew.Propose(t.Context(), a.Leader().Group, long)
			meshtest.Must(t, err)
		}
		renew()
		if got := a.gc(); len(got.Blocked) != 1 {
			t.Fatalf("got %+v", got)
		}
		for range 6 {
			renew()
			time.Sleep(fetchPatience / 2)
		}
		if got := a.leader().Last(); len(got.Blocked) > 0 || got.DeferredBytes == 0 {
			t.Errorf("its last collection is %+v", got)
		}
	})
}

// The later snapshot's own nodes are here. A folder that it shares with the one before is not.
func TestADifferenceFromABrokenSnapshotDoesNotCountAsMarked(t *testing.T) {
	for name, early := range map[string]bool{"in the mark": true, "in the sweep": false} {
		virtual.Run(t, name, func(t *testing.T) {
			_, sites := start(t, options{sites: 2})
			a, b, garbage := sites[0], sites[1], fresh(4)
			a.write(garbage)
			a.leader().FetchManifest = func(context.Context, record.ID, record.ID) error { return context.DeadlineExceeded }
			a.Intercept(meshtest.Refuse(settlePath))
			var second *snapshot
			arrive := func() {
				tree := manifesttest.Tree{"/shared/file": manifesttest.File(string(garbage[0].Data))}
				first := b.Save(meshtest.Build(tree))
				tree["/new"] = manifesttest.File("new")
				second = b.Save(meshtest.Build(tree))
				a.awaitPending(second)
				own := slices.DeleteFunc(nodesOf(second), func(c chunk.Chunk) bool { return first.Chunks[c.Name] != nil })
				meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(append(own, chunk.Chunk{Name: first.Root, Data: first.Chunks[first.Root]}))))
			}
			at := stepDrop
			if early {
				at = stepAwait
			}
			got, err := a.gcAround(at, arrive)
			meshtest.Must(t, err)
			if !slices.Contains(got.Blocked, second.ID) || a.stored(garbage[:1]) == 0 {
				t.Errorf("got %+v", got)
			}
		})
	}
}
