package front

import (
	"context"
	"errors"
	"hash/maphash"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// maxHeirs is how many files can be taken for renamed and edited. Any more count as lost.
const maxHeirs = 1 << 20

// namesake returns the file that has the same name in the other tree, or nil.
func namesake(file *manifest.Versions) *manifest.Entry {
	if len(file.Old) > 0 && file.Old[0].Name == file.Name {
		return file.Old[0]
	}
	return nil
}

// isGuess reports whether Diff has matched a file with one at another path.
func isGuess(file *manifest.Versions) bool {
	for at := file; at != nil; at = at.Folder {
		if namesake(at) == nil {
			return len(file.Old) > 0
		}
	}
	return false
}

// heirs checks the guesses of Diff, which matches any number of vanished files with one neighbour that resembles them.
// A file lives on at another path only if Diff, run the other way, derives that one from it.
type heirs struct {
	front        *front
	base, target chunk.Name
	// pairs is filled when first needed.
	pairs map[uint64]bool
}

var pairSeed = maphash.MakeSeed()

func pairOf(inBase, inTarget *manifest.Entry) uint64 {
	type file struct {
		name       string
		tree, last chunk.Name
	}
	var pair [2]file
	for i, e := range []*manifest.Entry{inBase, inTarget} {
		if pair[i] = (file{name: e.Name, tree: e.Tree}); len(e.Extents) > 0 {
			pair[i].last = e.Extents[len(e.Extents)-1].Name
		}
	}
	return maphash.Comparable(pairSeed, pair)
}

// mistaken reports whether a file of target is matched with a mere neighbour in base.
func (h *heirs) mistaken(ctx context.Context, file *manifest.Versions) (bool, error) {
	if !isGuess(file) {
		return false, nil
	}
	if h.pairs == nil {
		h.pairs = map[uint64]bool{}
		err := h.front.diffChunks(ctx, h.target, h.base, func(item manifest.Item) error {
			if isGuess(item.File) {
				h.pairs[pairOf(item.File.Entry, item.File.Old[0])] = true
			}
			if len(h.pairs) >= maxHeirs {
				return errEnough
			}
			return nil
		})
		if err != nil && !errors.Is(err, errEnough) {
			return false, err
		}
	}
	return !h.pairs[pairOf(file.Old[0], file.Entry)], nil
}

// follower finds the chunks of another file that lie where some of one file do.
type follower struct {
	aligner *manifest.Aligner
	offset  uint64
}

// like must be given the chunks in order.
func (f *follower) like(item manifest.Item) []chunk.Name {
	if item.Offset > f.offset {
		f.aligner.Align(manifest.Extent{Size: item.Offset - f.offset})
	}
	f.offset = item.Offset + item.Size
	like, held := f.aligner.Align(manifest.Extent{Name: item.Name, Size: item.Size})
	if held {
		return []chunk.Name{item.Name}
	}
	return like
}

// diffHeirs is diffChunks without the mistaken matches. A file that had one begins where it first differs from its neighbour.
// It has no old version, but its chunks are Like those of its counterpart if it is one of a renamed series.
func (f *front) diffHeirs(ctx context.Context, base, target chunk.Name, visit func(manifest.Item) error) error {
	h := heirs{front: f, base: base, target: target}
	series := renamedSeries{nodes: f.Store.Nodes(), pairs: map[[2]chunk.Name]map[string]*manifest.Entry{}}
	var last *manifest.Versions
	var along follower
	return f.diffChunks(ctx, base, target, func(item manifest.Item) error {
		file := item.File
		mistaken, err := h.mistaken(ctx, file)
		if err != nil {
			return err
		}
		if mistaken {
			if file != last {
				other, err := series.counterpart(ctx, file)
				if err != nil {
					return err
				}
				along = follower{aligner: manifest.AlignWith(ctx, series.nodes, other)}
			}
			item.File, item.Like, item.Edited = &manifest.Versions{Entry: file.Entry, Folder: file.Folder}, along.like(item), false
			if file != last {
				item.Offset = 0
			}
		}
		last = file
		return visit(item)
	})
}
