package latest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Fleet is the backup jobs of many hosts, and the sites that can restore them.
type Fleet struct {
	among api.LatestRequest
	hosts []string
	// LastGood has Locate and Each take a job's last good snapshot, and not its newest.
	LastGood bool
	// Jobs has the newest snapshot that any site knows of each, by host and dataset.
	Jobs []api.SnapshotInfo
	// Unmatched are the hosts and patterns that have none.
	Unmatched []string
	// Later has those of today's jobs that a time in the request leaves with no snapshot.
	Later []api.SnapshotInfo
	// Idle has the jobs that used to run beside those in Jobs, and are left out since they have not run lately.
	Idle []api.SnapshotInfo
	// Undecided has the datasets that may have another job with the request's paths, or a newer snapshot of one.
	Undecided []Absence
	// replaced is sorted like Jobs.
	replaced []api.SnapshotInfo

	mu sync.Mutex
	// sites leaves out those that were unreachable, or each host would wait for them again.
	sites       []*client.Site
	unreachable []string
	warn        func(error)
}

// FindFleet asks all sites for the jobs of the hosts that match, since each may know of some that the others don't.
func FindFleet(ctx context.Context, sites []*client.Site, others Others, among api.LatestRequest, hosts []string, warn func(error)) (*Fleet, error) {
	for _, pattern := range hosts {
		if err := glob.Check(pattern); err != nil {
			return nil, err
		}
	}
	f := &Fleet{among: among, hosts: hosts, sites: sites, unreachable: []string{}, warn: warn}
	if len(hosts) == 1 {
		among.HostPattern = hosts[0]
	}
	known, err := f.list(ctx, among, others)
	if err != nil {
		return nil, err
	}
	jobs, unmatched := merge(known, hosts)
	f.Jobs, f.replaced, f.Idle, f.Unmatched = jobs.Current, jobs.Replaced, jobs.Idle, unmatched
	f.noteUndecided(known.Undecided)
	if among.Before.IsZero() {
		return f, nil
	}
	among.Before = time.Time{}
	if known, err = f.list(ctx, among, NoOthers); err != nil {
		return nil, err
	}
	today, _ := merge(known, hosts)
	for _, job := range today.Current {
		if !f.hadAlready(&job.Snapshot, today.Current) {
			f.Later = append(f.Later, job)
		}
	}
	return f, nil
}

// hadAlready reports whether one of today's jobs is among those of the past, or may have come from one whose paths have changed since.
func (f *Fleet) hadAlready(s *record.Snapshot, today []api.SnapshotInfo) bool {
	return slices.ContainsFunc(slices.Concat(ofDataset(f.Jobs, s.Host, s.Dataset), f.Replaced(s.Host, s.Dataset)), func(past api.SnapshotInfo) bool {
		job := past.Snapshot.Job()
		goesOn := slices.ContainsFunc(ofDataset(today, s.Host, s.Dataset), func(other api.SnapshotInfo) bool { return other.Snapshot.Job() == job })
		return job == s.Job() || !goesOn && api.SharesSources(&past.Snapshot, s)
	})
}

// list returns what all sites say, one after the other. It takes on the others that they name.
func (f *Fleet) list(ctx context.Context, among api.LatestRequest, others Others) (known api.JobsResponse, err error) {
	var sites []*client.Site
	var lists []api.JobsResponse
	var errs []error
	for more := f.reachable(); len(more) > 0; more = others(sites) {
		sites, lists, errs = append(sites, more...), append(lists, make([]api.JobsResponse, len(more))...), append(errs, make([]error, len(more))...)
		var asking sync.WaitGroup
		for i := len(sites) - len(more); i < len(sites); i++ {
			asking.Go(func() { lists[i], errs[i] = listJobs(ctx, sites[i], among) })
		}
		asking.Wait()
	}
	f.mu.Lock()
	f.sites = sites
	f.mu.Unlock()
	for i, err := range errs {
		if rpc.CodeOf(err) == rpc.Denied || !slices.Contains(errs, nil) {
			return known, err
		}
		if err != nil {
			f.drop(ctx, sites[i], err)
		}
		lists[i].Undecided = slices.DeleteFunc(lists[i].Undecided, func(s api.SnapshotInfo) bool {
			// A site that lists it has read its manifest, and itself names what that leaves open.
			return !slices.Contains(s.Sites, sites[i].Name) && slices.ContainsFunc(sites, func(lister *client.Site) bool {
				at := slices.Index(sites, lister)
				return slices.Contains(s.Sites, lister.Name) && errs[at] == nil && !lists[at].Rebuilding
			})
		})
		addJobs(&known, &lists[i])
	}
	return known, nil
}

