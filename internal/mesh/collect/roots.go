package collect

import (
	"context"
	"iter"

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/record"
	"meshvault/internal/mesh/catalog"
)

// An order has about usualRoots, and more only to keep a dataset together.
const usualRoots, mostRoots = 256, 4096

// root is the little of a snapshot that is kept while a million of them are walked.
type root struct {
	id   record.ID
	tree chunk.Name
	// dataset is the same for neighbours of one dataset.
	dataset int32
	listed  bool
}

// rootsOf yields entries, which come dataset by dataset, with their roots.
func rootsOf(entries iter.Seq[catalog.Entry]) iter.Seq2[*catalog.Entry, root] {
	return func(yield func(*catalog.Entry, root) bool) {
		var last record.Snapshot
		var dataset int32
		for e := range entries {
			if e.Snapshot.Host != last.Host || e.Snapshot.Dataset != last.Dataset {
				last, dataset = e.Snapshot, dataset+1
			}
			if !yield(&e, root{e.ID, e.Snapshot.Root, dataset, e.Listed}) {
				return
			}
		}
	}
}

// walk has the crew walk the trees, in a new pass. A dataset's snapshots go to
// one node, which then reads what they share only once.
func (k *crew) walk(ctx context.Context, roots []root) (*walkResult, error) {
	k.pass++
	share := min(len(roots)/(lanes*len(k.Workers))+1, usualRoots)
	orders := func(yield func(walkOrder) bool) {
		var trees []chunk.Name
		for i, r := range roots {
			trees = append(trees, r.tree)
			if i == len(roots)-1 || len(trees) == mostRoots || len(trees) >= share && roots[i+1].dataset != r.dataset {
				if !yield(walkOrder{trees, k.pass}) {
					return
				}
				trees = nil
			}
		}
	}
	total := &walkResult{Broken: map[chunk.Name]casualties{}}
	return total, spread(ctx, k, doWalk, orders, func(_ walkOrder, r *walkResult) {
		total.Fresh, total.Read = total.Fresh+r.Fresh, total.Read+r.Read
		total.Absent = total.Absent || r.Absent
		for tree, files := range r.Broken {
			if len(total.Broken) >= mostNamed {
				files = casualties{More: true}
			}
			total.Broken[tree] = files
		}
	})
}

// lacks reports whether the walk found the root broken.
func (r *walkResult) lacks(root root) bool {
	_, broken := r.Broken[root.tree]
	return broken
}
