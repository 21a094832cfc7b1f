package tree_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buckets/tree/treetest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

var objects = flag.Int("objects", 100_000, "the size of the benchmarks' bucket")

func randomPuts(random *rand.Rand, at *site, n int) (writes []tree.Write) {
	for range n {
		writes = append(writes, treetest.Put(at.number(), keyAt(random.Uint64())))
	}
	return writes
}

// read returns some versions from a key on.
func read(tb testing.TB, n *treetest.Nodes, s tree.State, key string, limit int) (found []bucket.Version) {
	for item, err := range s.Versions(tb.Context(), n, key, "") {
		if err != nil {
			tb.Fatal(err)
		}
		if found = append(found, item.Version); len(found) == limit {
			break
		}
	}
	return found
}

func TestWorkFollowsTheChangeAndNotTheSize(t *testing.T) {
	const size, depth = 100_000, 5 // with the top node
	n, random := treetest.NewNodes(), rand.New(rand.NewPCG(1, 0))
	a, b, s := twoSites(n, bucket.Settings{})
	s = fill(n, a, s, size)
	costs := func(what string, most int, do func()) {
		t.Helper()
		read, written := n.Read.Load(), n.Written
		if do(); int(n.Read.Load()-read) > most || n.Written-written > most {
			t.Errorf("%s read %d nodes and wrote %d", what, n.Read.Load()-read, n.Written-written)
		}
	}

	var found []bucket.Version
	key := keyAt(math.MaxUint64 / size * 54_321)
	if costs("one lookup", depth, func() { found = read(t, n, s, key, 1) }); found[0].Key != key {
		t.Fatalf("found %q for %q", found[0].Key, key)
	}
	var ours, theirs tree.State
	costs("five puts", 5*depth, func() { ours = n.Apply(s, randomPuts(random, a, 5)...) })
	costs("a delete", 4*depth, func() { theirs = n.Apply(s, tree.Write{Number: b.number(), Remove: &found[0]}) })
	costs("their merge", 4*6*depth, func() {
		if merged, clash := n.Merge(ours, theirs); !clash || merged.Totals.Objects != size+4 || merged.Totals.Removed != 1 {
			t.Errorf("the merge has %+v, clash %t", merged.Totals, clash)
		}
	})
}

func TestAMergeTooLargeToHoldGivesTheSameTree(t *testing.T) {
	n, random := treetest.NewNodes(), rand.New(rand.NewPCG(1, 0))
	a, b, s := twoSites(n, bucket.Settings{})
	few, many := randomPuts(random, a, 1000), randomPuts(random, b, 60_000)
	ours, theirs := n.Apply(s, few...), n.Apply(s, many...)
	here, clash := n.Merge(ours, theirs)
	there, _ := n.Merge(theirs, ours)
	if want := n.Apply(ours, many...); clash || here.Root != want.Root || there.Root != want.Root || here.Totals != want.Totals {
		t.Errorf("the merges give %+v and %+v, and not %+v; clash %t", here, there, want, clash)
	}
}

// BenchmarkBucket measures one bucket. A seal's run-B/PUT is what a sorted run of its writes alone would take. See journal/bucket-trees.md.
func BenchmarkBucket(b *testing.B) {
	n, random := treetest.NewNodes(), rand.New(rand.NewPCG(1, 0))
	one, other, s := twoSites(n, bucket.Settings{})
	s = fill(n, one, s, *objects)
	for _, limit := range []int{1, 1000} {
		b.Run(fmt.Sprint("read/", limit), func(b *testing.B) {
			before := n.Read.Load()
			for b.Loop() {
				read(b, n, s, keyAt(random.Uint64()/2), limit)
			}
			b.ReportMetric(float64(n.Read.Load()-before)/float64(b.N), "nodes/op")
		})
	}
	for _, order := range []string{"random", "ascending"} {
		for _, puts := range []int{1, 100, 3000} {
			b.Run(fmt.Sprint("seal/", order, "/", puts), func(b *testing.B) {
				var treeBytes, runBytes int
				for b.Loop() {
					writes, edited, run := randomPuts(random, one, puts), treetest.NewNodes(), treetest.NewNodes()
					if order == "ascending" {
						for _, w := range writes {
							w.Add.Key = "z" + w.Add.Key
						}
					}
					edited.Done(tree.Apply(b.Context(), n, s, writes, edited.Emit))
					b.StopTimer()
					run.Apply(tree.State{}, writes...)
					treeBytes, runBytes = treeBytes+edited.Bytes, runBytes+run.Bytes
					b.StartTimer()
				}
				b.ReportMetric(float64(treeBytes)/float64(b.N*puts), "tree-B/PUT")
				b.ReportMetric(float64(runBytes)/float64(b.N*puts), "run-B/PUT")
			})
		}
	}
	for _, puts := range []int{100, 10_000, 100_000} {
		b.Run(fmt.Sprint("merge/", puts), func(b *testing.B) {
			ours, theirs := n.Apply(s, randomPuts(random, one, puts)...), n.Apply(s, randomPuts(random, other, puts)...)
			before := n.Read.Load()
			for b.Loop() {
				n.Merge(ours, theirs)
			}
			b.ReportMetric(float64(n.Read.Load()-before)/float64(b.N), "nodes/op")
		})
	}
}
