package tree_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buckets/tree/treetest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// scribble makes a few random changes to a few keys, by a clock that is wrong.
func (at *site) scribble(n *treetest.Nodes, random *rand.Rand, s tree.State) tree.State {
	for range random.IntN(6) {
		key, v := fmt.Sprint("k", random.IntN(6)), bucket.Version{Key: "none"}
		if all := n.Versions(s); len(all) > 0 {
			v = all[random.IntN(len(all))]
		}
		changes := []bucket.Change{
			bucket.Put{Key: key}, bucket.Put{Key: key}, bucket.Put{Key: key}, bucket.Delete{Key: key}, bucket.Delete{Key: v.Key, VersionID: v.PublicID()},
			bucket.SetLegalHold{Key: v.Key, VersionID: v.PublicID(), On: !v.Lock.LegalHold},
			bucket.SetVersioning{Versioning: []bucket.Versioning{bucket.Enabled, bucket.Suspended}[random.IntN(2)]},
		}
		number := at.number()
		stamp := bucket.Stamp{Time: epoch.Add(time.Duration(random.IntN(100)) * time.Second), Write: fmt.Sprintf("%x%x", uint64(number.Log), number.Seq)}
		if w, err := n.Decide(s, number, stamp, changes[random.IntN(len(changes))]); err == nil {
			s = n.Apply(s, w)
		}
	}
	return s
}

func TestAMergeThatCatchesUpEndsAsOneThatBeganLater(t *testing.T) {
	for seed := range uint64(1500) {
		n, random := treetest.NewNodes(), rand.New(rand.NewPCG(seed, 0))
		a, b, s := twoSites(n, []bucket.Settings{{}, {Versioning: bucket.Enabled, Locking: true}}[seed%2])
		s = a.scribble(n, random, s)
		ours, theirs := a.scribble(n, random, s), b.scribble(n, random, s)
		merged, clashed := n.Merge(ours, theirs)
		clashed = clashed || theirs.Covers(ours) // That is a switch, which nobody catches up with.
		for range 2 {
			base := ours
			ours = a.scribble(n, random, base)
			next, clash, err := tree.MergeSince(t.Context(), n, base, merged, ours)
			merged, clashed = n.Done(next, err), clashed || clash
			want, mustClash := n.Merge(ours, theirs)
			want.Writes.Recent = merged.Writes.Recent // Its order tells how it was merged.
			if !reflect.DeepEqual(merged, want) || mustClash && !clashed {
				t.Fatalf("seed %d: it ends in %+v, clash %t, and not in %+v, clash %t", seed, merged, clashed, want, mustClash)
			}
		}
	}
}

func TestCatchingUpReadsOnlyTheLatestChanges(t *testing.T) {
	n, random := treetest.NewNodes(), rand.New(rand.NewPCG(1, 0))
	a, b, s := twoSites(n, bucket.Settings{})
	base := n.Apply(s, randomPuts(random, a, 10_000)...)
	merged, _ := n.Merge(base, n.Apply(s, randomPuts(random, b, 10_000)...))
	ours := n.Apply(base, randomPuts(random, a, 3)...)
	before := n.Read.Load()
	merged, clash, err := tree.MergeSince(t.Context(), n, base, merged, ours)
	if read := n.Read.Load() - before; err != nil || clash || merged.Totals.Objects != 20_003 || read > 100 {
		t.Errorf("it read %d nodes, and gave %+v, clash %t: %v", read, merged.Totals, clash, err)
	}
}
