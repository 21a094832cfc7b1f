package buckets_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestWritesGoOnDuringALongMerge(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.must(s.Lead().Buckets.Replace(t.Context(), id, func(ctx context.Context, _ record.ID, base tree.State, nodes tree.Nodes) (buckets.Next, error) {
			s.put("mine", nil)
			next, err := withForeignWrite(ctx, base, nodes, "theirs")
			next.CatchUp = func(sealed record.ID, merged tree.State) buckets.Chooser {
				if _, err := s.get(s.Follower(), "theirs"); !errors.Is(err, s3err.NoSuchKey) {
					t.Errorf("before it has caught up, the merge's object gives %v", err)
				}
				return func(ctx context.Context, _ record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
					again, _, err := tree.MergeSince(ctx, nodes, base, merged, state)
					return buckets.Next{State: &again, With: []record.ID{sealed}, Like: sealed}, err
				}
			}
			return next, err
		}))
		s.has("mine", nil)
		s.has("theirs", nil)
	})
}

func TestWritesDuringAClashAreInARestorePoint(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, all := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(_ *meshtest.Site, n *meshtest.Node) { n.Buckets.HoldBriefly() }})
		a, b := site{Site: all[0], t: t}, site{Site: all[1], t: t}
		a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		a.put("pruned", []byte("data"))
		b.await("pruned", "data")
		m.Cut(m.Sites[0], m.Sites[1])
		b.apply(bucket.Delete{Key: "pruned"})
		b.awaitSeal()
		pruned, stop := b.head().State, a.keepWriting(8)
		m.Heal()
		var before int64
		for h, began := a.head(), time.Now(); !h.State.Covers(pruned) && time.Since(began) < time.Minute; h = a.head() {
			before, _ = h.Totals()
			time.Sleep(time.Millisecond)
		}
		want := stop()
		for _, s := range []site{a, b} {
			s.Eventually("the merged bucket", func() bool {
				h := s.head()
				return h.IsSealed() && h.State.Totals.Objects == want && h.State.Root == a.head().State.Root
			})
		}
		var kept []int64
		a.Lead().Group.Look(func(r kv.Reader) {
			for _, point := range a.Catalog.Buckets.ClashPoints(r, id.Owner, id.Name) {
				e, _ := a.Catalog.Snapshots.Lookup(r, point)
				if state, err := tree.StateOf(&e.Snapshot); err == nil && !state.Covers(pruned) {
					kept = append(kept, state.Totals.Objects)
				}
			}
		})
		if !slices.ContainsFunc(kept, func(objects int64) bool { return objects >= before }) {
			t.Errorf("the site had %d objects before the merge, and its restore points have %v", before, kept)
		}
	})
}

// busy has each large piece of a site's work wait for seconds, until the test ends.
func (s site) busy() {
	for range 2 * runtime.GOMAXPROCS(0) {
		go func() {
			for scheduler := s.Lead().Buckets.Chunks.CPU; s.t.Context().Err() == nil; {
				scheduler.Compute(cpu.Local, cpu.MuchWork, func() { wait.Sleep(s.t.Context(), 2*time.Second) })
			}
		}()
	}
}

// The other site expires each of its seals once this one lists the next.
func TestALongClashEndsWhileTheOtherSiteWrites(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startTwo(t)
		a.put("pruned", []byte("data"))
		b.await("pruned", "data")
		m.Cut(m.Sites[0], m.Sites[1])
		a.all = []*meshtest.Site{b.Site}
		a.sendNoData() // So only a can merge.
		a.put("index", noise(1, 10_000))
		b.apply(bucket.Delete{Key: "pruned"})
		var puts []bucket.Change
		for n := range 2 * cpu.MuchWork / 2000 {
			puts = append(puts, bucket.Put{Key: fmt.Sprint(n), Object: bucket.Object{Headers: map[string]string{"x": strings.Repeat("x", 2000)}}})
		}
		for _, s := range []site{a, b} { // So the merge has many nodes to write.
			_, err := s.Lead().Buckets.Apply(t.Context(), id, puts...)
			s.must(err)
			s.awaitSeal()
			time.Sleep(time.Second)
		}
		apart := b.head().State
		a.busy()
		m.Heal()
		for began := time.Now(); !a.head().State.Covers(apart); time.Sleep(time.Second / 2) {
			if time.Since(began) > time.Minute {
				t.Fatal("the site has not merged")
			}
			b.put("z"+time.Since(began).String(), nil)
		}
	})
}