func listJobs(ctx context.Context, site *client.Site, among api.LatestRequest) (all api.JobsResponse, err error) {
	for req := (&api.JobsRequest{Among: among, Now: cmp.Or(among.Before, time.Now())}); ; {
		page, err := client.Call(ctx, site, api.ListJobs, req)
		if err != nil {
			return all, err
		}
		site.SetMesh(page.Sites)
		addJobs(&all, page)
		req.After = page.Next
		if page.Next == [2]string{} {
			return all, nil
		}
	}
}

func addJobs(to, more *api.JobsResponse) {
	to.Jobs, to.Replaced, to.Idle = append(to.Jobs, more.Jobs...), append(to.Replaced, more.Replaced...), append(to.Idle, more.Idle...)
	to.Undecided, to.Rebuilding = append(to.Undecided, more.Undecided...), to.Rebuilding || more.Rebuilding
}

// merge keeps the jobs of the hosts that match, each once. A job is replaced if a site that knows its newest snapshot says so, and idle if all of those do.
func merge(known api.JobsResponse, hosts []string) (jobs record.Jobs[api.SnapshotInfo], unmatched []string) {
	isCurrent, isReplaced := map[record.ID]bool{}, map[record.ID]bool{}
	for _, job := range known.Jobs {
		isCurrent[job.ID] = true
	}
	for _, job := range known.Replaced {
		isReplaced[job.ID] = true
	}
	used := map[string]bool{}
	patterns := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return !glob.HasMeta(host) })
	for _, host := range hosts {
		used[host] = false
	}
	all, verdicts := slices.Concat(known.Jobs, known.Replaced, known.Idle), map[record.ID]record.Verdict{}
	for _, job := range all {
		verdicts[job.ID] = verdicts[job.ID].Merge(job.Verdict)
	}
	byDataset := map[[2]string][]api.SnapshotInfo{}
	for _, job := range all {
		job.Verdict = verdicts[job.ID]
		host := job.Snapshot.Host
		_, wanted := used[host]
		if wanted {
			used[host] = true
		}
		for _, pattern := range patterns {
			if glob.Match(pattern, host) {
				wanted, used[pattern] = true, true
			}
		}
		if name := [2]string{host, job.Snapshot.Dataset}; wanted {
			byDataset[name] = append(byDataset[name], job)
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(byDataset), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		slices.SortFunc(byDataset[name], func(a, b api.SnapshotInfo) int { return b.Compare(&a) })
		type jobOfMachine struct {
			record.Job
			record.Machine
		}
		seen, cloned := map[jobOfMachine]bool{}, slices.ContainsFunc(byDataset[name], func(job api.SnapshotInfo) bool { return job.Cloned })
		for i, job := range byDataset[name] {
			job.Cloned = cloned
			own := jobOfMachine{job.Snapshot.Job(), job.History().Machine}
			switch {
			case seen[own]:
			case i > 0 && isReplaced[job.ID]:
				jobs.Replaced = append(jobs.Replaced, job)
			case i > 0 && !isCurrent[job.ID]:
				jobs.Idle = append(jobs.Idle, job)
			default:
				jobs.Current = append(jobs.Current, job)
			}
			seen[own] = true
		}
	}
	return jobs, slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return used[host] })
}

// Has reports whether a dataset has a job, or with an empty name whether the host has one.
func (f *Fleet) Has(host, dataset string) bool {
	return len(ofDataset(f.Jobs, host, dataset)) > 0
}

// Replaced returns the jobs of a dataset whose place those in Jobs seem to have taken, the newest first.
func (f *Fleet) Replaced(host, dataset string) []api.SnapshotInfo {
	return ofDataset(f.replaced, host, dataset)
}

// ofDataset returns the part of a sorted list that is of a dataset, or with an empty name of a host.
func ofDataset(jobs []api.SnapshotInfo, host, dataset string) []api.SnapshotInfo {
	compare := func(job api.SnapshotInfo, dataset string) int {
		return cmp.Or(cmp.Compare(job.Snapshot.Host, host), cmp.Compare(job.Snapshot.Dataset, cmp.Or(dataset, job.Snapshot.Dataset)))
	}
	first, _ := slices.BinarySearchFunc(jobs, dataset, compare)
	end := first
	for end < len(jobs) && compare(jobs[end], dataset) == 0 {
		end++
	}
	return jobs[first:end]
}

// Datasets yields where each dataset's jobs begin and end.
func (f *Fleet) Datasets() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		first := 0
		for end := 1; end <= len(f.Jobs); end++ {
			if s := &f.Jobs[first].Snapshot; end < len(f.Jobs) && f.Jobs[end].Snapshot.Host == s.Host && f.Jobs[end].Snapshot.Dataset == s.Dataset {
				continue
			}
			if !yield(first, end) {
				return
			}
			first = end
		}
	}
}

