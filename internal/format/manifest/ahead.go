package manifest

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Depth says how much a reader will read at a path.
type Depth uint8

// Each includes those before it.
const (
	DepthEntry   Depth = iota // the entry itself
	DepthFolders              // the entries of every directory below it
	DepthExtents              // and the extents of every file
)

// ReadAhead returns the nodes that a reader will ask for first when it looks up
// path and then walks what is there: about limit bytes at most. Run
// next to the store, it saves a distant reader a round trip per level.
func ReadAhead(ctx context.Context, src chunk.Source, root chunk.Name, path string, depth Depth, limit int) ([]chunk.Chunk, error) {
	r := &recorder{src: src, room: limit}
	e, err := Lookup(ctx, r, root, path)
	if err == nil && depth > DepthEntry {
		// Repeated subtrees are counted each time, which bounds the work too.
		err = Walk(ctx, r, path, e, func(_ *Path, e *Entry) Choice {
			if e.Type == Dir || depth >= DepthExtents {
				return Open
			}
			return Skip
		}, func(Event) error { return nil })
	}
	if _, missing := errors.AsType[*MissingError](err); missing || errors.Is(err, errStopped) || errors.Is(err, ErrNotFound) {
		err = nil // the reader will find out for itself
	}
	return r.nodes, err
}

type recorder struct {
	src   chunk.Source
	room  int
	nodes []chunk.Chunk
}

func (r *recorder) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	data, err := r.src.Get(ctx, names)
	for i, node := range data {
		r.room -= len(node) + len(names[i])
		if r.room < 0 {
			return nil, errStopped
		}
		if node != nil {
			r.nodes = append(r.nodes, chunk.Chunk{Name: names[i], Data: node})
		}
	}
	return data, err
}
