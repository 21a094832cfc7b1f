package replicate

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

const (
	// A plan of chains gives up a chain at a tree that differs by over treeNodes, and all further chains at chainNodes in all.
	// It also does once it has given up mostGivenUp.
	treeNodes, chainNodes, mostGivenUp = 1 << 10, 1 << 13, 32
	// maxPlansBody is the size up to which the nodes come with it.
	maxPlansBody = segmentSize / 2
	// chainPlanners is how many plans of single snapshots it counts for.
	chainPlanners = 2
)

var errEnoughNodes = errors.New("the chains differ by too much for one plan")

// planChains sends one plan for the manifests of many snapshots. It ends a chain at one that it can't or may not serve, so it may be empty.
func (r *Replicator) planChains(ctx context.Context, asked []schedule.Chain) (*planReply, error) {
	began, count := time.Now(), 0
	for _, c := range asked {
		count += max(len(c.Snapshots), 1)
	}
	if count > schedule.BatchSize {
		return nil, rpc.Errorf(rpc.Invalid, "ask for the plan of at most %d snapshots at a time", schedule.BatchSize)
	}
	// A state that lists a snapshot has its packs, and every placement rule that came before it.
	chains, all := r.servable(ctx, asked)
	if !r.Group.KeepsUp() || !all && r.Group.CatchUp(ctx) != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "the node has not caught up with site %s", r.site)
	}
	if !all {
		chains, _ = r.servable(ctx, asked)
	}
	if err := r.oldPlanners.Acquire(ctx, chainPlanners); err != nil {
		return nil, err
	}
	defer r.oldPlanners.Release(chainPlanners)
	nodes, err := r.differingNodes(ctx, chains, asked)
	if err != nil {
		return nil, err
	}
	p := &planner{Replicator: r, page: &planReply{}}
	for len(nodes) > 0 && err == nil {
		count := min(len(nodes), planBatch)
		p.batch, nodes = nodes[:count], nodes[count:]
		err = p.flush(ctx, len(nodes) == 0)
	}
	if err == nil && len(p.page.Wants) == 1 {
		p.page.Body, err = r.smallBody(ctx, p.page.Wants[0], maxPlansBody)
	}
	p.page.Work = time.Since(began)
	return p.page, err
}

// servable returns the chains' trees, as far as this site lists their snapshots and the caller may have them.
func (r *Replicator) servable(ctx context.Context, asked []schedule.Chain) (chains []manifest.Chain, all bool) {
	chains, all = make([]manifest.Chain, len(asked)), true
	for i, c := range asked {
		chains[i].Base = c.Base
		r.Group.Look(func(state kv.Reader) {
			for _, id := range c.Snapshots {
				tree, listed := r.Catalog.Snapshots.Tree(state, id)
				if !listed {
					return
				}
				chains[i].Trees = append(chains[i].Trees, tree)
			}
		})
		if r.mayServe(ctx, c.Snapshots[:len(chains[i].Trees)]...) != nil {
			chains[i].Trees = nil
		}
		all = all && len(chains[i].Trees) == len(c.Snapshots)
	}
	return chains, all
}

// differingNodes returns each node by which a tree differs from the one before, with bases that the caller has already.
func (r *Replicator) differingNodes(ctx context.Context, chains []manifest.Chain, asked []schedule.Chain) (nodes []manifest.Item, _ error) {
	var ofTree []manifest.Item
	var broken []record.ID
	coming, compared, givenUp := lineage{}, make([]int, len(chains)), 0
	err := manifest.DiffChains(ctx, r.Store.Current.Nodes(), chains, manifest.ChainVisitor{
		Item: func(chain int, item manifest.Item) error {
			if item.Absent {
				broken = append(broken, asked[chain].Snapshots[compared[chain]])
			}
			if item.Absent || item.Node && len(ofTree) == treeNodes {
				if ofTree, givenUp = nil, givenUp+1; givenUp == mostGivenUp {
					return errEnoughNodes
				}
				return manifest.ErrEndChain
			}
			if item.Node {
				ofTree = append(ofTree, item)
			}
			return nil
		},
		Compared: func(chain int) error {
			nodes, ofTree = append(nodes, coming.add(ofTree)...), nil
			if compared[chain]++; len(nodes) >= chainNodes {
				return errEnoughNodes
			}
			return nil
		},
	})
	for _, id := range broken {
		r.reportMiss(ctx, id)
	}
	if errors.Is(err, errEnoughNodes) {
		err = nil
	}
	return nodes, err
}
