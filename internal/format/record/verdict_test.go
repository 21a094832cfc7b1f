package record

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestVerdictsMergeInAnyOrderAndLoseNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	draw := func() Verdict {
		some := func() byte { return byte(random.IntN(4)) }
		v := Verdict{Judged: true, Flaws: Flaws(some()), Follows: int64(some()), Backups: uint32(some()), Renewed: [2][]byte{{some()}, {some()}}}
		for range some() {
			v.Compared, v.Keeps = append(v.Compared, ID{some()}), append(v.Keeps, Kept{ID{some()}, Flaws(some()), some() == 0, some(), some() == 1})
		}
		return v
	}
	for range 1000 {
		a, b, c := draw(), draw(), draw()
		all := a.Merge(b).Merge(c)
		if other := (Verdict{}).Merge(c.Merge(a)).Merge(b.Merge(a)); !reflect.DeepEqual(all, other) {
			t.Fatalf("one order gives %+v, and another %+v", all, other)
		}
		x, y, z := a.Reopened(), b.Reopened(), c.Reopened(ID{9})
		y.Judged, z.Judged, z.Round, z.Basis = random.IntN(2) == 0, true, random.Uint32N(3), []uint64{2, 1}
		if one, other := x.Merge(y).Merge(z), z.Merge(x).Merge(y.Merge(z)); !reflect.DeepEqual(one, other) {
			t.Fatalf("with rounds, one order gives %+v, and another %+v", one, other)
		}
		lost := func(k Kept) bool {
			return !slices.ContainsFunc(all.Keeps, func(kept Kept) bool {
				return kept.ID == k.ID && k.Flaws&^kept.Flaws == 0 && kept.Excused >= k.Excused
			})
		}
		if b.Flaws&^all.Flaws != 0 || slices.ContainsFunc(b.Keeps, lost) {
			t.Fatalf("%+v has lost part of %+v", all, b)
		}
	}
}
