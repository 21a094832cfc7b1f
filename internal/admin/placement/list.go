package placement

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/across"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

func (s *Service) list(ctx context.Context, req *api.PlacementRequest) (*[]api.PlacementState, error) {
	if err := trust.CheckName(req.Host); err != nil && req.Host != "" {
		return nil, rpc.Errorf(rpc.Invalid, "--host takes the name of one host: %w", err)
	}
	all := []api.PlacementState{}
	return &all, s.Group.Read(ctx, func(r kv.Reader) error {
		placed, unaware := s.Catalog.Mesh.Placement(r), s.unaware(r)
		for _, rule := range members.Rules(r) {
			state := api.PlacementState{
				PlacementRule: api.PlacementRule(rule), Keepers: keepersOf(placed, rule), Unaware: unaware[rule.Name],
				Missing: map[string]int{}, Surplus: map[string]int{},
			}
			if share := placed.Of(req.Host); req.Host == "" {
				all = append(all, state)
			} else if slices.Contains(share.Rules, rule.Name) {
				state.Keepers = share.Keepers
				all = append(all, state)
			}
		}
		if len(all) == 0 {
			return nil
		}
		for name := range s.Catalog.Snapshots.Datasets(r, catalog.DatasetName{Host: req.Host}) {
			if req.Host != "" && name.Host != req.Host {
				break
			}
			s.count(r, name, placed.Of(name.Host), all)
		}
		return nil
	})
}

// unaware returns the members that have not acknowledged each rule.
func (s *Service) unaware(r kv.Reader) map[string][]string {
	agreement, all := s.Catalog.Mesh.Agreement(r), map[string][]string{}
	for _, versions := range settings.Assigned(r, members.PlacementTopic) {
		var sites []string
		for _, change := range versions.Changes {
			sites = append(sites, agreement.Lacking(change.At)...)
		}
		slices.Sort(sites)
		all[versions.Name] = slices.DeleteFunc(slices.Compact(sites), func(site string) bool { return site == s.Catalog.Site })
	}
	return all
}

// count adds a dataset's snapshots to the states of its rules.
func (s *Service) count(r kv.Reader, name catalog.DatasetName, share members.Share, states []api.PlacementState) {
	if len(share.Rules) == 0 {
		return
	}
	missing, surplus := map[string]int{}, map[string]int{}
	for c := range s.copies(r, name, share) {
		for _, site := range share.Keepers {
			if c.due && !slices.Contains(c.Sites, site) {
				missing[site]++
			}
		}
		for _, site := range c.Sites {
			if !c.Expired() && !c.stays(site) {
				surplus[site]++
			}
		}
	}
	if record.IsSealsDataset(name.Dataset) {
		for _, site := range share.Keepers {
			if missing[site] == 0 && s.mayLackWrites(r, name, share, site, states) {
				missing[site]++
			}
		}
	}
	for _, state := range states {
		if !slices.Contains(share.Rules, state.Name) {
			continue
		}
		for site, n := range missing {
			state.Missing[site] += n
		}
		for site, n := range surplus {
			state.Surplus[site] += n
		}
	}
}

// mayLackWrites reports whether a keeper that has all known seals of a bucket may still not show all of its writes.
// It may have yet to merge those, or a former keeper may have more, since that has not heard of the rule or not sealed them.
func (s *Service) mayLackWrites(r kv.Reader, seals catalog.DatasetName, share members.Share, keeper string, states []api.PlacementState) bool {
	name, _ := record.BucketOf(seals.Dataset)
	id := bucket.ID{Owner: seals.Host, Name: name}
	if across.Unmerged(r, s.Catalog, id, keeper) || !share.Keeps(s.Catalog.Site) && !new(journal.Load(r, id)).IsSealed() {
		return true
	}
	mayWrite := func(site string) bool {
		for range s.Catalog.Buckets.SealsAt(r, id.Owner, id.Name, site) {
			return !share.Keeps(site)
		}
		return false
	}
	return slices.ContainsFunc(states, func(rule api.PlacementState) bool {
		return slices.Contains(share.Rules, rule.Name) && slices.ContainsFunc(rule.Unaware, mayWrite)
	})
}

// placedCopy is a snapshot under some rules.
type placedCopy struct {
	catalog.Entry
	share *members.Share
	// due means that each keeper fetches it, and recent that its origin keeps it even if that is no keeper.
	due, recent bool
}

func (c *placedCopy) stays(site string) bool {
	return c.share.Keeps(site) || c.recent && site == c.Snapshot.Origin
}

// copies yields a dataset's snapshots that have not been freed, newest first.
func (s *Service) copies(r kv.Reader, name catalog.DatasetName, share members.Share) func(func(*placedCopy) bool) {
	return func(yield func(*placedCopy) bool) {
		newer, succeeded := map[record.Job]int{}, map[record.ID]bool{}
		for e := range s.Catalog.Snapshots.Dataset(r, name.Host, name.Dataset) {
			c, job := &placedCopy{Entry: e, share: &share}, e.Snapshot.Job()
			if !e.Expired() {
				// A site passes older seals by, but a later one that was made apart lacks their writes.
				c.due = e.Snapshot.Kind != record.KindSeal || !succeeded[e.ID]
				c.recent = newer[job] < share.Recent && !name.OfBucket() && share.Allows(e.Snapshot.Origin)
				newer[job]++
			}
			for _, ancestor := range slices.Concat(e.Snapshot.Parents, e.Ancestors) {
				succeeded[ancestor] = true
			}
			if !yield(c) {
				return
			}
		}
	}
}
