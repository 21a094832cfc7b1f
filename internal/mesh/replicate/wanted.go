package replicate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
)

const scoutEvery = time.Second

// supplyWanted fetches the chunks that this node's reads have found rotten, and that repair can't mend yet.
func (r *Replicator) supplyWanted(ctx context.Context) {
	var scouting sync.WaitGroup
	defer scouting.Wait()
	scouting.Go(func() { r.Group.WhileLeader(ctx, r.scout) })
	for r.Group.Rest(ctx, followEvery) {
		names, err := r.Store.Locator.Wanted(ctx)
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

// scout looks for those chunks before any user needs them, while another site could supply them.
func (r *Replicator) scout(ctx context.Context) {
	for scout := r.Store.Lenient.NewScout(); r.Group.Rest(ctx, scoutEvery); {
		if len(r.sitesInReach()) > 0 {
			scout.Step(ctx)
		}
	}
}

func (r *Replicator) sitesInReach() (sites []string) {
	for _, p := range r.Peers.all() {
		if p.Reachable() {
			sites = append(sites, p.site)
		}
	}
	slices.Sort(sites)
	return sites
}

// copyHere stores those of the chunks that a site in reach has.
func (r *Replicator) copyHere(ctx context.Context, names []chunk.Name) error {
	came, err := r.copyFrom(ctx, r.nodesWith(r.sitesInReach()), names)
	if len(came) > 0 {
		r.Log.Warn("chunks have rotted while a node or disk is away, so they were fetched from another site", "chunks", len(came))
	}
	return err
}

// Recover stores those of the chunks that another member has, and returns the rest once every member has looked for them on all its disks.
func (r *Replicator) Recover(ctx context.Context, names []chunk.Name) (lost map[chunk.Name]bool, _ error) {
	var others []string
	r.Group.Look(func(state kv.Reader) { others = r.Catalog.Mesh.MemberNames(state) }) //nolint:forbidigo // chunks belong to no host, so any member may have one
	others = slices.DeleteFunc(slices.Clone(others), func(site string) bool { return site == r.Catalog.Site })
	from, lost := r.nodesWith(others), map[chunk.Name]bool{}
	for batch := range slices.Chunk(names, elsewhere.NamesAtOnce) {
		came, err := r.copyFrom(ctx, from, batch)
		if err != nil {
			return nil, err
		}
		for _, name := range batch {
			if came[name] == nil {
				lost[name] = true
			}
		}
	}
	for _, site := range others {
		if len(lost) > 0 && !slices.Contains(from.Answering(), site) {
			return nil, rpc.Errorf(rpc.Unavailable, "this site has lost data, and site %s can't be asked for it", site)
		}
	}
	if unsure := from.Unsure(); len(lost) > 0 && len(unsure) > 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "this site has lost data, and a node or disk that is away at site %s may have it", unsure[0])
	}
	return lost, nil
}

// copyFrom stores and returns those of the chunks that some sites have.
func (r *Replicator) copyFrom(ctx context.Context, from *elsewhere.Nodes, names []chunk.Name) (chunk.Map, error) {
	came, err := from.Fetch(ctx, names)
	if err != nil || len(came) == 0 {
		return nil, err
	}
	var chunks []chunk.Chunk
	for _, name := range names {
		if data := came[name]; data != nil {
			chunks = append(chunks, chunk.Chunk{Name: name, Data: data})
		}
	}
	return came, r.Store.Writer.Write(ctx, block.Build(chunks))
}

// nodesWith returns the manifest nodes of this site and of some others.
func (r *Replicator) nodesWith(sites []string) *elsewhere.Nodes {
	return elsewhere.NodesWith(r.Store.Lenient.FreshNodes(), r.Group, r.Client, sites, r.Log)
}
