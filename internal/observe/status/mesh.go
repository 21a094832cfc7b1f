package status

import (
	"context"
	"strings"
	"time"

	"meshvault/internal/api"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/mesh/expiry"
	"meshvault/internal/mesh/gossip"
	"meshvault/internal/mesh/replicate"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
)

// clockTolerance is how far apart two sites' clocks may be before it is worth a
// warning. A wrong clock costs no data, but it makes snapshots' times misleading.
const clockTolerance = 5 * time.Minute

// Catalog is the Section on snapshots and on contact with the other sites.
func Catalog(group *consensus.Group, cat *catalog.Catalog, links *gossip.Gossip, trash *expiry.Expiry) Section {
	return func(ctx context.Context, s *api.SiteStatus) error {
		var retired map[string]bool
		group.Look(func(r kv.Reader) {
			retired = cat.Retired(r)
			counts, lost := cat.Counts(r), trash.Lost(r)
			s.Snapshots = api.SnapshotCounts{Listed: counts.Visible, Pending: counts.Pending - lost, Lost: lost, Trashed: counts.Trashed}
			if lost > 0 {
				s.Warn("snapshots that no site has the whole of: %d; see `meshvault site lost`", lost)
			}
			s.Holdbacks = trash.Holdbacks(r)
			if rebuild := cat.Rebuild(r); rebuild.Stage != catalog.Whole {
				s.Rebuilding = true
				s.Problem("%s", rebuild)
			}
			if sites := cat.Unsynced(r); len(sites) > 0 {
				s.Warn("since its last cold start the site has not heard from %s, so it cannot undelete, hold or free snapshots yet",
					strings.Join(sites, ", "))
				delete(retired, s.Site) // It may be reading of a retirement that was undone later.
			}
		})
		if retired[s.Site] {
			s.Problem("this site has been retired from the mesh; to take it back, run `meshvault site add %s --kit KIT` at another site", s.Site)
		}
		contacts, err := links.LeaderContacts(ctx)
		if err != nil {
			s.Warn("the links to the other sites are unknown: %v", err)
		}
		for _, c := range contacts {
			if retired[c.Site] {
				if !c.Up {
					continue
				}
				s.Warn("site %s is retired, but running", c.Site)
			}
			s.Peers = append(s.Peers, api.PeerStatus{
				Site: c.Site, InContact: c.Up, Seconds: time.Since(c.Since).Round(time.Second).Seconds(),
				RoundTripMS: float64(c.RTT.Microseconds()) / 1000, Problem: c.Problem,
			})
			if !c.Up {
				s.Warn("site %s is out of contact", c.Site)
			}
			if c.ClockAhead.Abs() > clockTolerance {
				s.Warn("the clock of site %s differs from this site's by %v", c.Site, c.ClockAhead.Round(time.Minute))
			}
		}
		return nil
	}
}

// Replication is the Section on what the site is fetching. It must follow Catalog.
func Replication(replicator *replicate.Replicator) Section {
	return func(ctx context.Context, s *api.SiteStatus) error {
		report, err := replicator.Report(ctx)
		if err != nil {
			s.Warn("the state of replication is unknown: %v", err)
			return nil
		}
		if s.Snapshots.Pending == 0 && s.Snapshots.Lost > 0 {
			expectNothing(report)
		}
		s.Replication = report
		if report.Warning != "" && len(report.Links) > 0 {
			s.Warn("%s", report.Warning)
		}
		return nil
	}
}

// expectNothing takes the backlog out of a report, when all of it is for snapshots that nobody has.
func expectNothing(r *api.Replication) {
	r.Fresh, r.Backlog, r.QueuedBytes, r.ETASeconds = 0, 0, 0, 0
	for i := range r.Links {
		r.Links[i].BacklogBytes, r.Links[i].ETASeconds = 0, 0
	}
}
