package front

import (
	"context"
	"fmt"

	"meshvault/internal/api"
	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest"
	"meshvault/internal/rpc"
)

// ahead follows a path on the reader's behalf. All that it comes to is in the
// snapshot, so whoever may read the snapshot may have it.
func (f *front) ahead(ctx context.Context, req *api.AheadRequest) (*api.ReadResponse, error) {
	e, err := f.listed(ctx, req.Snapshot)
	if err != nil {
		return nil, err
	}
	parts := max(int(req.Parts), 1)
	if int(req.Part) >= parts {
		return nil, rpc.Errorf(rpc.Invalid, "there is no part %d of %d", req.Part, parts)
	}
	// The requests for the parts come together, and share one walk.
	found, err, _ := f.aheads.Do(fmt.Sprintf("%s %d %s", e.Snapshot.Root, req.Reach, req.Path), func() (any, error) {
		return manifest.ReadAhead(ctx, f.Store.Nodes(), e.Snapshot.Root, string(req.Path), req.Reach, api.AheadBytes)
	})
	if err != nil {
		return nil, err
	}
	nodes, _ := found.([]chunk.Chunk)
	return &api.ReadResponse{Bulk: rpc.Bulk{Parts: block.Encodings(block.Build(part(nodes, int(req.Part), parts)))}}, nil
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
