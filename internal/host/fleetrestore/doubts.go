package fleetrestore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/restore"
	"github.com/meshvault/meshvault/internal/text"
)

// A source that a later backup lacks may have been deleted, dumped and cleared away, or taken out of its job.
// Often nothing tells which, so whatever the restore does with it, the job is doubtful.

// doubtRevived gives a caveat to each job in the sorted plan that may bring back sources which the host has deleted.
func (d *datasetRestore) doubtRevived() {
	for i, job := range d.plan {
		s := &job.info.Snapshot
		later := slices.DeleteFunc(slices.Clone(d.plan[i+1:]), func(other *locatedJob) bool { return !couldMiss(&other.info.Snapshot, s) })
		own := job.layer.Sources()
		for _, other := range later {
			own = uncovered(own, other.layer)
		}
		if job.apart || len(own) == 0 {
			continue
		}
		for _, other := range later {
			switch newer := &other.info.Snapshot; {
			case newer.Notes(record.NoteDepleted, s):
				job.caveat = fmt.Sprintf("it brings back %s, and a later backup found that or some of it deleted", describe(own))
			case !newer.Notes(record.NoteIntact, s) && !newer.Outlives(s) && slices.ContainsFunc(job.layer.Sources(), other.layer.Names):
				job.caveat = fmt.Sprintf("it brings back %s, which a later backup lacks, and which may have been deleted", describe(own))
			}
		}
	}
}

// couldMiss reports whether a backup came after an earlier one, on the same files. A central job's paths say nothing of another's.
func couldMiss(later, earlier *record.Snapshot) bool {
	return !later.Imported && !earlier.Imported && !later.RanPast(earlier) && !later.Job().Central() && !earlier.Job().Central() &&
		(earlier.Machine == 0 || earlier.Machine.SameSystem(later.Machine))
}

// doubtOutlived names a job that is left out for a newer one. It may have been a job of its own, which deletes what it has saved.
func doubtOutlived(job, successor *locatedJob) {
	if deleted := slices.DeleteFunc(slices.Clone(job.layer.Sources()), successor.layer.Names); len(deleted) > 0 {
		successor.omission = cmp.Or(successor.omission, fmt.Sprintf("%s of %s is not restored, since a later backup found %s deleted, such as %q",
			job.info.ID.Short(), text.Time(job.info.Snapshot.Time), text.Count(len(deleted), "source"), deleted[0]))
	}
}

// doubtDropped names the sources that a central job has lately stopped saving.
func (d *datasetRestore) doubtDropped(ctx context.Context, job *locatedJob) {
	for earlier, sites := range d.Fleet.Reworded(ctx, job.info) {
		if len(sites) == 0 && earlier.Snapshot.Abridged() {
			job.omission = fmt.Sprintf("the job had other paths in %s, which no reachable site has", describeSnapshot(earlier))
			return
		}
		dropped := d.sourcesOf(ctx, earlier, sites)
		for _, planned := range d.plan {
			dropped = uncovered(dropped, planned.layer)
		}
		if len(dropped) > 0 {
			job.omission = fmt.Sprintf("the job no longer saves %s; restore that from %s if you need it", describe(dropped), describeSnapshot(earlier))
			return
		}
	}
}

func uncovered(sources []string, by *restore.Layer) []string {
	return slices.DeleteFunc(slices.Clone(sources), by.Covers)
}

func describe(sources []string) string {
	if len(sources) == 1 {
		return fmt.Sprintf("%q", sources[0])
	}
	return fmt.Sprintf("%q and %s", sources[0], text.Count(len(sources)-1, "more source"))
}

func describeSnapshot(info *api.SnapshotInfo) string {
	return info.ID.Short() + " of " + text.Time(info.Snapshot.Time)
}
