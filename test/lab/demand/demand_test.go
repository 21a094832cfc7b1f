package demand

import (
	"math"
	"testing"

	"github.com/meshvault/meshvault/test/lab/links"
)

func TestBound(t *testing.T) {
	for _, c := range []struct {
		name  string
		bytes map[Sites]int64
		bound float64
		onWAN int64
	}{
		{"the links into the farthest site", map[Sites]int64{0b0001: 1e9}, 10, 3e9},
		{"the links out of it", map[Sites]int64{0b1000: 1e9}, 10, 3e9},
		{"content that both ends have", map[Sites]int64{0b1001: 1e9}, 8.0 / 1.4, 2e9},
		{"content that every site has", map[Sites]int64{0b1111: 1e9}, 0, 0},
	} {
		d := Demand{Bytes: c.bytes}
		if bound, onWAN := d.Bound(links.Standard(4)), d.OnWAN(4); math.Abs(bound-c.bound) > 1e-9 || onWAN != c.onWAN {
			t.Errorf("%s: %g s and %d bytes, not %g and %d", c.name, bound, onWAN, c.bound, c.onWAN)
		}
	}
	if left := (Demand{Bytes: map[Sites]int64{0b0001: 5, 0b1000: 1}}).Across(0b1000, 4).OnWAN(4); left != 5+3 {
		t.Errorf("%d bytes are left after a cut, not 8", left)
	}
}
