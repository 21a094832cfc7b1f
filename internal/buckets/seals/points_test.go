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

func TestEmptyingReadsOnlyRecentPoints(t *testing.T) {
	const all = 10_000
	sites, writes := []string{"a", "b"}, []record.Dot{{Log: 1, Seq: 1}}
	state := tree.State{Writes: tree.Writes{Heads: writes, Recent: writes}, Totals: tree.Totals{Removed: 1}}
	b := seals.Bucket{Site: "a", Members: sites, Head: &seals.Seal{Origin: "a", Sites: sites, State: state}}
	usable := &seals.Seal{Sites: sites, State: state}
	for name, useless := range map[string]*seals.Seal{
		"a member lacks them": {Sites: sites[:1], State: state},
		"they have expired":   {Sites: sites, State: state, Expired: true},
	} {
		for before, want := range map[int]*seals.Seal{10: usable, all: nil} {
			read, points := 0, append(slices.Repeat([]*seals.Seal{useless}, before), usable)
			got := b.Saved(func(yield func(*seals.Seal) bool) {
				for read < len(points) && yield(points[read]) {
					read++
				}
			})
			if got != want || read > all/100 {
				t.Errorf("%s, %d of them: it read %d points, and chose %+v", name, before, read, got)
			}
		}
	}
}
