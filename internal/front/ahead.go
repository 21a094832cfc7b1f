package front

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
)

// ahead follows a path on the reader's behalf. All that it comes to is in the
// snapshot, so whoever may read the snapshot may have it.
func (f *front) ahead(ctx context.Context, req *api.AheadRequest) (*api.ReadResponse, error) {
	e, err := f.listed(ctx, req.Snapshot)
	if err != nil {
		return nil, err
	}
	ctx = store.Expecting(ctx, e.Snapshot.Root)
	parts := max(int(req.Parts), 1)
	if int(req.Part) >= parts {
		return nil, rpc.Errorf(rpc.Invalid, "there is no part %d of %d", req.Part, parts)
	}
	nodes, err := f.aheads.get(fmt.Sprintf("%s %d %s", e.Snapshot.Root, req.Depth, req.Path), parts > 1, func() ([]chunk.Chunk, error) {
		return manifest.ReadAhead(ctx, f.Store.Conclusive.Nodes(), e.Snapshot.Root, string(req.Path), req.Depth, api.AheadBytes)
	})
	if err != nil {
		return nil, err
	}
	return &api.ReadResponse{Bulk: rpc.Bulk{Parts: block.Encodings(block.Build(part(nodes, int(req.Part), parts)))}}, nil
}

// keptWalks bounds the bytes of the walks that a node remembers.
const keptWalks = 8 * api.AheadBytes

// walks lets the requests for the parts of one walk share it. They are sent together,
// but admitted only a few at a time, so it must outlast the first of them.
type walks struct {
	running singleflight.Group

	mu   sync.Mutex
	kept recent.Map[string, []chunk.Chunk]
}

func (w *walks) get(key string, keep bool, walk func() ([]chunk.Chunk, error)) ([]chunk.Chunk, error) {
	found, err, _ := w.running.Do(key, func() (any, error) {
		w.mu.Lock()
		nodes, ok := w.kept.Get(key)
		w.mu.Unlock()
		if ok {
			return nodes, nil
		}
		nodes, err := walk()
		if err == nil && keep {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.kept.Limit = keptWalks
			w.kept.Put(key, nodes, api.AheadBytes)
		}
		return nodes, err
	})
	nodes, _ := found.([]chunk.Chunk)
	return nodes, err
}

// part returns run number i of n runs of about the same size.
func part(nodes []chunk.Chunk, i, n int) (run []chunk.Chunk) {
	total, before := 0, 0
	for _, node := range nodes {
		total += len(node.Data)
	}
	for _, node := range nodes {
		if before*n/(total+1) == i {
			run = append(run, node)
		}
		before += len(node.Data)
	}
	return run
}
