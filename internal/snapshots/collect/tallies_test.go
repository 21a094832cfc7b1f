package collect

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/site/packtable"
)

func TestEachPackHasATallyOfItsOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var numbers []packtable.Number
	for n := packtable.Number(5000); n > 0; n-- {
		if random.IntN(4) < int(n/300%5) { // Some stretches are empty, and some full.
			numbers = append(numbers, n)
		}
	}
	all := talliesFor(slices.Values(numbers))
	for n := range packtable.Number(5200) {
		var want *tally
		if i := slices.Index(numbers, n); i >= 0 {
			want = &all.packs[i]
		}
		if all.of(n) != want {
			t.Fatalf("pack %d has the wrong tally", n)
		}
	}
}

func TestATallyOutlastsItsEncoding(t *testing.T) {
	want := tally{Alone: split{1, 2, 3}, Shared: split{4, 5, 6}, Plain: 7, Chunks: 8, Highest: kept, Unmarked: true}
	if encoded := want.appendTo(nil); len(encoded) != tallySize || decodeTally(encoded) != want {
		t.Errorf("%d bytes came back as %+v", len(encoded), decodeTally(encoded))
	}
}
