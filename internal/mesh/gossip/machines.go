package gossip

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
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
		successors := g.askSuccessors(ctx, inContact)
		leftovers := func(r kv.Reader) *machines.Succession {
			return g.config.Catalog.Log.Leftovers(r, inContact, successors)
		}
		if err := g.record(ctx, leftovers); err != nil && ctx.Err() == nil {
			g.config.Log.Warn("cannot offer these machines' snapshots yet", "error", err)
		}
		wait.Sleep(ctx, wait.Times(restFactor, began, time.Minute))
	}
}

// askedAtOnce is how many snapshots superseded machines name in one question to the new ones.
const askedAtOnce = 16 << 10

// listedMethod returns those of some snapshots that the site's present machines list, and can read.
var listedMethod = rpc.Method[[]record.ID, []record.ID]{Path: "/gossip/listed", Allow: rpc.MeshNodes, MaxBytes: 1 << 20}

func (g *Gossip) serveListed(ctx context.Context, ids *[]record.ID) (*[]record.ID, error) {
	if err := g.mayAnswer(); err != nil {
		return nil, err
	}
	if !g.Readable() {
		return nil, rpc.Errorf(rpc.Unavailable, "site %s can't read all of its data", g.config.Catalog.Site)
	}
	var listed []record.ID
	return &listed, g.config.Group.Read(ctx, func(r kv.Reader) error {
		listed = slices.DeleteFunc(slices.Clone(*ids), func(id record.ID) bool {
			_, is := g.config.Catalog.Snapshots.Tree(r, id)
			return !is
		})
		return nil
	})
}

// askSuccessors asks the site's new machines about the snapshots that perhaps no other site will fetch from these.
func (g *Gossip) askSuccessors(ctx context.Context, inContact Counted) (successors catalog.Successors) {
	var ids []record.ID
	g.config.Group.Look(func(r kv.Reader) { ids = g.config.Catalog.Log.KeptHere(r, inContact) })
	for batch := range slices.Chunk(ids, askedAtOnce) {
		asking, cancel := context.WithTimeout(ctx, time.Minute)
		listed, err := Ask(asking, g, g.config.Catalog.Site, listedMethod, &batch)
		cancel()
		if err != nil {
			return nil
		}
		if successors == nil {
			successors = catalog.Successors{}
		}
		for _, id := range *listed {
			successors[id] = true
		}
	}
	return successors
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
