package replicate_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/virtual"
)

// A site that has lost the rules asks for everything.
func TestASiteOutsideAFenceIsServedNothingOfItsHost(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, 3)
		node, inside, outside := sites[0].Lead(), sites[1].Catalog.Site, sites[2].Catalog.Site
		fence := []string{sites[0].Catalog.Site, inside}
		secret, open := sites[0].Save(ofHost("hr", noise(1, 4))), sites[0].Save(ofHost("web", noise(2, 4)))
		sites[0].Eventually("format 6", func() bool { return node.Group.Format() >= 6 })
		var before, after record.Vector
		node.Group.Look(func(r kv.Reader) { before = ledger.Vector(r) })
		meshtest.Must(t, node.Gossip.Assign(t.Context(), members.Rule{Name: "hr", Hosts: []string{"hr"}, Sites: fence, Only: fence, Copies: 2, Recent: 1}.Assignment()))
		node.Group.Look(func(r kv.Reader) { after = ledger.Vector(r) })

		for _, c := range []struct {
			site    string
			of      *meshtest.Snapshot
			have    record.Vector
			refused bool
		}{{outside, secret, nil, true}, {outside, secret, before, true}, {outside, open, after, false}, {inside, secret, nil, false}} {
			ctx := rpc.WithCaller(t.Context(), trust.Identity{Role: trust.Node, Site: c.site})
			nodes, err := node.Replicator.PlanChains(ctx, c.of.ID, open.ID)
			if err != nil || slices.Contains(nodes, c.of.Root) == c.refused || !slices.Contains(nodes, open.Root) {
				t.Errorf("%s asks for a batch's plan with %s, and gets %d nodes: %v", c.site, c.of.Host, len(nodes), err)
			}
			for call, err := range map[string]error{
				"a plan":          node.Replicator.ServePlan(ctx, c.of.ID, c.of.Root),
				"a segment":       node.Replicator.Export(ctx, c.of.ID, c.of.Root),
				"a batch's":       node.Replicator.ExportOfBatch(ctx, open.ID, []record.ID{open.ID, c.of.ID}, c.of.Root),
				"a chunk by name": node.Replicator.Remains(ctx, c.of.Root, c.have),
			} {
				if (err != nil) != c.refused || err != nil && rpc.CodeOf(err) != rpc.Elsewhere {
					t.Errorf("%s asks for %s of %s: %v", c.site, call, c.of.Host, err)
				}
			}
		}
	})
}
