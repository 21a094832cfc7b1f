package gossip_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/test/virtual"
)

// Its settings fill about 64 of the smallest pages.
func TestTheSummarysPagesGrowOnlyWhileTheyAreQuick(t *testing.T) {
	const count = 1000
	for name, c := range map[string]struct {
		each        time.Duration
		least, most int64
	}{"quick": {100 * time.Millisecond, 1, 16}, "slow": {time.Second, 50, 100}} {
		virtual.Run(t, name, func(t *testing.T) {
			_, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Nodes: 1, Idle: []string{"replicate"}})
			whole, wiped := sites[0], sites[1]
			for i := range count {
				meshtest.Must(t, whole.Lead().Gossip.Set(t.Context(), "test", fmt.Sprint(i), make([]byte, 1000)))
			}
			wiped.Wipe(0)
			wiped.Intercept(meshtest.Refuse("/gossip/greet", "/gossip/v1")) // Only its own calls bring pages.
			var pages atomic.Int64
			whole.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				switch call.Path {
				case "/gossip/v1":
					return rpc.Errorf(rpc.Internal, "the test lets no record through")
				case "/gossip/greet":
					pages.Add(1)
					time.Sleep(c.each)
				}
				return handle()
			})
			wiped.Restart(0)
			known := 0
			for lacks, began := true, time.Now(); lacks && time.Since(began) < 5*time.Minute; time.Sleep(c.each / 2) {
				wiped.View(func(r kv.Reader) {
					lacks, known = rebuild.LacksSettings(r), 0
					for range settings.All(r, "test") {
						known++
					}
				})
			}
			if got := pages.Load(); known != count || got < c.least || got > c.most {
				t.Errorf("%d settings came in %d pages", known, got)
			}
		})
	}
}
