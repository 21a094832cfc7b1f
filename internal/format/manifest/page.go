package manifest

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Page returns up to limit entries of the directory dir whose names sort after
// the given one, which is empty at first. It reads only the nodes that hold them.
func Page(ctx context.Context, src chunk.Source, dir *Entry, after string, limit int) ([]Entry, error) {
	if dir.Type != Dir {
		return nil, ErrNotFound
	}
	var page []Entry
	var add func(c child) error
	add = func(c child) error {
		data, err := fetch(ctx, src, []chunk.Name{c.Name})
		if err != nil {
			return err
		}
		n, err := c.load(data[0])
		if err != nil {
			return err
		}
		for _, e := range n.entries {
			if e.Name > after && len(page) < limit {
				page = append(page, e)
			}
		}
		for _, below := range n.children {
			if below.last > after && len(page) < limit {
				if err := add(below); err != nil {
					return err
				}
			}
		}
		return nil
	}
	err := add(dir.top())
	return page, err
}
