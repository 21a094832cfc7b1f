package replicate

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
)

// supplyWanted fetches the chunks that this node's reads have found rotten, and that repair can't mend yet.
func (r *Replicator) supplyWanted(ctx context.Context) {
	for r.Group.Rest(ctx, followEvery) {
		names, err := r.Store.Wanted(ctx)
		for batch := range slices.Chunk(names, elsewhere.NamesAtOnce) {
			if err = r.copyHere(ctx, batch); err != nil {
				break
			}
		}
		if err != nil && ctx.Err() == nil { // The next read that needs them asks again.
			r.Log.Warn("can't fetch rotten chunks from another site yet", "error", err)
		}
	}
}

// copyHere stores those of the chunks that a site in reach has.
func (r *Replicator) copyHere(ctx context.Context, names []chunk.Name) error {
	var sites []string
	for _, p := range r.Peers.all() {
		if p.Reachable() {
			sites = append(sites, p.site)
		}
	}
	slices.Sort(sites)
	came, err := elsewhere.NodesWith(r.Store, sites, r.Log).Fetch(ctx, names)
	if err != nil || len(came) == 0 {
		return err
	}
	var chunks []chunk.Chunk
	for _, name := range names {
		if data := came[name]; data != nil {
			chunks = append(chunks, chunk.Chunk{Name: name, Data: data})
		}
	}
	r.Log.Warn("chunks have rotted while a node or disk is away, so they were fetched from another site", "chunks", len(chunks))
	return r.Store.Write(ctx, block.Build(chunks))
}
