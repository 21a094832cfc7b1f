package retention

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/wait"
)

// The leader looks for expiries in doubt at most every doubtPause, and after a failure waits for failurePause.
const doubtPause, failurePause = 250 * time.Millisecond, 15 * time.Second

func resolveCommand(c *catalog.Catalog) consensus.Command[catalog.Retrial, rpc.Empty] {
	return consensus.Change("catalog.resolve", func(tx kv.Tx, retrial *catalog.Retrial) error { return c.Retrials.Resolve(tx, *retrial) })
}

// resolveDoubts judges again the expiries that the catalog doubts, until ctx ends.
func (t *Retention) resolveDoubts(ctx context.Context) {
	c := t.config.Catalog
	for {
		changed, due := t.config.Group.Changed(), false
		t.config.Group.Look(func(r kv.Reader) {
			due = len(c.Retrials.Doubts(r)) > 0 && t.mayApply(r) == nil && c.Mesh.MaySpeak(r) == nil
		})
		pause, idle := doubtPause, time.Minute
		if due {
			idle = 0
			if err := t.config.Group.Decide(ctx, t.retry); err != nil && ctx.Err() == nil {
				t.config.Log.Warn("expiries that are in doubt were not judged again", "error", err)
				pause = failurePause
			}
		}
		if !wait.Sleep(ctx, pause) || !wait.Nap(ctx, idle, changed) {
			return
		}
	}
}

// retry judges a page of the expiries that are in doubt, and undoes those that no longer hold.
func (t *Retention) retry(ctx context.Context) error {
	var retrial catalog.Retrial
	err := t.withPlanner(ctx, &api.PlanRequest{}, func(r kv.Reader, p *planner) {
		c := t.config.Catalog
		retrial = catalog.Retrial{Version: ledger.Version(r)}
		for _, name := range c.Retrials.Doubts(r) {
			p.rejudge(c, r, name, &retrial)
			if len(retrial.Kept)+len(retrial.Upheld) >= page {
				break
			}
		}
	})
	if err != nil {
		return err
	}
	if len(retrial.Kept) > 0 {
		t.config.Log.Warn("undeleting snapshots that a policy expired while another site changed the policies or forgot their successors",
			"snapshots", len(retrial.Kept), "first", retrial.Kept[0].Short())
	}
	_, err = resolveCommand(t.config.Catalog).Propose(ctx, t.config.Group, &retrial)
	return err
}

// rejudge adds to a retrial what becomes of a dataset's snapshots that are in doubt, had they not expired.
func (p *planner) rejudge(c *catalog.Catalog, r kv.Reader, name catalog.DatasetName, retrial *catalog.Retrial) {
	entries := slices.Collect(c.Snapshots.Dataset(r, name.Host, name.Dataset))
	var doubted []record.ID
	for i := range entries {
		switch e := &entries[i]; {
		case !c.Retrials.InDoubt(r, e.ID):
		case e.Expired():
			e.State, doubted = e.WithExpired(false), append(doubted, e.ID)
		default: // It is back already.
			retrial.Upheld = append(retrial.Upheld, e.ID)
		}
	}
	expires := map[record.ID]bool{}
	if p.limits = p.limitsOf(r, name); !p.limits.none() {
		p.limits.outlived = c.Retrials.Outlived(r, doubted)
	}
	for _, v := range p.plan(p.covering(name), entries) {
		expires[v.ID] = !v.Keep && (v.successor.IsZero() || c.Retrials.HasSuccessor(r, v.ID))
	}
	for _, id := range slices.Backward(doubted) { // Ancestors go first, for a site that has freed them all and must link them again.
		if expires[id] {
			retrial.Upheld = append(retrial.Upheld, id)
		} else {
			retrial.Kept = append(retrial.Kept, id)
		}
	}
}
