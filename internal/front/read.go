package front

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/trust"
)

// leastReadAhead is the least of a file that a host asks for when it reads in sequence.
const leastReadAhead = 1 << 20

// read hands out chunks. All but administrators get only those of the snapshot
// that they name, which the audit log records, and to them any other looks absent.
func (f *front) read(ctx context.Context, req *api.ReadRequest) (*api.ReadResponse, error) {
	if len(req.Names) > api.MaxNames {
		return nil, rpc.Errorf(rpc.Invalid, "a read of %d chunks is past the limit of %d", len(req.Names), api.MaxNames)
	}
	e, err := f.listed(ctx, req.Snapshot)
	if err != nil {
		return nil, err
	}
	root := e.Snapshot.Root
	ctx = store.Expecting(ctx, root)
	names := req.Names
	var nodes []chunk.Chunk
	if req.Place != nil {
		nodes, names, err = atPlace(ctx, f.Store.Conclusive.Nodes(), root, req.Place, names)
		if req.Place.To-req.Place.From < leastReadAhead {
			ctx = keeper.Exactly(ctx)
		}
	} else if rpc.Caller(ctx).Role != trust.Admin {
		names, err = f.inTree(ctx, root, names)
	}
	if err != nil {
		return nil, err
	}
	var loan buffer.Loan
	lend := f.Store.Conclusive.LendBlocks
	if rpc.Caller(ctx).Role == trust.Host {
		lend = f.Store.Conclusive.LendAnew
	}
	blocks, err := lend(ctx, names, req.Near, &loan)
	blocks = append(blocks, block.Encodings(block.BuildRaw(nodes, &loan))...) // Lists of hashes don't compress.
	return &api.ReadResponse{Bulk: rpc.Bulk{Parts: blocks, Lent: loan.Pass()}}, err
}

// inTree returns those of names that are anywhere in a tree. It is cheap only for a reader who walks that in order.
func (f *front) inTree(ctx context.Context, root chunk.Name, names []chunk.Name) (own []chunk.Name, err error) {
	tree := f.Trees.Of(f.Store.Conclusive.Nodes(), root, f.Scratch)
	for _, name := range names {
		if has, err := tree.Has(ctx, name); err != nil {
			return nil, err
		} else if has {
			own = append(own, name)
		}
	}
	return own, nil
}

// atPlace returns those of names that are file data at a place, and the nodes on the way there from the first that is named.
// What it reads depends on the place alone, so not even its time says whether the site has any other chunk.
func atPlace(ctx context.Context, src chunk.Source, root chunk.Name, place *api.Place, names []chunk.Name) (nodes []chunk.Chunk, data []chunk.Name, err error) {
	if len(place.Path) > api.MaxPlacePath {
		return nil, nil, rpc.Errorf(rpc.Invalid, "a read's path is past the limit of %d bytes", api.MaxPlacePath)
	}
	w := &way{src: src, asked: make(map[chunk.Name]bool, len(names)), passed: map[chunk.Name]bool{}}
	for _, name := range names {
		w.asked[name] = true
	}
	err = w.follow(ctx, root, place)
	if _, lost := errors.AsType[*manifest.MissingError](err); lost || errors.Is(err, manifest.ErrNotFound) {
		err = nil // What lies beyond is absent.
	}
	return w.nodes, w.data, err
}

// way collects what a reader has asked for on the way to a place.
type way struct {
	src           chunk.Source
	asked, passed map[chunk.Name]bool
	nodes         []chunk.Chunk
	data          []chunk.Name
}

func (w *way) follow(ctx context.Context, root chunk.Name, place *api.Place) error {
	file, err := manifest.Lookup(ctx, w, root, string(place.Path))
	if err != nil || file.Type != manifest.File {
		return err
	}
	extents := 0
	for span, err := range manifest.Extents(ctx, manifest.Narrow(w), file, place.From, place.To) {
		if err != nil {
			return err
		}
		if extents++; extents > api.MaxPlaceExtents {
			return rpc.Errorf(rpc.Invalid, "a read's place is past the limit of %d extents", api.MaxPlaceExtents)
		}
		if !span.Hole() && w.asked[span.Name] {
			w.data = append(w.data, span.Name)
			delete(w.asked, span.Name)
		}
	}
	return nil
}

// Get implements chunk.Source, for the nodes.
func (w *way) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	found, err := w.src.Get(ctx, names)
	for i, node := range found {
		if name := names[i]; node != nil && (w.asked[name] || len(w.nodes) > 0) && !w.passed[name] {
			w.nodes, w.passed[name] = append(w.nodes, chunk.Chunk{Name: name, Data: node}), true
		}
	}
	return found, err
}
