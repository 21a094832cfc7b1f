package usage

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// A backup has grown if it added growthFactor times as much as any of the
	// host's before it, of which at least leastCompared and at most maxCompared count.
	growthFactor               = 4
	leastCompared, maxCompared = 2, 14
)

// Unlisted is what a host has added in the last night, and no snapshot in the catalog accounts for.
type Unlisted struct {
	// Stored is what its running and abandoned backups have added to this site, and Freed what its freed backups and its objects added.
	Stored, Freed uint64
	// Wire is what this site has offered of both to each other site.
	Wire uint64
}

// Unsaved returns what the catalog lacks of each host's last night.
func (s *Service) Unsaved(ctx context.Context) (map[string]Unlisted, error) {
	byHost, err := consensus.CallLeader(ctx, s.Group, s.Client, unsavedMethod, nil)
	if err != nil {
		return nil, err
	}
	return *byHost, nil
}

func (s *Service) usage(ctx context.Context, req *api.UsageRequest) (*[]api.HostUsage, error) {
	pattern := cmp.Or(req.Hosts, "*")
	if err := glob.Check(pattern); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	unsaved, err := s.Unsaved(ctx)
	if err != nil {
		return nil, err
	}
	contacts, err := s.Gossip.LeaderContacts(ctx)
	if err != nil {
		return nil, err
	}
	var all []api.HostUsage
	s.Group.Look(func(r kv.Reader) { all = s.Fleet.measure(s.Catalog, r, clock.Now(), unsaved, clocksOf(contacts)) })
	all = slices.DeleteFunc(all, func(u api.HostUsage) bool { return !glob.Match(pattern, u.Host) || !rpc.Caller(ctx).Sees(u.Host) })
	return &all, nil
}

// Measure returns every host's usage, the largest first. It takes each backup's date as it is, and so reads no snapshot.
func (f *Fleet) Measure(c *catalog.Catalog, r kv.Reader, now time.Time, unsaved map[string]Unlisted) []api.HostUsage {
	return f.measure(c, r, now, unsaved, nil)
}

// measure is Measure that dates each backup as a quota does, unless others is nil.
func (f *Fleet) measure(c *catalog.Catalog, r kv.Reader, now time.Time, unsaved map[string]Unlisted, others clocks) []api.HostUsage {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.update(c, r, now, 0)
	wouldFree := f.wouldFree()
	names := slices.AppendSeq(slices.Collect(maps.Keys(wouldFree)), maps.Keys(unsaved))
	slices.Sort(names)
	all, limits, placed, total := []api.HostUsage{}, loadQuotas(r), c.Mesh.Placement(r), uint64(0)
	ran := c.Trash.Elapsed(r)
	for _, host := range slices.Compact(names) {
		costs := f.costs.Values[host].recent
		if others != nil {
			costs = others.redated(r, host, costs, now, ran)
		}
		u, _ := measureHost(costs, now, unsaved[host])
		copies := max(len(placed.Keepers(host)), 1) - 1
		u.Host, u.WANBytes, u.WouldFreeBytes = host, u.WANBytes*uint64(copies), wouldFree[host]
		if quota := limits.of(host); quota != nil {
			u.Quota, u.QuotaBytes = quota.Name, quota.NightlyBytes
		}
		all = append(all, u)
		total += u.AddedBytes
	}
	for i := range all { // A tiny host's growth is nobody's concern.
		all[i].Grown = all[i].Grown && all[i].AddedBytes >= total/uint64(len(all))/growthFactor
	}
	slices.SortFunc(all, func(a, b api.HostUsage) int {
		return cmp.Or(cmp.Compare(b.AddedBytes, a.AddedBytes), strings.Compare(a.Host, b.Host))
	})
	return all
}

// GrownIn returns a test for the datasets in which a host has grown, after Measure has found that. If
// an unfinished backup is the cause, that may be any of them.
func (f *Fleet) GrownIn(c *catalog.Catalog, r kv.Reader, host string, now time.Time, unsaved Unlisted) func(dataset string) bool {
	f.mu.Lock()
	_, snapshots := measureHost(f.costs.Values[host].recent, now, unsaved)
	f.mu.Unlock()
	datasets := map[string]bool{}
	for _, id := range snapshots {
		e, _ := c.Snapshots.Lookup(r, id)
		datasets[e.Snapshot.Dataset] = true
	}
	return func(dataset string) bool { return len(datasets) == 0 || datasets[dataset] }
}

// measureHost also returns the last night's snapshots that added far more than usual.
func measureHost(costs []catalog.Cost, now time.Time, unsaved Unlisted) (u api.HostUsage, grown []record.ID) {
	u = api.HostUsage{AddedBytes: unsaved.Stored + unsaved.Freed, UnsavedBytes: unsaved.Stored, WANBytes: unsaved.Wire}
	// The last night ends with the newest backup, if that is not late.
	var recent []catalog.Cost
	end, tonight := now, 0
	var earliest time.Time
	for i, cost := range costs {
		if len(recent) == 0 && unsaved.Stored == 0 && now.Sub(cost.Time) < api.DefaultLateAfter {
			end = cost.Time
		}
		age := end.Sub(cost.Time)
		if age > api.Night+week && len(recent) >= tonight+leastCompared {
			break
		}
		recent = costs[:i+1]
		switch {
		case age <= api.Night:
			u.AddedBytes, u.WANBytes = u.AddedBytes+cost.Bytes, u.WANBytes+cost.WireBytes
			tonight++
		case age <= api.Night+week && !cost.First:
			u.UsualBytes, earliest = u.UsualBytes+cost.Bytes, cost.Time
		}
	}
	if !earliest.IsZero() {
		u.UsualBytes /= uint64(max(1, end.Sub(earliest).Round(24*time.Hour)/(24*time.Hour)))
	}
	u.Grown = dwarfs(unsaved.Stored, recent)
	for i, cost := range recent[:tonight] {
		sudden := dwarfs(cost.Bytes, recent[i+1:])
		u.Grown = u.Grown || sudden
		if sudden || dwarfs(cost.Bytes, recent[tonight:]) { // One that grew must not hide the next.
			grown = append(grown, cost.Snapshot)
		}
	}
	return u, grown
}

// dwarfs reports whether a backup added far more than any of the earlier ones. A first backup says nothing of what is usual.
func dwarfs(added uint64, earlier []catalog.Cost) bool {
	compared := 0
	for _, cost := range earlier[:min(len(earlier), maxCompared)] {
		if cost.First {
			continue
		}
		if added <= growthFactor*cost.Bytes {
			return false
		}
		compared++
	}
	return compared >= leastCompared
}
