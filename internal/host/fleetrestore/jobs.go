package fleetrestore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/text"
)

// planJobs plans a dataset's current jobs, and then the older ones that have something which those don't bring back.
func (d *datasetRestore) planJobs(ctx context.Context, jobs []api.SnapshotInfo) {
	for i := range jobs {
		d.planJob(ctx, &jobs[i])
	}
	replaced := d.Fleet.Replaced(jobs[0].Snapshot.Host, jobs[0].Snapshot.Dataset)
	for i := range replaced {
		if job := &replaced[i]; !d.plans(job) && d.needs(ctx, job) {
			d.planJob(ctx, job)
		}
	}
	for i := range jobs {
		if d.plans(&jobs[i]) {
			continue
		}
		var atHand []*api.SnapshotInfo
		for _, planned := range d.plan {
			atHand = append(atHand, planned.info)
		}
		for _, other := range d.Fleet.StandIns(ctx, &jobs[i], atHand) {
			d.planJob(ctx, &other)
		}
	}
}

// plans reports whether the plan has a snapshot of the same job.
func (d *datasetRestore) plans(job *api.SnapshotInfo) bool {
	return slices.ContainsFunc(d.plan, func(planned *locatedJob) bool { return planned.info.Snapshot.Job() == job.Snapshot.Job() })
}

// needs reports whether a job that seems replaced has to be restored all the same: the plan has no newer
// snapshot of one of its sources, or that leaves out some of it. It warns if that may be so.
func (d *datasetRestore) needs(ctx context.Context, job *api.SnapshotInfo) bool {
	successors, found := d.successorsOf(job)
	if !found {
		return true
	}
	s := &job.Snapshot
	gap, sure, err := d.leftOutOf(ctx, job, successors)
	warn := func(format string, args ...any) {
		d.Notify("warning: host %s, dataset %s: %s of %s, from an earlier job, "+format,
			append([]any{s.Host, s.Dataset, job.ID.Short(), text.Time(s.Time)}, args...)...)
	}
	switch {
	case err != nil:
		warn("is not restored, and may have files that the later one leaves out: %v", err)
	case sure:
		warn("is restored too, since the later one seems to leave out %s", gap)
		return true
	case gap != "":
		warn("has %s, which may have been deleted since, or left out; it is not restored", gap)
	}
	return false
}

// successorsOf returns for each source of a job the next snapshot in the plan that names it, or for "/" one that names them all.
func (d *datasetRestore) successorsOf(job *api.SnapshotInfo) (successors map[string]*locatedJob, found bool) {
	newer := slices.DeleteFunc(slices.Clone(d.plan), func(planned *locatedJob) bool { return planned.info.Compare(job) < 0 })
	slices.SortFunc(newer, func(a, b *locatedJob) int { return a.info.Compare(b.info) })
	if at := slices.IndexFunc(newer, func(successor *locatedJob) bool { return successor.info.Snapshot.NamesAllOf(&job.Snapshot) }); at >= 0 {
		return map[string]*locatedJob{"/": newer[at]}, true
	}
	successors = map[string]*locatedJob{}
	for _, source := range choose.SourcePaths(&job.Snapshot) {
		at := slices.IndexFunc(newer, func(successor *locatedJob) bool { return successor.layer.Names(source) })
		if at < 0 {
			return nil, false
		}
		successors[source] = newer[at]
	}
	return successors, true
}

// leftOutOf returns the path of a job that its successors are the likeliest to have left out, if there is any.
func (d *datasetRestore) leftOutOf(ctx context.Context, job *api.SnapshotInfo, successors map[string]*locatedJob) (gap string, sure bool, err error) {
	info, sites, missed, err := d.Fleet.Locate(ctx, job)
	if err != nil {
		return "", false, err
	}
	if missed != nil && info.Snapshot.Job() != job.Snapshot.Job() {
		return "", false, errors.New("no reachable site has it")
	}
	for source, successor := range successors {
		at, sure, err := choose.LeftOut(ctx, choose.Open(*info, "/", sites, d.warn), choose.Open(*successor.info, "/", successor.sites, d.warn), source)
		if err != nil || sure {
			return at, sure, err
		}
		if at != "" && (gap == "" || at < gap) {
			gap = at
		}
	}
	return gap, false, nil
}

// dropUnmatched takes out of the sorted plan each job that differs from a newer one only in names that have been deleted since:
// those that the same wildcards matched, or that the newer backup found gone.
func (d *datasetRestore) dropUnmatched(ctx context.Context) {
	newest := map[string]*locatedJob{}
	for _, job := range slices.Backward(slices.Clone(d.plan)) {
		patterns := job.info.Snapshot.Annotations[record.NotePatterns]
		successor := newest[patterns]
		sameWildcards := patterns != "" && successor != nil
		if !sameWildcards {
			newest[patterns] = job
			at := slices.IndexFunc(d.plan, func(other *locatedJob) bool {
				return other.info.Compare(job.info) > 0 && other.info.Snapshot.Outlives(&job.info.Snapshot)
			})
			if at < 0 {
				continue
			}
			successor = d.plan[at]
		}
		if lack, err := successor.layer.Lacks(ctx, job.layer); !lack.Unseen && err == nil && (sameWildcards || d.leavesNothingOut(ctx, successor, job)) {
			if job.missed != nil && job.missed.Compare(cmp.Or(successor.missed, successor.info)) > 0 {
				successor.missed = job.missed
			}
			if !sameWildcards {
				doubtOutlived(job, successor)
			}
			d.plan = slices.DeleteFunc(d.plan, func(other *locatedJob) bool { return other == job })
			d.outcomes = slices.DeleteFunc(d.outcomes, func(out *Outcome) bool { return out == job.out })
		} else {
			job.apart = true
			d.note.setApart(job, successor)
		}
	}
}

// leavesNothingOut reports whether a job has all that an older one of another command has in the sources that both name, or has seen it deleted.
func (d *datasetRestore) leavesNothingOut(ctx context.Context, newer, older *locatedJob) bool {
	was, now := choose.Open(*older.info, "/", older.sites, d.warn), choose.Open(*newer.info, "/", newer.sites, d.warn)
	return !slices.ContainsFunc(choose.SourcePaths(&was.Snapshot), func(source string) bool {
		if !newer.layer.Names(source) && !was.Snapshot.Abridged() {
			return false
		}
		_, sure, err := choose.LeftOut(ctx, was, now, source)
		return sure || err != nil
	})
}
