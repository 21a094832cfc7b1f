package front_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// varied returns JPEGs under random names. Each number has a size of its own, in whole units, to which a version adds so much.
func varied(dir string, unit, version, growth, from, to int) tree {
	files := tree{}
	for i := from; i < to; i++ {
		size := (3000+rand.New(rand.NewPCG(uint64(i), 0)).IntN(20_000))/unit*unit + growth
		files[fmt.Sprintf("%s/%x.jpg", dir, noise(8, i, version, 0))] = manifesttest.File("\xff\xd8\xff" + noise(size, i, version))
	}
	return files
}

func TestSizesTellAnAttackFromARotation(t *testing.T) {
	attack := func(done int) tree {
		return join(varied("/d/a", 1, 0, 0, done, 50), varied("/d/a", 1, 1, 276, 0, done))
	}
	uploads := func(unit int) func(int) tree {
		return func(n int) tree { return varied("/d/b", unit, 0, 0, 100+8*n, 170+8*n) }
	}
	dumps := func(days int) func(int) tree {
		return func(n int) tree {
			all := attack(0)
			for day := n; day < n+days; day++ {
				all = join(all, varied(fmt.Sprint("/d/dump-", day), 1, day, day%3, 100, 105))
			}
			return all
		}
	}
	expectNights(t, map[string]nightsCase{
		"from-the-second-night": {"." + strings.Repeat("+", 12), func(n int) tree { return attack(min(50, 5*n)) }},
		"beside-uploads":        {"...++++", func(n int) tree { return join(uploads(1)(n), attack(6*max(0, n-2))) }},
		"uploads":               {"..........", uploads(1)},
		"whole-blocks":          {"..........", uploads(2048)},
		"dumps-of-steady-sizes": {".+.....", dumps(1)},
		"three-days-of-them":    {".+.....", dumps(3)},
		"dumps-that-grow-evenly": {".+.....", func(n int) tree {
			return join(attack(0), varied("/d/dumps", 1, n, 64*n, 100, 120))
		}},
	})
}

func TestAnEditedPhotoLeavesNoNewerOnesUnguarded(t *testing.T) {
	// One photo is edited on the third night. The newer files come on the fourth, and change from the sixth on.
	amid := func(newer func(done int) tree) func(int) tree {
		return func(n int) tree {
			all := join(jpegs("/d/%d.jpg", 0, 0, 600), jpegs("/d/%d.jpg", 1, 0, min(1, n/2)))
			return join(all, map[bool]tree{true: newer(10 * max(0, n-4))}[n >= 3])
		}
	}
	photos := func(from, to int) tree { return varied("/d/a", 1, 0, 0, from, to) }
	expectSpares(t, nil, map[string]nightsCase{
		"encrypted":               {",,,,,e,e,e", amid(func(done int) tree { return join(photos(done, 30), varied("/d/a", 1, 1, 16, 0, done)) })},
		"rotated":                 {",,,,,,,", amid(func(done int) tree { return photos(done, 30+done) })},
		"moved":                   {",,,,,,,", amid(func(done int) tree { return join(photos(done, 30), varied("/d/b", 1, 0, 0, 0, done)) })},
		"deleted":                 {",,,,,,,", amid(func(done int) tree { return photos(done, 30) })},
		"dumps-every-other-night": {",,,,,e,e,e,e,e", amid(func(done int) tree { return varied("/d/a", 1, (done+10)/20, 0, 0, 30) })},
	})
}
