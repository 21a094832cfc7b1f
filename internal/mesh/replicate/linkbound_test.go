package replicate_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAllSitesSaveBytesIfTheLinksOfOneEndItsNights(t *testing.T) {
	for _, bound := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint(bound), func(t *testing.T) {
			_, sites := start(t, 3)
			a, b, c := sites[0], sites[1], sites[2]
			first := a.Save(ofHost("h", noise(1, 8)))
			arrives(b, first)
			arrives(c, first)
			if bound {
				c.Lead().Replicator.HadLongQueue()
			}
			arrives(b, a.Save(ofHost("h", noise(2, 8))))
			time.Sleep(10 * time.Second)
			var asked, strong atomic.Int64
			a.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
				if effort, ok := replicate.EffortAsked(call); ok && rpc.Caller(ctx).Site == b.Catalog.Site {
					if asked.Add(1); effort.Has(segment.Strong) {
						strong.Add(1)
					}
				}
				return handle()
			})
			c.Intercept(meshtest.Refuse(segmentPath))
			arrives(b, a.Save(ofHost("h", noise(3, 8))))
			if bound && (asked.Load() == 0 || strong.Load() < asked.Load()) || !bound && strong.Load() > 0 {
				t.Errorf("%d of %d requests asked for the strong coder", strong.Load(), asked.Load())
			}
		})
	}
}
