package replicate_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/test/virtual"
)

// offerRunning has a site offer a backup that runs for as long as a pin lasts.
func offerRunning(t *testing.T, s *meshtest.Site, seed uint64) {
	key := record.NewKey()
	s.Eventually("the backup to begin", func() bool {
		_, err := pin.Renew.Propose(t.Context(), s.Leader().Group, &pin.Pin{Key: key})
		return err == nil
	})
	s.Lead().Replicator.Offer(t.Context(), "h", key, s.Upload(ofHost("h", noise(seed, 8))).Blocks(), nil)
}

func chunksAt(s *meshtest.Site) uint64 { return s.Lead().Store.Table.Summary().Chunks }

func TestOnlyKeepersAreOfferedABackup(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := start(t, 3)
		m.KeepAt("b")
		offerRunning(t, sites[0], 1)
		sites[1].Eventually("the keeper to store the offer", func() bool { return chunksAt(sites[1]) > 0 })
		time.Sleep(10 * time.Second)
		if n := chunksAt(sites[2]); n > 0 {
			t.Errorf("a site that is no keeper has stored %d chunks", n)
		}
	})
}

func TestASiteThatMayHaveLostARuleOffersNothingUntilItHasTheOthersRecords(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, 2)
		a, b := sites[0], sites[1]
		var deaf atomic.Bool
		for _, s := range sites {
			s.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
				if deaf.Load() {
					return meshtest.Refuse("/gossip/greet", "/gossip/v1")(ctx, call, handle)
				}
				return handle()
			})
		}
		deaf.Store(true)
		a.Kill(0, 1, 2) // After a cold start it can't tell whether its disks are old copies.
		a.Restart(0, 1, 2)
		offerRunning(t, a, 1)
		time.Sleep(20 * time.Second) // A site stores offered chunks within about ten.
		if n := chunksAt(b); n > 0 {
			t.Fatalf("site b has been sent %d chunks", n)
		}
		deaf.Store(false)
		b.Eventually("the offer that has waited", func() bool { return chunksAt(b) > 0 })
	})
}