// Locate returns the newest snapshot of a job that can be had, with the sites in the
// order in which to ask them, and any newer one that can't be had.
func (f *Fleet) Locate(ctx context.Context, job *api.SnapshotInfo) (found *api.SnapshotInfo, sites []*client.Site, missed *api.SnapshotInfo, err error) {
	if found = job; !f.passesOver(job) {
		found, sites, missed, err = f.locateNewest(ctx, job)
	}
	if err != nil || !f.passesOver(found) {
		return found, sites, missed, err
	}
	good, err := f.lastGood(ctx, found)
	return good.SnapshotInfo, good.Sites, missed, err
}

// requestFor narrows the fleet's request to one job.
func (f *Fleet) requestFor(job *api.SnapshotInfo) api.LatestRequest {
	req, h := f.among, job.History()
	req.Host, req.Dataset, req.Machine, req.Job = h.Host, h.Dataset, cmp.Or(h.Machine, req.Machine), job.Snapshot.Job()
	return req
}

func (f *Fleet) locateNewest(ctx context.Context, job *api.SnapshotInfo) (found *api.SnapshotInfo, sites []*client.Site, missed *api.SnapshotInfo, err error) {
	req := f.requestFor(job)
	found, sites, missed, err = f.locate(ctx, job, req)
	if err != nil && ctx.Err() == nil { // Its paths may be new, and an earlier job have had some of them.
		req.Job, req.Sharing = record.Job{}, job.Snapshot.Paths
		if other, sites, _, err := f.locate(ctx, job, req); err == nil && other.Compare(job) < 0 {
			return other, sites, job, nil
		}
	}
	return found, sites, missed, err
}

// maxStandIns bounds the jobs in which the sources of one that can't be had are looked for.
const maxStandIns = 16

// StandIns is for a job of which nothing can be had. It returns the newest snapshots of other jobs that have those of its sources which are not at hand.
func (f *Fleet) StandIns(ctx context.Context, job *api.SnapshotInfo, atHand []*api.SnapshotInfo) (more []api.SnapshotInfo) {
	req := f.among
	req.Host, req.Dataset, req.Sharing = job.Snapshot.Host, job.Snapshot.Dataset, job.Snapshot.Paths
	take := func(s *record.Snapshot) (helps bool) {
		rest := slices.DeleteFunc(slices.Clone(req.Sharing), func(path []byte) bool { return api.Encloses(s, string(path)) })
		helps, req.Sharing = len(rest) < len(req.Sharing), rest
		req.ExceptJobs = append(req.ExceptJobs, api.DatasetJob{Dataset: s.Dataset, Job: s.Job()})
		return helps
	}
	req.ExceptJobs = []api.DatasetJob{{Dataset: req.Dataset, Job: job.Snapshot.Job()}}
	for _, info := range atHand {
		take(&info.Snapshot)
	}
	for i := 0; i < maxStandIns && len(req.Sharing) > 0; i++ {
		found, _, _, err := f.locate(ctx, job, req)
		if err != nil {
			break // The job counts as stale or failed anyway.
		}
		if take(&found.Snapshot) {
			more = append(more, *found)
		}
	}
	return more
}

func (f *Fleet) locate(ctx context.Context, job *api.SnapshotInfo, req api.LatestRequest) (found *api.SnapshotInfo, sites []*client.Site, missed *api.SnapshotInfo, err error) {
	sites = f.reachable()
	all := askUntilAgreed(ctx, req, func(req *api.LatestRequest) replies {
		return pollFor(ctx, sites, req, job)
	})
	for _, r := range all {
		if len(all.answered()) > 0 && errors.Is(r.err, client.ErrUnreachable) {
			f.drop(ctx, r.site, r.err)
		}
	}
	best, missed := all.newest()
	if best == nil || best.Listed.Undecided || !slices.ContainsFunc(all.answered(), func(r *reply) bool { return !r.Stale }) {
		_, err := all.decide(false)
		return nil, nil, nil, err
	}
	if missed == nil && job.Compare(best.Listed) > 0 && (len(f.Unreachable()) > 0 || all.lackHolderOf(job)) {
		missed = job // The site that knew of it has gone since.
	}
	if missed == nil && best.Rebuilding != "" {
		f.warn(fmt.Errorf("%s may have a newer snapshot, since %s", req.Host, best.Rebuilding))
	}
	return best.Listed, all.nearestWith(best.Listed.ID), missed, nil
}

// drop stops asking a site until it answers again or ctx ends, unless it is the last.
func (f *Fleet) drop(ctx context.Context, site *client.Site, why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if at := slices.Index(f.sites, site); at >= 0 && len(f.sites) > 1 {
		f.sites = slices.Delete(slices.Clone(f.sites), at, at+1)
		if IsRetired(site, f.sites) {
			return
		}
		go f.awaitReturn(ctx, site)
		if slices.Contains(f.unreachable, site.Name) {
			return
		}
		f.unreachable = append(f.unreachable, site.Name)
		f.warn(fmt.Errorf("%w; it may have newer snapshots than the others know of", why))
	}
}

// Unreachable names the sites that have failed to answer.
func (f *Fleet) Unreachable() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.unreachable
}
