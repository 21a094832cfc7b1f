package gossip

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

// endRebuilds ends a rebuild once the site has fetched all that it knows of. It first asks the
// sites in contact for their newest records, which may be queued behind the data on a full link.
func (g *Gossip) endRebuilds(ctx context.Context) {
	c := g.config.Catalog
	for patience := dialTimeout; ; {
		changed, began := g.config.Group.Changed(), time.Now()
		var fetched, eventful bool
		g.config.Group.Look(func(r kv.Reader) {
			fetched, eventful = c.Snapshots.Fetched(r), c.Snapshots.LastPending(r) > 0 || catalog.Ruled(r)
		})
		switch {
		case !fetched:
		case eventful && !g.hasNewestRecords(ctx, patience):
			patience = min(2*patience, lostAfterStrain) // The link may be very slow.
		default:
			if _, err := g.commands.endRebuild.Propose(ctx, g.config.Group, &rpc.Empty{}); err != nil && ctx.Err() == nil {
				g.config.Log.Warn("cannot end the rebuild yet", "error", err)
			}
		}
		if !wait.Sleep(ctx, max(lookEvery/4, wait.Times(3, began, heartbeat))) || !wait.Nap(ctx, heartbeat, changed) {
			return
		}
	}
}

// hasNewestRecords fetches the records of the members in contact, and reports whether it got them all.
func (g *Gossip) hasNewestRecords(ctx context.Context, patience time.Duration) bool {
	var sites []string
	for _, c := range g.Contacts() {
		untried := c.LastHeard.IsZero() && time.Since(c.Since) < lostAfter // by a new leader
		if (c.Serving().Up || untried) && !g.site(c.Site).Retired {
			sites = append(sites, c.Site)
		}
	}
	return !slices.ContainsFunc(g.Level(ctx, sites, patience), func(h Hearing) bool { return h <= Partly })
}
