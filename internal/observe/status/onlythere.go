package status

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// atRisk is what may be lost with each of the other sites. An operator wipes one once its count is zero.
type atRisk struct {
	short   expiry.Shortfall
	counted catalog.Counted
	// passing is catalog.Surplus.PassingTo, and onDisks is askDisks.
	passing map[string]int64
	onDisks map[string]string
	// doubted are the snapshots of which this site can't tell who has them.
	doubted int64
}

func (a atRisk) count(p *api.PeerStatus, r kv.Reader, c gossip.Contact) {
	p.Unread, p.InTrash = int64(ledger.Short(r, c.Ahead)), a.short.TrashElsewhere.OnlyAt(c.Site, a.counted)
	p.OnlyThere = a.short.Elsewhere.OnlyAt(c.Site, a.counted) + p.InTrash + p.Unread + int64(c.Unsealed) + a.doubted
	if c.Up { // No copy is dropped on the word of a silent site.
		p.OnlyThere += a.passing[c.Site]
	}
	if said, asked := a.onDisks[c.Site]; said != "" || c.Uncatalogued && !asked {
		p.OnlyThere++
	}
}

// askDisks returns, by site, what its disks have that no catalog knows. It asks the sites in contact that have
// said that they may have such data, and this site if these are its old machines.
func askDisks(ctx context.Context, group *consensus.Group, self string, trash *expiry.Expiry, contacts []gossip.Contact) map[string]string {
	var sites []string
	group.Look(func(r kv.Reader) {
		if ledger.Superseded(r) {
			sites = append(sites, self)
		}
	})
	for _, c := range contacts {
		if c.Up && c.Uncatalogued {
			sites = append(sites, c.Site)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	said := map[string]string{}
	for i, answer := range trash.OnlyOnDisks(ctx, sites) {
		said[sites[i]] = answer
	}
	return said
}
