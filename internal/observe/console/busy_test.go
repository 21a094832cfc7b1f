package console

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const freedAtOnce = 250

// freeSome expires and frees the oldest snapshot of some hosts, given the first.
func freeSome(cat *catalog.Catalog) consensus.Command[int, rpc.Empty] {
	return consensus.Change("test.free", func(tx kv.Tx, first *int) error {
		var ids []record.ID
		for i := *first; i < *first+freedAtOnce; i++ {
			costs := slices.Collect(catalog.Costs(tx, fmt.Sprintf("host-%05d", i)))
			ids = append(ids, costs[len(costs)-1].Snapshot)
		}
		if err := cat.Lives.Forget(tx, ids...); err != nil {
			return err
		}
		cat.Trash.Tick(tx, cat.Trash.Elapsed(tx)+1)
		cat.Trash.Release(tx, cat.Trash.Due(tx, 0), 0)
		return nil
	})
}

// timeBusyDay logs how long requests take while two nights expire, after that, and while every host has a backup open.
func timeBusyDay(b *testing.B, mesh *served, admin *rpc.Client) {
	site, node, ctx := mesh.Sites[0], mesh.Sites[0].Nodes[0], b.Context()
	node.Go(mesh.morning.Run)
	requests := map[string]func() error{
		"report": func() error { _, err := api.Report.Call(ctx, admin, node.Addr, nil); return err },
		"usage":  func() error { _, err := api.Usage.Call(ctx, admin, node.Addr, nil); return err },
		"40 scrapes": func() error { // This node serves one, and is the leader whom the nodes with the others ask.
			var others errgroup.Group
			for range 39 {
				others.Go(func() error { _, err := mesh.meter.Unsaved(ctx); return err })
			}
			mesh.morning.Hosts(ctx, 10*time.Second)
			return others.Wait()
		},
	}
	during := func(what string, work func()) {
		var ended atomic.Bool
		var asking sync.WaitGroup
		for name, request := range requests {
			asking.Go(func() {
				var took []time.Duration
				for ; !ended.Load() || len(took) < 5; time.Sleep(500 * time.Millisecond) {
					began := time.Now()
					if err := request(); err != nil {
						b.Error(err)
					}
					took = append(took, time.Since(began).Round(time.Millisecond))
				}
				slices.Sort(took)
				b.Logf("%s, %s: median %v, slowest %v, of %d", what, name, took[len(took)/2], took[len(took)-1], len(took))
			})
		}
		work()
		ended.Store(true)
		asking.Wait()
	}
	during("beside expiry", func() {
		began := time.Now()
		for first := 0; first < 24_000; first += freedAtOnce {
			_, err := freeSome(site.Catalog).Propose(ctx, node.Group, new(first%12_000))
			mesh.check(err)
		}
		site.View(func(r kv.Reader) {
			b.Logf("after %v of expiry: %+v", time.Since(began), site.Catalog.Snapshots.Counts(r))
		})
	})
	during("after expiry", func() {})
	during("beside backups", func() {
		var hosts errgroup.Group
		hosts.SetLimit(480)
		for i := range 12_000 {
			hosts.Go(func() error {
				return mesh.meter.Charge(ctx, usage.Upload{Backup: usage.Backup{Host: fmt.Sprintf("host-%05d", i), Key: record.NewKey()}, Sent: 1, Plain: 1, Added: 1})
			})
		}
		mesh.check(hosts.Wait())
	})
}
