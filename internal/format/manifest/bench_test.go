package manifest_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// BenchmarkDiffOfAMailFolder has every leaf of a large folder change a little.
func BenchmarkDiffOfAMailFolder(b *testing.B) {
	random, was, now := rand.New(rand.NewPCG(1, 2)), mt.Tree{}, mt.Tree{}
	for i := range 84_000 {
		name, mail := fmt.Sprintf("/%016x.mx%d:2,", random.Uint64(), i%4), mt.File(fmt.Sprint("message ", i))
		if i%1000 == 0 {
			mail = mt.File(extent(i, 0), extent(i+1, 0))
		}
		switch i % 100 {
		case 0, 1, 2, 3, 4:
			now[name] = mail
		case 5, 6:
			was[name], now[name+"S"] = mail, mail
		case 7:
			was[name] = mail
		default:
			was[name], now[name] = mail, mail
		}
	}
	store := chunk.Map{}
	base, target := was.Build(store), now.Build(store)
	b.ReportAllocs()
	for b.Loop() {
		if err := manifest.Diff(background, store, base, target, func(manifest.Item) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}
