package status

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/text"
)

// clockTolerance is how far apart two sites' clocks may be before it is worth a
// warning. A wrong clock costs no data, but it makes snapshots' times misleading.
const clockTolerance = 5 * time.Minute

// greetingTime is how long a site that has just come back gives the others to
// tell it that it was rolled back, before it calls itself healthy.
const greetingTime = 4 * time.Second

// Catalog is the Section on snapshots and on contact with the other sites.
func Catalog(group *consensus.Group, cat *catalog.Catalog, links *gossip.Gossip, trash *expiry.Expiry) Section {
	return func(ctx context.Context, s *api.SiteStatus) error {
		// The contacts come first, so that the state has whatever a first contact has brought.
		asking, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		contacts, err := links.LeaderContacts(asking)
		if err != nil {
			s.Warn("the links to the other sites are unknown: %v", err)
		}
		if err := group.CatchUp(ctx); err != nil {
			return err
		}
		readable, onDisks := links.Readable(), askDisks(ctx, group, cat.Site, trash, contacts)
		group.Look(func(r kv.Reader) {
			s.Sites = cat.Mesh.Addresses(r)
			counts, short := cat.Snapshots.Counts(r), trash.Shortfall(r)
			s.Snapshots = api.SnapshotCounts{Pending: counts.Pending - short.LostHere, Lost: short.Lost, TrashLost: short.TrashLost}
			s.Snapshots.Elsewhere = counts.Elsewhere - (short.Lost - short.LostHere)
			ofBuckets := cat.Buckets.Counts(r)
			s.Snapshots.Listed, s.Snapshots.Trashed = counts.Visible-ofBuckets.Visible, counts.Trashed-ofBuckets.Trashed
			if short.Lost > 0 {
				s.Warn("snapshots that no site has the whole of: %d; see `meshvault site lost`", short.Lost)
			}
			for _, site := range slices.Sorted(maps.Keys(short.Damaged)) {
				s.Warn("site %s has the last copy of %s, but not whole; if its disks are away, a rebuild waits until you bring them back or forget the snapshots",
					site, text.Count(short.Damaged[site], "snapshot"))
			}
			if short.Refetched > 0 {
				s.Problem("%s in the trash must be fetched again from other sites", text.Count(short.Refetched, "snapshot"))
			}
			s.Holdbacks = trash.Holdbacks(r)
			describeStanding(s, cat.Mesh, r, contacts, links.Unsealed(r) > 0 || onDisks[cat.Site] != "")
			risks := atRisk{short: short, counted: gossip.CountedOn(contacts), onDisks: onDisks}
			risks.passing = cat.Surplus.PassingTo(r, risks.counted)
			if !readable { // Any of its own copies may be lost.
				risks.doubted += counts.Visible + counts.Trashed
			}
			if short.Unknown {
				risks.doubted += max(counts.Pending+counts.Elsewhere, 1)
			}
			describePeers(s, contacts, r, risks)
		})
		return nil
	}
}

