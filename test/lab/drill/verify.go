package drill

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// mostRestores bounds the restores at each site at the end. `check` covers the rest.
func (c Config) mostRestores() int {
	if c.Small {
		return 4
	}
	if c.Simulator != nil {
		return 20 // It has one core, and many seeds.
	}
	return 200
}

// quietly records a time without faults or writes, for which the caller
// vouches. It waits for the sites to agree before body and after it.
func (w *workload) quietly(ctx context.Context, body func()) error {
	quiet := checker.Event{Kind: checker.Quiet}
	w.history.Begin(&quiet)
	agreed := w.agree(ctx)
	if agreed {
		body()
		agreed = w.agree(ctx)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	w.history.End(&quiet)
	if !agreed {
		return errBroken
	}
	return nil
}

func (w *workload) agree(ctx context.Context) bool {
	return w.eventually(ctx, func() bool {
		start := w.history.Now()
		each(w.sites, func(site string) {
			w.listRules(ctx, site)
			w.list(ctx, site, "")
			w.reportFailed(ctx, site)
		})
		return checker.Agreed(w.history.History(), start)
	})
}

// eventually polls until done, or until the time to settle is up.
func (w *workload) eventually(ctx context.Context, done func() bool) bool {
	for deadline := time.Now().Add(w.Settle); !done(); {
		if time.Now().After(deadline) || !sleep(ctx, 500*time.Millisecond) {
			return false
		}
	}
	return true
}

// verify ends a drill: once the sites agree, each collects, and then checks and restores what it lists.
func (w *workload) verify(ctx context.Context, shortTrash bool) error {
	w.say("waiting for the sites to agree")
	return w.quietly(ctx, func() {
		if w.Simulator != nil {
			w.Simulator.CheckVerdicts(ctx, w.sites, w.Settle)
		}
		w.say("collecting, checking and restoring at every site")
		if w.does("gc") && shortTrash {
			sleep(ctx, trash)
		}
		each(w.sites, func(site string) {
			if w.does("gc") {
				w.eventually(ctx, func() bool { return len(w.gc(ctx, site).WaitingFor) == 0 || !shortTrash })
			}
			if w.does("check") {
				w.check(ctx, site, true)
			}
			listed := w.list(ctx, site, "")
			w.stream(sampleStream+slices.Index(w.sites, site)).Shuffle(len(listed), func(i, j int) { listed[i], listed[j] = listed[j], listed[i] })
			inParallel(listed[:min(len(listed), w.mostRestores())], func(s checker.Snapshot) { w.restoreSnapshot(ctx, site, s) })
		})
	})
}

// inParallel calls f for every item, a few at a time.
func inParallel[T any](items []T, f func(T)) {
	var wg sync.WaitGroup
	for part := range slices.Chunk(items, len(items)/4+1) {
		wg.Go(func() {
			for _, item := range part {
				f(item)
			}
		})
	}
	wg.Wait()
}

// reclaim expires everything, also what was lost with a site, and records how much of each site's space stays in use.
func (s *saboteur) reclaim(ctx context.Context, buckets repositories) error {
	if !s.does("reclaim") || !s.does("forget") || !s.does("gc") {
		return nil
	}
	s.say("expiring everything")
	held := map[string]bool{}
	for _, e := range s.history.History().Events {
		held[e.ID] = held[e.ID] || e.Kind == checker.Hold
	}
	limits := map[*mesh.Site]int64{}
	for _, site := range s.mesh.Sites {
		limits[site] = s.shardBytes(site) / 20
	}
	if largest := slices.Max(slices.Collect(maps.Values(limits))); s.does(Placement) { // A site may have dropped nearly all already.
		for site := range limits {
			limits[site] = largest
		}
	}
	first := s.sites[0]
	each(buckets, func(r *repository) { r.empty(ctx, first) })
	listed, lost := s.listAnywhere(ctx), s.lost(ctx, first)
	inParallel(append(listed, lost...), func(snapshot checker.Snapshot) {
		if held[snapshot.ID] {
			s.mark(ctx, checker.Unhold, first, snapshot.ID)
		}
		s.eventually(ctx, func() bool {
			refusal := s.mark(ctx, checker.Forget, first, snapshot.ID).Error
			lostPoint := snapshot.Host == repositoryHost && slices.ContainsFunc(lost, func(l checker.Snapshot) bool { return l.ID == snapshot.ID })
			if lostPoint && !held[snapshot.ID] && strings.Contains(refusal, "is held") {
				s.mark(ctx, checker.Unhold, first, snapshot.ID) // A site holds the restore points of a clash by itself.
				return false
			}
			return !strings.Contains(refusal, "is locked until")
		})
	})
	return s.quietly(ctx, func() {
		each(s.mesh.Sites, func(site *mesh.Site) {
			usage := checker.Event{Kind: checker.Usage, Site: site.Name, Limit: limits[site]}
			s.history.Begin(&usage)
			s.eventually(ctx, func() bool {
				each(buckets, func(r *repository) { r.forgetPoints(ctx, site.Name) })
				waiting := s.gc(ctx, site.Name).WaitingFor
				usage.Bytes, usage.Files = s.shardBytes(site), s.stateCopies(site)
				return len(waiting) == 0 && usage.Bytes <= usage.Limit && usage.Files <= 1
			})
			if ctx.Err() == nil {
				s.history.End(&usage)
			}
		})
	})
}

// shardBytes counts a node's copy of the site's state only as far as that is larger than the state in its data folder.
// It leaves out the reserve for deletes that even an empty node has.
func (s *saboteur) shardBytes(site *mesh.Site) (total int64) {
	const leastReserve = 4 << 20 // as the runbook says
	for _, node := range site.Nodes {
		var excess int64
		for _, f := range s.disks.Files(filepath.Join(node.DataDir, "consensus")) {
			excess -= f.Space
		}
		for _, f := range s.shardFiles(node) {
			if f.isStateCopy() {
				excess += f.Space - min(max(f.Space-f.Size, 0), leastReserve)
			} else {
				total += f.Space
			}
		}
		total += max(excess, 0)
	}
	return total
}

func (f File) isStateCopy() bool { return filepath.Base(filepath.Dir(f.Path)) == "state" }

// stateCopies returns the most copies of the site's state that any node has.
func (s *saboteur) stateCopies(site *mesh.Site) (most int) {
	for _, node := range site.Nodes {
		most = max(most, len(slices.DeleteFunc(s.shardFiles(node), func(f File) bool { return !f.isStateCopy() })))
	}
	return most
}
