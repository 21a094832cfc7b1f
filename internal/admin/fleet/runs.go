package fleet

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/observe/failures"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// A page of runs ends with the host at which it has pageRuns saved ones, or with its pageHosts-th host.
const pageRuns, pageHosts = 20000, 4000

// Runs serves api.ListRuns.
func (s *Service) Runs(ctx context.Context, req *api.RunsRequest) (*api.RunsResponse, error) {
	pattern, err := ownHost(ctx, req.Hosts)
	if err != nil {
		return nil, err
	}
	asked, all := !req.Ask.IsZero(), req.Ask.IsZero() && !req.Running && !req.Failed
	q := inquiry{
		Hosts: []string{cmp.Or(pattern, "*")}, After: req.After, Ask: api.Ask{Key: req.Ask}, Since: req.Since,
		Runs: all || asked || req.Running, Failed: all || req.Failed, asker: rpc.Caller(ctx),
	}
	resp := new(api.RunsResponse)
	var saved []api.Run
	// The catalog is read last, so that a run which ends meanwhile is not lost between the two. So a first look finds the page's end.
	if q.Failed {
		s.Group.Look(func(r kv.Reader) { q.Last = s.pageEnd(r, &q) })
	}
	heard, now := s.askMesh(ctx, q), clock.Now().UTC()
	if q.Failed {
		if err := s.Group.Read(ctx, func(r kv.Reader) error {
			if all {
				saved = s.saved(r, &q, now)
			}
			heard.Failed = append(heard.Failed, s.standing(r, &q, now, heard.Failed)...)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	matches := q.matcher()
	told := onceEach(heard.Failed)
	for _, seen := range heard.latest() {
		if matches(seen.Host) {
			told = append(told, seen.runs(now, asked)...)
		}
	}
	resp.Runs = slices.DeleteFunc(joinSaved(saved, told), func(run api.Run) bool { return !matches(run.Host) })
	slices.SortFunc(resp.Runs, func(a, b api.Run) int {
		return cmp.Or(strings.Compare(a.Host, b.Host), a.Compare(b))
	})
	resp.Next, resp.Unheard = q.Last, heard.Unheard
	return resp, nil
}

// runs returns those that are running, one for each agent and dataset, and if they were asked for also those that have ended.
func (seen *sighting) runs(now time.Time, ended bool) (runs []api.Run) {
	// An agent's run is also a backup that has begun, so those come last, and stand for any agent.
	for _, a := range append(seen.Agents, agentSighting{Runs: seen.Begun}) {
		for _, r := range a.Runs {
			run := api.Run{
				Host: seen.Host, Dataset: r.Job, State: r.State, Started: now.Add(-r.Age), Snapshot: r.Snapshot,
				Message: string(r.Message), Progress: r.Progress, Agent: a.Instance,
			}
			same := func(shown api.Run) bool {
				return shown.State == api.RunRunning && shown.Dataset == r.Job && (shown.Agent == a.Instance || a.Instance.IsZero())
			}
			if r.State == api.RunRunning && !slices.ContainsFunc(runs, same) {
				runs = append(runs, run)
			} else if r.State != api.RunRunning && ended {
				run.Ended = run.Started.Add(r.Took)
				runs = append(runs, run)
			}
		}
	}
	return runs
}

// datasets calls visit for the datasets of an inquiry's hosts, in order, until it returns false.
func (s *Service) datasets(r kv.Reader, q *inquiry, visit func(catalog.DatasetName) bool) {
	from, only, matches := q.After, "", q.matcher()
	if len(q.Hosts) == 1 && !glob.HasMeta(q.Hosts[0]) {
		from, only = max(from, q.Hosts[0]), q.Hosts[0]
	}
	for name := range s.Catalog.Snapshots.Datasets(r, catalog.DatasetName{Host: from}) {
		if last := cmp.Or(only, q.Last); last != "" && name.Host > last || matches(name.Host) && !name.OfBucket() && !visit(name) {
			return
		}
	}
}

// pageEnd returns the last host of a page, or "" if that has all the rest. It reckons with a run a day for each dataset.
func (s *Service) pageEnd(r kv.Reader, q *inquiry) (last string) {
	const day, mostKept = 24 * time.Hour, 100
	perDataset := int(min(cmp.Or(q.Since, mostKept*day)/day+1, mostKept))
	host, hosts, runs := "", 0, 0
	s.datasets(r, q, func(name catalog.DatasetName) bool {
		if name.Host != host && (hosts == pageHosts || runs >= pageRuns) {
			last = host
		} else if name.Host != host {
			host, hosts = name.Host, hosts+1
		}
		runs += perDataset
		return last == ""
	})
	return last
}

// saved returns the runs whose snapshots the catalog has, also in the trash.
func (s *Service) saved(r kv.Reader, q *inquiry, now time.Time) (runs []api.Run) {
	s.datasets(r, q, func(name catalog.DatasetName) bool {
		old := 0
		for e := range s.Catalog.Snapshots.Dataset(r, name.Host, name.Dataset) {
			snapshot := &e.Snapshot
			if q.Since > 0 && now.Sub(snapshot.Time) > q.Since {
				if old++; old == 2 { // One may have been dated by a wrong clock.
					break
				}
			} else if !snapshot.Imported {
				run := api.Run{Host: name.Host, Dataset: name.Dataset, State: api.RunSaved, Started: snapshot.Started, Ended: snapshot.Time, Snapshot: e.ID}
				if run.Started.IsZero() {
					run.Started = run.Ended
				}
				if snapshot.Omitted > 0 {
					run.State, run.Message = api.RunPartial, record.WhyPartial(snapshot.Omitted, snapshot.Annotations[record.NoteGaps])
				}
				runs = append(runs, run)
			}
		}
		return true
	})
	return runs
}

// standing returns the failures that the catalog has and no site has told of, as when their site is away.
func (s *Service) standing(r kv.Reader, q *inquiry, now time.Time, told []api.Run) (runs []api.Run) {
	type identity struct {
		host string
		time int64
	}
	known, matches, records := map[identity]bool{}, q.matcher(), failures.Book{Catalog: s.Catalog}.Records(r)
	for _, run := range told {
		known[identity{run.Host, run.Ended.Unix()}] = true
	}
	for host := range records.All {
		if !matches(host) {
			continue
		}
		all, _ := records.Read(host)
		for _, f := range all {
			if !known[identity{host, f.Time.Unix()}] && (q.Since == 0 || now.Sub(f.Time) <= q.Since) {
				runs = append(runs, api.Run{
					Host: host, Dataset: f.Dataset, State: api.RunFailed, Started: f.Time, Ended: f.Time, Message: string(f.Message), Failure: f.Told,
				})
			}
		}
	}
	return runs
}

// onceEach keeps the first of the failures that have one key, since a host tells of one again if no answer has come.
func onceEach(failed []api.Run) []api.Run {
	seen := map[[2]string]bool{}
	return slices.DeleteFunc(failed, func(run api.Run) bool {
		key := [2]string{run.Host, string(run.Failure[:])}
		repeats := seen[key]
		seen[key] = !run.Failure.IsZero()
		return repeats
	})
}

// joinSaved lists a run that has saved its snapshot only once, if it has then failed or its hook after still runs.
func joinSaved(saved, told []api.Run) []api.Run {
	known := map[[2]string]bool{}
	for _, run := range told {
		known[[2]string{run.Host, string(run.Snapshot[:])}] = true
	}
	return append(slices.DeleteFunc(saved, func(run api.Run) bool { return known[[2]string{run.Host, string(run.Snapshot[:])}] }), told...)
}

// Hosts serves api.ListHosts.
func (s *Service) Hosts(ctx context.Context, req *api.HostsRequest) (*api.HostsResponse, error) {
	pattern, err := ownHost(ctx, req.Hosts)
	if err != nil {
		return nil, err
	}
	q := inquiry{Hosts: []string{cmp.Or(pattern, "*")}, Stored: true, asker: rpc.Caller(ctx)}
	heard, now, matches := s.askMesh(ctx, q), clock.Now().UTC(), q.matcher()
	hosts := map[string]api.Host{}
	s.eachEnrolled(func(host string, _ bool) {
		if matches(host) {
			hosts[host] = api.Host{}
		}
	})
	s.Group.Look(func(r kv.Reader) {
		s.datasets(r, &q, func(name catalog.DatasetName) bool {
			h := hosts[name.Host]
			for e := range s.Catalog.Snapshots.Dataset(r, name.Host, name.Dataset) {
				if e.Snapshot.Time.After(h.LastBackup) {
					h.LastBackup = e.Snapshot.Time
				}
				break
			}
			hosts[name.Host] = h
			return true
		})
		register := access.Register{Catalog: s.Catalog}
		retired := retention.Retired(r, register.Enrolment)
		for name, h := range hosts {
			_, h.Retired = retired[name]
			h.Revoked = register.HostRevoked(r, name)
			hosts[name] = h
		}
	})
	resp, book, latest := &api.HostsResponse{Unheard: heard.Unheard}, s.current(), heard.latest()
	for _, name := range slices.Sorted(maps.Keys(hosts)) {
		h := hosts[name]
		h.Name, h.LastSeen, h.Jobs = name, h.LastBackup, []string{}
		if seen, known := latest[name]; known && seen.Seen >= 0 {
			h.Version, h.Agent = seen.Version, seen.connected() && !h.Revoked
			h.LastSeen = slices.MaxFunc([]time.Time{h.LastBackup, now.Add(-seen.Seen)}, time.Time.Compare)
		}
		for _, j := range book.Of(name) {
			h.Jobs = append(h.Jobs, j.Name)
		}
		resp.Hosts = append(resp.Hosts, h)
	}
	return resp, nil
}
