package manifest_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

func TestAligner(t *testing.T) {
	x := func(name byte, size uint64, cut uint32) manifest.Extent {
		return manifest.Extent{Name: chunk.Name{name}, Size: size, Cut: cut}
	}
	distinct := []manifest.Extent{x('a', 100, 1), x('b', 100, 2), x('c', 100, 3), x('d', 100, 4), x('e', 100, 5), x('f', 100, 6)}
	alike := []manifest.Extent{x('a', 100, 7), x('b', 100, 7), {Size: 1000}, x('c', 100, 7), x('d', 100, 7)}
	for name, c := range map[string]struct {
		old, now []manifest.Extent
		want     []string // "=" is held
	}{
		"grown chunk":   {distinct, []manifest.Extent{distinct[0], x('B', 130, 2), x('C', 100, 3)}, []string{"=", "b", "c"}},
		"lost cut":      {distinct, []manifest.Extent{x('A', 150, 9), x('C', 150, 3), distinct[3]}, []string{"ab", "bc", "="}},
		"long deletion": {distinct, []manifest.Extent{x('X', 100, 5), x('F', 100, 6)}, []string{"ae", "f"}},
		"insertion":     {distinct, []manifest.Extent{distinct[0], x('X', 100, 8), x('Y', 100, 9), x('B', 100, 2)}, []string{"=", "b", "bcd", "ab"}},
		"appended":      {distinct[:1], []manifest.Extent{x('A', 150, 9), x('X', 100, 8)}, []string{"a", ""}},
		"equal cuts":    {alike, []manifest.Extent{x('A', 100, 7), x('B', 100, 7), {Size: 1000}, x('C', 100, 7)}, []string{"a", "b", "", "c"}},
	} {
		a := manifest.NewAligner(c.old)
		var got []string
		for _, next := range c.now {
			like, held := a.Align(next)
			s := map[bool]string{true: "="}[held]
			for _, name := range like {
				s += string(name[0])
			}
			got = append(got, s)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAlignWithFollowsAFileLongerThanItsWindow(t *testing.T) {
	t.Parallel()
	store := chunk.Map{}
	const n = 200000
	a := manifest.AlignWith(background, store, lookupFile(t, store, run(0, n)...))
	r := rand.New(rand.NewPCG(1, 1))
	for i := 0; i < n; i += 1 + r.IntN(100)/99 { // now and then a chunk is deleted
		if like, _ := a.Align(extent(i, 1)); !slices.Contains(like, extent(i, 0).Name) {
			t.Fatalf("chunk %d is like %v", i, like)
		}
	}
}
