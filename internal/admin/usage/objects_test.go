package usage_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

// overlapping begins writes of one size, and then ends them in turn, each having added so much. It returns how many may be confirmed.
func overlapping(t *testing.T, site *meshtest.Site, size int64, added ...uint64) (confirmed int) {
	t.Helper()
	errs := make(chan error)
	for i, bytes := range added {
		go func() {
			errs <- site.Lead().Meter.ChargeObject(t.Context(), "h", "", size, func(usage.Announce) (uint64, error) {
				time.Sleep(time.Duration(i+1) * time.Second)
				return bytes, nil
			})
		}()
	}
	for range added {
		if err := <-errs; err == nil {
			confirmed++
		} else if rpc.CodeOf(err) != rpc.Full {
			t.Error(err)
		}
	}
	return confirmed
}

func TestBytesThatAQuotaRefusedAreNeverConfirmedForFree(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := underQuota(t, meshtest.Options{Sites: 1, Nodes: 1})
		if confirmed := overlapping(t, sites[0], 3*mib, 3*mib, 3*mib, 3*mib, 0, 0); confirmed != 1 {
			t.Errorf("%d writes of 3 MiB were confirmed", confirmed)
		}
		if confirmed := overlapping(t, sites[0], mib, 0, 0, 0, 0, 0, 0); confirmed != 1 {
			t.Errorf("%d MiB of the refused bytes were confirmed in pieces, where one fits", confirmed)
		}
	})
}

func TestWritesThatMeetTheQuotaLeaveRoomForSmallerOnes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := underQuota(t, meshtest.Options{Sites: 1, Nodes: 1})
		overlapping(t, sites[0], mib, mib, mib, mib, mib, mib, mib, mib)
		if overlapping(t, sites[0], 10_000, 10_000) != 1 {
			t.Error("a small write was refused")
		}
	})
}

func TestChangingSitesAddsAtMostASixteenthToAQuota(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const quota, little = 5 * mib, 5 * mib / 17
		_, sites := underQuota(t, meshtest.Options{Sites: 3, Nodes: 1})
		taken := 0
		for _, site := range sites[1:] {
			taken += little * overlapping(t, site, little, little)
		}
		for size := 2 * mib; size > 1000; {
			if overlapping(t, sites[0], int64(size), uint64(size)) == 1 {
				taken += size
			} else {
				size /= 2
			}
		}
		if taken < quota-quota/16 || taken > quota+quota/16 {
			t.Errorf("the sites took %d%% of the quota", 100*taken/quota)
		}
	})
}

func TestWritesThatEndTogetherAtSeveralSitesShareOneQuota(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := underQuota(t, meshtest.Options{Sites: 3, Nodes: 1})
		for _, s := range sites { // The catalog tells of a write only after it has ended.
			s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if strings.HasPrefix(call.Path, "/usage/") {
					time.Sleep(100 * time.Millisecond)
				} else if call.Path == "/gossip/v1" {
					time.Sleep(time.Second)
				}
				return handle()
			})
		}
		for host, c := range map[string]struct{ size, each, fit int }{
			"one fits": {4 * mib, 1, 1}, "two fit": {2 * mib, 1, 2}, "all fit": {mib, 1, 3}, "several at each": {mib, 3, 4},
		} {
			var confirmed atomic.Int64
			var writes sync.WaitGroup
			for i := range c.each * len(sites) {
				meter := sites[i%len(sites)].Lead().Meter
				writes.Go(func() {
					err := meter.ChargeObject(t.Context(), host, "", int64(c.size), func(usage.Announce) (uint64, error) { return uint64(c.size), nil })
					if err == nil {
						confirmed.Add(1)
					} else if rpc.CodeOf(err) != rpc.Full {
						t.Error(err)
					}
				})
			}
			if writes.Wait(); int(confirmed.Load()) != c.fit {
				t.Errorf("%s: %d writes were confirmed", host, confirmed.Load())
			}
		}
	})
}

func TestASilentSiteHoldsUpNoWriteForLong(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := underQuota(t, meshtest.Options{Sites: 2, Nodes: 1})
		sites[1].Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			if call.Path == "/usage/page" {
				<-ctx.Done()
			}
			return handle()
		})
		for size, most := range map[int64]time.Duration{1000: 1100 * time.Millisecond, mib: 5 * time.Second} {
			if began := time.Now(); overlapping(t, sites[0], size, uint64(size)) != 1 || time.Since(began) > most {
				t.Errorf("a write of %d bytes was refused, or took %v", size, time.Since(began))
			}
		}
	})
}

// The write ends while its node still names a leader, as it does at one that is set aside for losing packets.
func TestAWriteThatEndsAtACutOffNodeDoesNotWaitForItsCharge(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := underQuota(t, meshtest.Options{Sites: 1, Nodes: 3})
		site, node := sites[0], sites[0].Follower()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var cut time.Time
		err := node.Meter.ChargeObject(ctx, "h", "", mib, func(usage.Announce) (uint64, error) {
			site.Cut(node.Index)
			cut = time.Now()
			cancel()
			return mib, nil
		})
		if took := time.Since(cut); rpc.CodeOf(err) != rpc.Unavailable || took > 3*time.Second {
			t.Errorf("the write ended %v after the cut: %v", took, err)
		}
		site.Cut()
		site.Eventually("the charge", func() bool { return usageAt(site).AddedBytes == mib })
	})
}
