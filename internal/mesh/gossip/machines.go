package gossip

import (
	"context"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/wait"
)

// Superseded machines rest for leftoverRest, and restFactor times as long as a look at all their snapshots took.
const leftoverRest, restFactor = time.Second, 20

// announce tells the other sites where this one's nodes are, whenever that changes.
// Machines that a rebuild has superseded stand down instead.
func (g *Gossip) announce(ctx context.Context) error {
	c := g.config.Catalog
	group := g.config.Group
	self := machines.Set{
		Boot:         machines.Boot{Lineage: group.Lineage(), Epoch: group.Epoch()},
		Installation: group.Installation(), Nodes: addresses(group.Members()),
	}
	var announced settings.Setting
	var superseded bool
	if err := g.record(ctx, func(r kv.Reader) *machines.Succession {
		announced, _ = settings.Get(r, members.NodesTopic, c.Site)
		superseded = ledger.Superseded(r)
		return machines.Next(c.Site, r, self)
	}); err != nil {
		return err
	}
	if nodes := strings.Join(self.Nodes, " "); nodes != string(announced.Value) && !superseded {
		return g.Set(ctx, members.NodesTopic, c.Site, []byte(nodes))
	}
	return nil
}

func addresses(nodes []consensus.Member) (addrs []string) {
	for _, node := range nodes {
		addrs = append(addrs, node.Addr)
	}
	return addrs
}

// offerLeftovers tells the other sites what they should fetch from these machines, if those are superseded.
func (g *Gossip) offerLeftovers(ctx context.Context) {
	for g.config.Group.Rest(ctx, leftoverRest) {
		began := time.Now()
		inContact := CountedOn(g.Contacts())
		leftovers := func(r kv.Reader) *machines.Succession { return g.config.Catalog.Log.Leftovers(r, inContact) }
		if err := g.record(ctx, leftovers); err != nil && ctx.Err() == nil {
			g.config.Log.Warn("cannot offer these machines' snapshots yet", "error", err)
		}
		wait.Sleep(ctx, wait.Times(restFactor, began, time.Minute))
	}
}

// record proposes what next returns, until that is nil.
func (g *Gossip) record(ctx context.Context, next func(kv.Reader) *machines.Succession) error {
	for {
		var step *machines.Succession
		g.config.Group.Look(func(r kv.Reader) { step = next(r) })
		if step == nil {
			return nil
		}
		if _, err := g.commands.succeed.Propose(ctx, g.config.Group, step); err != nil {
			return err
		}
	}
}
