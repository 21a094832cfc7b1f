package manifest

import (
	"context"
	"iter"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Names is a range of names in a directory, with both its ends.
type Names struct{ First, Last string }

// Remains yields the entries of dir in a range, in order. In the place of each part that src lacks, it yields what instead does for that part's range.
func Remains(ctx context.Context, src chunk.Source, dir *Entry, within Names, instead func(Names) iter.Seq2[*Entry, error]) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		var visit func(child, Names) bool
		visit = func(c child, within Names) bool {
			data, err := fetch(ctx, src, []chunk.Name{c.Name})
			if err == nil && data[0] == nil {
				for e, err := range instead(within) {
					if !yield(e, err) || err != nil {
						return false
					}
				}
				return true
			}
			var n *node
			if err == nil {
				n, err = c.load(data[0])
			}
			if err != nil {
				yield(nil, err)
				return false
			}
			for i := range n.entries {
				if e := &n.entries[i]; within.First <= e.Name && e.Name <= within.Last && !yield(e, nil) {
					return false
				}
			}
			for _, c := range n.children {
				if part := (Names{max(within.First, c.first), min(within.Last, c.last)}); part.First <= part.Last && !visit(c, part) {
					return false
				}
			}
			return true
		}
		visit(dir.top(), within)
	}
}
