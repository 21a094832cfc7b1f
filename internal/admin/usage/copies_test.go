package usage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

func TestCopiesAreFreeOnlyForTheirHostAndWithinBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c copies
		quota, one := &api.Quota{NightlyBytes: 100}, []storedChunk{{Bytes: 100}}
		excused := func(host string, times int) (bytes uint64) {
			for range times {
				bytes += c.excuse(host, quota, one)
			}
			return bytes
		}
		if got := excused("a", 10); got != abandonedQuotas*quota.NightlyBytes {
			t.Errorf("%d bytes of ten copies are free", got)
		}
		if excused("b", 1) != 0 {
			t.Error("another host's chunk is free")
		}
		if time.Sleep(3 * copyWithin); excused("b", 1) != 0 {
			t.Error("a chunk that may have been collected is free")
		}
		if time.Sleep(api.Night); excused("a", 2) != 100 {
			t.Error("a copy is not free in the next night")
		}
	})
}
