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
	healed := time.Now()
	returned.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		first := firstRecord(call)
		if first > 0 { // The records come at 400 a second.
			wait.Sleep(ctx, time.Second+time.Duration(first)*time.Second/400-time.Since(healed))
		}
		if silent && first > hosts {
			return rpc.Errorf(rpc.Unavailable, "no more records")
		}
		return handle()
	})
	var asked atomic.Bool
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
	m.Heal()
	returned.Eventually("the first plan", asked.Load)
	returned.View(func(r kv.Reader) {
		if heard := returned.Catalog.Snapshots.Counts(r).Pending; heard < hosts*nights*3/4 != silent {
			t.Errorf("it asked for a plan after %v, when it had heard of %d of %d snapshots", time.Since(healed), heard, hosts*nights)
		}
	})
}

// firstRecord returns the place in its log of the first record that a call brings, or zero.
func firstRecord(call rpc.Request) uint64 {
	if request, ok := call.Body.(*gossip.Request); ok && len(request.Batch.Steps) > 0 {
		if r, err := request.Batch.Steps[0].Record.Decode(); err == nil {
			return r.At.Seq
		}
	}
	return 0
}
