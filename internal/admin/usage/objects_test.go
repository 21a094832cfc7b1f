package usage_test

import (
	"testing"
	"time"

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
			errs <- site.Lead().Meter.ChargeObject(t.Context(), "h", "", size, func(func(uint64) error) (uint64, error) {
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
