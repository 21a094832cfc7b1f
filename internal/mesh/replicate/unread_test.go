package replicate_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAReturningSiteReadsItsRecordsBeforeItFetches(t *testing.T) {
	for name, silent := range map[string]bool{"they all come": false, "they stop coming": true} {
		t.Run(name, func(t *testing.T) { virtual.Test(t, func(t *testing.T) { testRecordsComeFirst(t, silent) }) })
	}
}

func testRecordsComeFirst(t *testing.T, silent bool) {
	const hosts, nights = 20, 150
	m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Nodes: 1, Idle: []string{"detect", "retention", "meter"}, Commands: withEmptyCommits})
	origin, returned := sites[0], sites[1]
	m.Cut(origin.Site, returned.Site)
	commitNights(t, origin, hosts, nights)
	turn := make(chan struct{}, 1)
	var stopped, asked atomic.Bool
	returned.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		if request, ok := call.Body.(*gossip.Request); ok && len(request.Batch.Steps) > 0 { // The site takes its time over each batch.
			turn <- struct{}{}
			defer func() { <-turn }()
			if wait.Sleep(ctx, 400*time.Millisecond); stopped.Load() {
				return rpc.Errorf(rpc.Unavailable, "no more records")
			}
		}
		return handle()
	})
	origin.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		if request, ok := call.Body.(*gossip.Request); ok {
			request.Pull = nil
		}
		if call.Path == planPath {
			asked.Store(true)
			<-ctx.Done()
		}
		return handle()
	})
	heardOf := func() (pending int64) {
		returned.View(func(r kv.Reader) { pending = returned.Catalog.Snapshots.Counts(r).Pending })
		return pending
	}
	m.Heal()
	returned.Eventually("the first records", func() bool { return heardOf() > 0 })
	stopped.Store(silent)
	returned.Eventually("the first plan", asked.Load)
	if heard := heardOf(); heard < hosts*nights*3/4 != silent {
		t.Errorf("it asked for a plan when it had heard of %d of %d snapshots", heard, hosts*nights)
	}
}
