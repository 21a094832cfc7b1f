package treewalk

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// A batch has about usualRoots, and more only to keep a dataset together.
const usualRoots, mostRoots = 256, 4096

// Root is the little of a snapshot that is kept while a million of them are walked.
type Root struct {
	ID     record.ID
	Tree   chunk.Name
	Listed bool
	// dataset is the same for neighbours of one dataset.
	dataset int32
}

// SharesDataset reports whether two roots from one RootsOf are of the same dataset.
func (r Root) SharesDataset(other Root) bool { return r.dataset == other.dataset }

// RootsOf yields entries, which come dataset by dataset, with their roots.
func RootsOf(entries iter.Seq[catalog.Entry]) iter.Seq2[*catalog.Entry, Root] {
	return func(yield func(*catalog.Entry, Root) bool) {
		var last record.Snapshot
		var dataset int32
		for e := range entries {
			if e.Snapshot.Host != last.Host || e.Snapshot.Dataset != last.Dataset {
				last, dataset = e.Snapshot, dataset+1
			}
			if !yield(&e, Root{e.ID, e.Snapshot.Root, e.Listed(), dataset}) {
				return
			}
		}
	}
}

// Batches cuts roots into the work of one order each, for that many workers. A
// dataset's snapshots go to one node, which then reads what they share only once.
func Batches(roots []Root, workers int) iter.Seq[[]Root] {
	share := min(len(roots)/(Lanes*workers)+1, usualRoots)
	return func(yield func([]Root) bool) {
		first := 0
		for i, r := range roots {
			size := i + 1 - first
			if i == len(roots)-1 || size == mostRoots || size >= share && roots[i+1].dataset != r.dataset {
				if !yield(roots[first : i+1]) {
					return
				}
				first = i + 1
			}
		}
	}
}

// Trees returns the roots' trees.
func Trees(roots []Root) []chunk.Name {
	trees := make([]chunk.Name, len(roots))
	for i, r := range roots {
		trees[i] = r.Tree
	}
	return trees
}
