package seals_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestAPointThatWasMadeApartIsTheLastChoiceForEmptying(t *testing.T) {
	sites := []string{"a", "b"}
	sealOf := func(origin string, writes ...record.Dot) *seals.Seal {
		return &seals.Seal{Origin: origin, Sites: sites, State: tree.State{Writes: tree.Writes{Heads: writes, Recent: writes}, Totals: tree.Totals{Removed: 1}}}
	}
	b := seals.Bucket{Site: "a", Members: sites, Head: sealOf("a", record.Dot{Log: 1, Seq: 9})}
	own, apart := sealOf("a", record.Dot{Log: 1, Seq: 8}), sealOf("b", record.Dot{Log: 2, Seq: 5})
	later := sealOf("b", record.Dot{Log: 1, Seq: 9}, record.Dot{Log: 2, Seq: 5})
	for name, c := range map[string]struct {
		points []*seals.Seal
		want   *seals.Seal
	}{
		"beside the site's own": {[]*seals.Seal{apart, own}, own},
		"beside a later one":    {[]*seals.Seal{later, apart, own}, later},
		"alone":                 {[]*seals.Seal{apart}, apart},
	} {
		if got := b.Saved(slices.Values(c.points)); got != c.want {
			t.Errorf("%s: it chose %+v", name, got)
		}
	}
}
