package fetch

import (
	"context"
	"sync"

	"meshvault/internal/api"
	"meshvault/internal/api/client"
	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest"
	"meshvault/internal/format/record"
)

// Width is how many requests a reader keeps on their way to a site.
const Width = 24

// Ahead returns the nodes on the way to a path in a snapshot, and the first
// ones within reach below it. They only save round trips, so a failure yields none.
func Ahead(ctx context.Context, site *client.Site, snapshot record.ID, path string, reach manifest.Reach) chunk.Map {
	parts := uint8(1)
	if reach > manifest.ReachEntry && site.Distant() {
		parts = Width
	}
	nodes := chunk.Map{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for part := range parts {
		calls.Go(func() {
			resp, err := client.Call(ctx, site, api.Ahead, &api.AheadRequest{Snapshot: snapshot, Path: []byte(path), Reach: reach, Part: part, Parts: parts})
			if err != nil {
				return
			}
			blocks, _ := block.DecodeAll(resp.Bytes())
			mu.Lock()
			defer mu.Unlock()
			for _, b := range blocks {
				for _, c := range b.Chunks {
					nodes[c.Name] = c.Data
				}
			}
		})
	}
	calls.Wait()
	return nodes
}
