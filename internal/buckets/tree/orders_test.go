package tree_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buckets/tree/treetest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// Three sites write, have elections, and merge earlier states of each other. Half of the buckets have more logs than a record names.
func TestAnyOrderOfMergesGivesOneStateOfTheClientsWrites(t *testing.T) {
	for seed := range uint64(200) {
		n, random := treetest.NewNodes(), rand.New(rand.NewPCG(seed, 1))
		_, _, start := twoSites(n, []bucket.Settings{{}, {Versioning: bucket.Enabled, Locking: true}}[seed%2])
		written := start.Writes.Vector()
		write := func(s tree.State, at *site) tree.State {
			s = at.scribble(n, random, s)
			written.Merge(record.Vector{at.last.Log: s.Writes.Vector()[at.last.Log]})
			return s
		}
		elect := func() *site { return &site{record.Dot{Log: record.Log(random.Uint64() | 1<<63)}} }
		for range seed / 2 % 2 * 24 {
			start = write(start, elect())
		}
		sites, heads, past := []*site{elect(), elect(), elect()}, []tree.State{start, start, start}, []tree.State{start}
		for range 12 {
			switch i := random.IntN(3); random.IntN(4) {
			case 0:
				sites[i] = elect()
			case 1:
				heads[i], _ = n.Merge(heads[i], past[random.IntN(len(past))])
			default:
				heads[i] = write(heads[i], sites[i])
				past = append(past, heads[i])
			}
		}
		var first tree.State
		for order := range 4 {
			all := slices.Concat(heads, past[:random.IntN(len(past))])
			for len(all) > 1 {
				random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
				all[1], _ = n.Merge(all[0], all[1])
				all = all[1:]
			}
			merged := all[0]
			if merged.Writes.Recent = nil; order == 0 { // Its order tells how it was merged.
				first = merged
			} else if !reflect.DeepEqual(merged, first) {
				t.Fatalf("seed %d: one order gives %+v, and another %+v", seed, first, merged)
			}
		}
		if has, err := first.Vector(t.Context(), n); err != nil || !has.Covers(written) || !written.Covers(has) {
			t.Fatalf("seed %d: clients wrote %v, and the merges have %v: %v", seed, written, has, err)
		}
		for _, v := range n.Versions(first) {
			var number record.Dot // scribble ends an ID with that of its write.
			if _, err := fmt.Sscanf(v.ID[16:], "%16x%x", &number.Log, &number.Seq); err != nil || !written.Has(number) {
				t.Fatalf("seed %d: no client made %+v", seed, v)
			}
		}
	}
}
