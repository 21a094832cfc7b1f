package shard

import (
	"math"
	"testing"

	"github.com/meshvault/meshvault/internal/format/pack"
)

// Two excerpts of a shard that lie as far apart on flash as in the shard are one source to pieces. Renewing the whole
// span of such a piece would cache another shard's bytes, which lay between the two, as this shard's.
func TestRenewingTwoExcerptsDoesNotCacheWhatLiesBetweenThem(t *testing.T) {
	n := startTiered(t)
	old, other := n.put(8*denseStride), n.put(8*denseStride)
	n.flood()
	const size = 4 * PageSize
	a, between, b := pack.Range{Offset: 100_000, Length: size}, pack.Range{Offset: 100_000 + size, Length: size}, pack.Range{Offset: 100_000 + 2*size, Length: size}
	for _, read := range []struct {
		name Name
		part pack.Range
	}{{old, a}, {other, a}, {old, b}} {
		expect(t, "the first reading is right", n.readsExactly(read.name, read.part), true)
		n.forgetWindows()
	}
	n.flash.renewBefore.Store(math.MaxInt64) // Later nights have filled half of the small content's share.
	expect(t, "both are right", n.readsExactly(old, a, b), true)
	n.flash.cacheWaiting(nil)
	expect(t, "the bytes between them are right", n.readsExactly(old, between), true)
}
