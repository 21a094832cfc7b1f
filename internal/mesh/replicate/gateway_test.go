package replicate_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// Whichever node is the gateway, at either end, one of these kills it with segments on their way.
func TestALinkOutlivesItsGateway(t *testing.T) {
	t.Parallel()
	for victim := range 6 {
		virtual.Run(t, fmt.Sprint(victim), func(t *testing.T) {
			_, sites := start(t, 2)
			a, b := sites[0], sites[1]
			asked, killed := make(chan struct{}, 1), make(chan struct{})
			a.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
				if call.Path == segmentPath {
					wait.Wake(asked)
					select {
					case <-killed:
					case <-ctx.Done():
					}
				}
				return handle()
			})
			snap := a.Save(ofHost("h", noise(1, 128)))
			<-asked
			sites[victim/3].Kill(victim % 3)
			close(killed)
			arrives(b, snap)
		})
	}
}

func TestOneNodeAsksForAllOfALinksSegmentsAndAllEncodeThem(t *testing.T) {
	virtual.Test(t, testOneNodeAsksForAllOfALinksSegmentsAndAllEncodeThem)
}

func testOneNodeAsksForAllOfALinksSegmentsAndAllEncodeThem(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	arrives(b, a.Save(ofHost("first", noise(1, 1)))) // All nodes are up by now.
	var asker atomic.Pointer[string]
	var strangers, exports atomic.Int64
	a.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		switch name := rpc.Caller(ctx).Name; call.Path {
		case segmentPath:
			asker.CompareAndSwap(nil, &name)
			if *asker.Load() != name {
				strangers.Add(1)
			}
		case "/v1/replicate/export":
			exports.Add(1)
		}
		return handle()
	})
	var snapshots []*meshtest.Snapshot
	for i := range uint64(24) {
		snapshots = append(snapshots, a.Save(ofHost(fmt.Sprint("host", i), noise(i+2, 1))))
	}
	arrives(b, snapshots...)
	if strangers.Load() > 12 || exports.Load() == 0 {
		t.Errorf("of 24 segments, other nodes asked for %d, and the gateway passed on %d", strangers.Load(), exports.Load())
	}
}