// describeStanding says whether the site is a whole member of the mesh. unrecorded means that it may have data of which no record tells.
func describeStanding(s *api.SiteStatus, mesh members.Mesh, r kv.Reader, contacts []gossip.Contact, unrecorded bool) {
	progress, unsynced := rebuild.StatusOf(mesh, r), mesh.Unsynced(r)
	s.Rebuilding = progress.Stage != rebuild.Whole
	s.UnconfirmedBy = everStarted(mesh, r, unsynced)
	mayYetAnswer := func(site string) bool {
		i := slices.IndexFunc(contacts, func(c gossip.Contact) bool { return c.Site == site })
		return i < 0 || contacts[i].LastHeard.IsZero() && time.Since(contacts[i].Since) < greetingTime
	}
	inContact := slices.ContainsFunc(contacts, func(c gossip.Contact) bool { return c.Up })
	switch {
	case ledger.Superseded(r) && (unrecorded || machines.StillNeeded(r)):
		s.Problem("%v; keep them running, since they may have snapshots that no other site has copied", mesh.MaySpeak(r))
	case ledger.Superseded(r):
		s.Problem("%v; other sites have all their snapshots, so stop them for good, or run `meshvault kit rebuild-site` with their addresses to go back to them", mesh.MaySpeak(r))
	case ledger.HasTwin(r):
		s.Problem("other machines have been running as this site too, as when copies of its disks are started elsewhere, and the other sites may miss the backups of either; " +
			"run `meshvault kit rebuild-site` with the addresses of those that are to stay, and restart them with the new folders")
	case inContact && !slices.Contains(mesh.MemberNames(r), s.Site): //nolint:forbidigo // it is about this site's admission
		s.Problem("no other site has heard that this one was added; at one of them, run `meshvault site add %s --kit KIT`", s.Site)
	case s.Rebuilding && !progress.Returned && progress.Records == 0 && progress.Stage != rebuild.Fetching && (!mesh.WasAdded() || progress.Stage != rebuild.Replaying):
		s.Problem("%s; if it has never run before, start the other sites, or run `meshvault site is-new %s`", progress, s.Site)
	case s.Rebuilding:
		s.Problem("%s", progress)
	case slices.ContainsFunc(unsynced, mayYetAnswer):
		s.Problem("the site has just started, and is asking the others whether it has lost anything")
	case len(unsynced) > 0:
		s.Warn("since its last cold start the site has not heard from %s, so it cannot apply policies or free snapshots yet",
			strings.Join(unsynced, ", "))
	}
	for _, f := range machines.Formers(r) {
		if len(machines.Routes(r, f)) == 0 {
			s.Warn("the old machines of site %s have snapshots that no site has, but the new ones have their addresses; "+
				`see "Old machines" in docs/disaster.md`, f.Site)
		}
	}
	if members.Retired(r)[s.Site] && !rebuild.IsReplaying(r) && !ledger.Superseded(r) { // A replay may yet come to its return.
		s.Problem("this site has been retired from the mesh; to take it back, run `meshvault site add %s --kit KIT` at another site", s.Site)
	}
}

// everStarted returns those of some members that are known to have run.
func everStarted(mesh members.Mesh, r kv.Reader, sites []string) (started []string) {
	if len(sites) == 0 {
		return nil
	}
	acks := mesh.Agreement(r).Acks
	for _, site := range sites {
		if slices.ContainsFunc(acks, func(a members.Ack) bool { return a.Site == site }) {
			started = append(started, site)
		}
	}
	return started
}

func describePeers(s *api.SiteStatus, contacts []gossip.Contact, r kv.Reader, risks atRisk) {
	retired := members.Retired(r)
	for _, c := range contacts {
		if retired[c.Site] {
			if !c.Up {
				continue
			}
			s.Warn("site %s is retired, but running", c.Site)
		}
		c = c.Serving()
		peer := api.PeerStatus{
			Site: c.Site, InContact: c.Up, Seconds: time.Since(c.Since).Round(time.Second).Seconds(),
			RoundTripMS: float64(c.RTT.Microseconds()) / 1000, Problem: c.Problem,
		}
		risks.count(&peer, r, c)
		s.Peers = append(s.Peers, peer)
		if said := risks.onDisks[c.Site]; said != "" {
			s.Warn("%s", said)
		}
		if !c.Up {
			s.Warn("site %s is out of contact", c.Site)
		}
		if c.ClockAhead.Abs() > clockTolerance {
			s.Warn("the clock of site %s differs from this site's by %v", c.Site, c.ClockAhead.Round(time.Minute))
		}
	}
}

// Replication is the Section on what the site is fetching. It must follow Catalog and Room.
func Replication(ask func(context.Context) (*api.Replication, error)) Section {
	return func(ctx context.Context, s *api.SiteStatus) error {
		report, err := promptly(ctx, ask)
		if err != nil {
			s.Warn("the state of replication is unknown: %v", err)
			return nil
		}
		if s.Snapshots.Pending == 0 && s.Snapshots.Lost+s.Snapshots.TrashLost > 0 {
			expectNothing(report)
		}
		s.Replication = report
		if report.Warning != "" && len(report.Links) > 0 {
			s.Warn("%s", report.Warning)
		}
		return nil
	}
}

// promptly gives up on an answer in time. A call that this node makes to itself would wait for its handler, and that for its locks.
func promptly[T any](ctx context.Context, ask func(context.Context) (*T, error)) (*T, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var answer *T
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = ask(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// expectNothing takes out of a report what was queued before its snapshots proved to be lost.
func expectNothing(r *api.Replication) {
	r.Fresh, r.Backlog, r.QueuedBytes, r.ETASeconds, r.Night.LeftBytes = 0, 0, 0, 0, 0
	for i := range r.Links {
		r.Links[i].BacklogBytes = 0
	}
}
