package treewalk

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/store"
)

type nameSet = map[chunk.Name]bool

// testWalker walks what source holds, and notes each name that it is shown.
func testWalker(source chunk.Map, memoLimit int) (*Walker, *manifesttest.Counter, nameSet) {
	reads, shown := &manifesttest.Counter{Source: source}, nameSet{}
	return &Walker{
		Source: reads, Memo: &Memo{limit: memoLimit}, Pass: 1,
		Visit: func(_ context.Context, refs []manifest.Ref) (nameSet, error) {
			missing := nameSet{}
			for _, ref := range refs {
				shown[ref.Name], missing[ref.Name] = true, source[ref.Name] == nil
			}
			return missing, nil
		},
	}, reads, shown
}

// anyLayout places nodes by their names.
type anyLayout struct{}

func (anyLayout) Holds(name chunk.Name) bool { return name[1]%4 == 0 }

func (anyLayout) Blocks(_ context.Context, names []chunk.Name) (blocks []store.BlockPlace, _ error) {
	for _, name := range names {
		blocks = append(blocks, store.BlockPlace{Pack: uint64(name[0] % 8)})
	}
	return blocks, nil
}

func TestTheWalkFindsExactlyTheBrokenTrees(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Few names and few contents, so that the trees share a great deal.
		file := rapid.Map(rapid.SliceOfN(rapid.StringMatching(`[a-f]`), 1, 12), func(parts []string) manifesttest.Item {
			var anyParts []any
			for _, p := range parts {
				anyParts = append(anyParts, p)
			}
			return manifesttest.File(anyParts...)
		})
		all, chunksIn := chunk.Map{}, map[chunk.Name]chunk.Map{}
		for _, tree := range rapid.SliceOfN(rapid.MapOfN(rapid.StringMatching(`(/[ab]){0,3}/[xy]`), file, 1, 5), 1, 6).Draw(t, "trees") {
			own := chunk.Map{}
			chunksIn[manifesttest.Tree(tree).Build(own)] = own
			maps.Copy(all, own)
		}
		source, names := maps.Clone(all), slices.SortedFunc(maps.Keys(all), chunk.Name.Compare)
		for _, lost := range rapid.SliceOfN(rapid.SampledFrom(names), 0, 2).Draw(t, "lost") {
			delete(source, lost)
		}
		roots := slices.SortedFunc(maps.Keys(chunksIn), chunk.Name.Compare)
		w, _, shown := testWalker(source, rapid.SampledFrom([]int{1, 3, 1000}).Draw(t, "memo"))
		if rapid.Bool().Draw(t, "in disk order first") {
			whole, err := w.InDiskOrder(context.Background(), anyLayout{}, roots)
			if err != nil || whole != (len(source) == len(all)) || whole && len(shown) != len(all) {
				t.Fatalf("it returned %v and %v, and showed %d of %d names", whole, err, len(shown), len(all))
			}
		}
		broken, err := w.Broken(context.Background(), roots)
		if err != nil {
			t.Fatal(err)
		}
		for root, own := range chunksIn {
			if want := slices.ContainsFunc(names, func(n chunk.Name) bool { return own[n] != nil && source[n] == nil }); broken[root] != want {
				t.Fatalf("broken is %v for a tree, and should be %v", broken[root], want)
			}
		}

		// What arrives below a node that an earlier pass entered must not be skipped.
		maps.Copy(source, all)
		w.Pass++
		if broken, err := w.Broken(context.Background(), roots); err != nil || len(broken) > 0 || len(shown) != len(all) {
			t.Fatalf("the next pass returned %v, %v, and %d of %d chunks have been shown", broken, err, len(shown), len(all))
		}
	})
}

// nights returns the roots of a tree in which one file changes each night.
func nights(source chunk.Map, files, count int) (roots []chunk.Name) {
	tree := manifesttest.Tree{}
	path := func(i int) string { return fmt.Sprintf("/%d/%d", i%20, i) }
	for i := range files {
		tree[path(i)] = manifesttest.File(path(i))
	}
	for night := range count {
		tree[path(night%files)] = manifesttest.File(fmt.Sprint("night ", night))
		roots = append(roots, tree.Build(source))
	}
	return roots
}

func TestTheWalkReadsEachNodeOnce(t *testing.T) {
	source := chunk.Map{}
	roots := nights(source, 200, 150)
	w, reads, shown := testWalker(source, memoNames)
	_, err := w.Broken(t.Context(), roots)
	meshtest.Must(t, err)
	distinct := slices.Compact(slices.SortedFunc(slices.Values(reads.Names), chunk.Name.Compare))
	if len(reads.Names) != len(distinct) || len(shown) != len(source) {
		t.Errorf("read %d nodes, %d of them distinct, and was shown %d of %d chunks", len(reads.Names), len(distinct), len(shown), len(source))
	}
}

// BenchmarkWalk compares the walk with one that takes each snapshot by itself.
func BenchmarkWalk(b *testing.B) {
	for _, count := range []int{30, 300} {
		source := chunk.Map{}
		roots := nights(source, 10_000, count)
		for _, shared := range []bool{true, false} {
			b.Run(fmt.Sprintf("snapshots=%d/shared=%v", count, shared), func(b *testing.B) {
				for b.Loop() {
					w, reads, _ := testWalker(source, memoNames)
					for _, root := range roots {
						if !shared {
							w.Memo = NewMemo()
						}
						_, err := w.Broken(b.Context(), []chunk.Name{root})
						meshtest.Must(b, err)
					}
					b.ReportMetric(float64(len(reads.Names)), "nodes")
				}
			})
		}
	}
}
