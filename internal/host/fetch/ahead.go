package fetch

import (
	"context"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// Width is how many requests a reader keeps on their way to a distant site.
const Width = 24 * shares

// Ahead returns the nodes on the way to a path in a snapshot, and the first
// ones within reach below it. They only save round trips, so a failure yields none.
func Ahead(ctx context.Context, site *client.Site, snapshot record.ID, path string, depth manifest.Depth) chunk.Map {
	parts := uint8(1)
	if depth > manifest.DepthEntry && site.Distant() {
		parts = Width
	}
	nodes := chunk.Map{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for part := range parts {
		calls.Go(func() {
			resp, err := client.Call(ctx, site, api.Ahead, &api.AheadRequest{Snapshot: snapshot, Path: []byte(path), Depth: depth, Part: part, Parts: parts})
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

// wideRound is how many nodes in one request show that a comparison will read many more.
const wideRound = 16

// OnceWide returns a source of nodes that reads src, until a request is so wide that
// fetching the top of the whole tree with ahead is cheaper than going on level by level.
func OnceWide(src chunk.Source, ahead func(context.Context) chunk.Map) chunk.Source {
	var mu sync.Mutex
	var nodes chunk.Map
	return sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		mu.Lock()
		if nodes == nil && len(names) >= wideRound {
			nodes = ahead(ctx)
		}
		chain := Chain{nodes, src}
		mu.Unlock()
		return chain.Get(ctx, names)
	})
}
