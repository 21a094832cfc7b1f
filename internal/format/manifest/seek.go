package manifest

import (
	"context"
	"iter"
	"sort"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// mostSought is the most nodes of one level that Seek asks for at once.
const mostSought = 16

// Seek yields the entries of the directory dir in order, from the first whose name is not before from. An error ends the sequence.
// It reads one node of each level to find that entry, and then ever more nodes at once, so a short read is cheap and a long one waits little.
func Seek(ctx context.Context, src chunk.Source, dir *Entry, from string) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		if dir.Type != Dir {
			yield(nil, ErrNotFound)
			return
		}
		if _, err := seek(ctx, src, []child{dir.top()}, from, yield); err != nil {
			yield(nil, err)
		}
	}
}

func seek(ctx context.Context, src chunk.Source, run []child, from string, yield func(*Entry, error) bool) (more bool, _ error) {
	for width := 1; len(run) > 0; width = min(2*width, mostSought) {
		batch := run[:min(width, len(run))]
		run = run[len(batch):]
		names := make([]chunk.Name, len(batch))
		for i, c := range batch {
			names[i] = c.Name
		}
		data, err := fetch(ctx, src, names)
		if err != nil {
			return false, err
		}
		for i, c := range batch {
			n, err := c.load(data[i])
			if err != nil {
				return false, err
			}
			for j := range n.entries {
				if e := &n.entries[j]; e.Name >= from && !yield(e, nil) {
					return false, nil
				}
			}
			first := sort.Search(len(n.children), func(j int) bool { return n.children[j].last >= from })
			if more, err := seek(ctx, src, n.children[first:], from, yield); !more {
				return false, err
			}
		}
	}
	return true, nil
}
