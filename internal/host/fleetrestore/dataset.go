package fleetrestore

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/host/restore"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

// locatedJob is the newest snapshot of a job that can be had, and any newer one that can't.
type locatedJob struct {
	info, missed *api.SnapshotInfo
	// passed is the job's newest snapshot, if info is the last good one before that.
	passed *api.SnapshotInfo
	sites  []*client.Site
	layer  *restore.Layer
	out    *Outcome
	// caveat says why the target may not be as the snapshot is, although nothing failed.
	caveat string
	// omission names what an earlier snapshot has, and the restore leaves out although it may be wanted.
	omission string
	// apart says that a newer snapshot of the same wildcards does not take its place.
	apart bool
	// over is its heldSnapshot's Over.
	over []record.ID
}

// datasetRestore puts the jobs of one dataset into its folder, as layers.
type datasetRestore struct {
	*Restore
	// plan has the oldest job first.
	plan []*locatedJob
	note *targetNote
	// outcomes also has those of the jobs that can't be had.
	outcomes []*Outcome
}

func (r *Restore) restoreDataset(ctx context.Context, jobs []api.SnapshotInfo) []Outcome {
	host, dataset := jobs[0].Snapshot.Host, jobs[0].Snapshot.Dataset
	d := datasetRestore{Restore: r}
	var histories []api.History
	for i := range jobs {
		histories = append(histories, jobs[i].History())
	}
	// A bad name could lead out of the target, and the files of two machines must not mix.
	failure := cmp.Or(trust.CheckName(host), trust.CheckName(dataset), latest.CheckOne(&r.Among, histories[0], histories))
	if failure == nil {
		d.note, failure = readNote(r.Target, host, dataset, r.goesBack)
	}
	if failure != nil {
		return slices.Repeat([]Outcome{{Host: host, Dataset: dataset, State: Failed, Reason: failure.Error()}}, len(jobs))
	}
	d.planJobs(ctx, jobs)
	slices.SortStableFunc(d.plan, func(a, b *locatedJob) int { return a.info.Compare(b.info) })
	d.dropUnmatched(ctx)
	d.doubtRevived()
	for _, job := range d.plan {
		d.doubtDropped(ctx, job)
	}
	d.plan = byFreshness(ctx, d.plan)
	for i := 0; i < len(d.plan) && ctx.Err() == nil; i++ {
		d.restoreJob(ctx, i)
	}
	outcomes := make([]Outcome, len(d.outcomes))
	for i, out := range d.outcomes {
		outcomes[i] = *out
	}
	return outcomes
}

// planJob gives a job an outcome, and adds its snapshot to the plan if one can be had.
func (d *datasetRestore) planJob(ctx context.Context, newest *api.SnapshotInfo) {
	job := &locatedJob{out: &Outcome{Host: newest.Snapshot.Host, Dataset: newest.Snapshot.Dataset, State: Failed}}
	d.outcomes = append(d.outcomes, job.out)
	var err error
	if job.info, job.sites, job.missed, err = d.Fleet.Locate(ctx, newest); err != nil {
		job.out.Reason = err.Error()
		return
	}
	if d.Fleet.LastGood && slices.ContainsFunc(d.plan, func(other *locatedJob) bool { return other.info.ID == job.info.ID }) {
		d.outcomes = d.outcomes[:len(d.outcomes)-1] // An attack that renames the sources makes a second job with the same past.
		return
	}
	if d.Fleet.LastGood && job.missed == nil && job.info.Compare(newest) < 0 {
		job.passed = newest
	}
	job.layer = d.layerOf(ctx, job.info, job.sites)
	d.plan = append(d.plan, job)
}

func (d *datasetRestore) layerOf(ctx context.Context, info *api.SnapshotInfo, sites []*client.Site) *restore.Layer {
	s := choose.Open(*info, "/", sites, d.warn)
	sources, err := s.Sources(ctx)
	if err != nil { // The restore names what is damaged.
		sources = choose.SourcePaths(&s.Snapshot)
	}
	return restore.NewLayer(&s.Snapshot, sources, s.Src)
}

// sourcesOf returns those of a snapshot that the sites have, or whose record lists them.
func (d *datasetRestore) sourcesOf(ctx context.Context, info *api.SnapshotInfo, sites []*client.Site) []string {
	if len(sites) == 0 {
		return choose.SourcePaths(&info.Snapshot)
	}
	return d.layerOf(ctx, info, sites).Sources()
}

func (d *datasetRestore) restoreJob(ctx context.Context, i int) {
	job := d.plan[i]
	info, out := job.info, job.out
	out.Time, out.Result = info.Snapshot.Time, &restore.Result{ID: info.ID, Site: job.sites[0].Name, DryRun: true, Casualties: []restore.Casualty{}}
	out.Target = strings.Join([]string{d.Target, out.Host, out.Dataset}, string(filepath.Separator))
	if d.goesBack {
		d.note.dropNewer(job)
	}
	older, newer := d.note.onlyHere(job, d.plan)
	var err error
	if !d.DryRun && !slices.ContainsFunc(newer, func(h *heldSnapshot) bool { return h.Whole && h.Job == jobOf(info) }) {
		d.removeLeftovers(ctx, job)
		if err = d.note.begin(job, d.plan); err == nil {
			err = d.writeBetween(ctx, job, layers(d.plan[:i], older), layers(d.plan[i+1:], newer))
		}
		if err == nil {
			err = d.note.finish(job)
		}
	}
	d.judge(job, newer, err)
}

// judge sets the state of a job whose restore has ended with err. newer are the snapshots whose files the target keeps.
func (d *datasetRestore) judge(job *locatedJob, newer []*heldSnapshot, err error) {
	missed, out := job.missed, job.out
	switch age := d.asOf.Sub(job.info.Snapshot.Time); {
	case err != nil:
		out.Reason = err.Error()
	case len(newer) > 0:
		d.missedNewer.Store(true)
		out.State, out.Reason = Stale, fmt.Sprintf("the target keeps the files of %s of %s, which is newer and can't be had now; --before overwrites them",
			newer[0].ID.Short(), text.Time(newer[0].Time))
	case missed != nil:
		d.missedNewer.Store(true)
		out.State, out.Reason = Stale, fmt.Sprintf("%s of %s is newer, but no reachable site has it", missed.ID.Short(), text.Time(missed.Snapshot.Time))
	case age > time.Duration(d.Within):
		out.State, out.Reason = Stale, fmt.Sprintf("it is %.1f days old", age.Hours()/24)
	default:
		out.State = Restored
	}
	doubts := slices.DeleteFunc([]string{cmp.Or(flawOf(job.info), job.caveat), job.omission}, func(doubt string) bool { return doubt == "" })
	switch caveat := strings.Join(doubts, "; "); {
	case caveat == "":
	case out.State == Restored:
		out.State, out.Reason = Doubtful, caveat
	case out.State == Stale:
		out.Reason += "; besides, " + caveat
	}
	if out.Reason == "" && job.passed != nil {
		out.Reason = fmt.Sprintf("it is the last good one before %s of %s", job.passed.ID.Short(), text.Time(job.passed.Snapshot.Time))
	}
}

func flawOf(info *api.SnapshotInfo) string {
	switch doubt, good := latest.Doubt(info), info.Verdict.LastGood(); {
	case doubt != "" && len(good) > 0:
		return doubt + "; --last-good or --before chooses an earlier one"
	case doubt == "" && info.Snapshot.Omitted > 0:
		return "the backup could not read " + text.Count(info.Snapshot.Omitted, "item")
	default:
		return doubt
	}
}

func layers(jobs []*locatedJob, held []*heldSnapshot) (all []*restore.Layer) {
	for _, job := range jobs {
		all = append(all, job.layer)
	}
	for _, h := range held {
		all = append(all, h.layer)
	}
	return all
}

// writeBetween restores a job between the older and the newer ones that share its folder.
func (d *datasetRestore) writeBetween(ctx context.Context, job *locatedJob, older, newer []*restore.Layer) error {
	began, s := time.Now(), choose.Open(*job.info, "/", job.sites, d.warn)
	opts := restore.Options{
		Target: job.out.Target, Overwrite: restore.Always, Delete: d.Delete, TrustMounts: d.TrustMounts, Replace: d.Replace, Stock: d.stock,
	}
	s.Links = &d.links
	s.Site.Widen(ctx, fetch.Width+d.Parallel) // Each pin takes one too.
	root, err := s.Lookup(ctx, "", manifest.DepthExtents)
	if err != nil {
		return err
	}
	for _, layer := range older {
		links, blind, err := job.layer.Over(ctx, layer, &opts)
		if err != nil {
			return err
		}
		for _, link := range links {
			d.protectFolderAt(link, job, &opts)
		}
		for _, folder := range blind {
			if remark := folder.Explain(opts.Target + filepath.FromSlash(folder.Path)); folder.Replaces && folder.Sight == restore.Unseen {
				job.caveat = remark + ", which has replaced some of them"
			} else {
				d.Notify("warning: %s", remark)
			}
		}
		if s.Snapshot.Imported && job.layer.Overlaps(layer) {
			d.Notify("warning: %s keeps the files of an earlier job that %s lacks, since an import does not record whether they were deleted or left out", opts.Target, s.ID.Short())
		}
	}
	exact := true
	for _, layer := range newer {
		exact = job.layer.Under(ctx, layer, &opts) && exact
	}
	result, err := d.Write(ctx, s, root, opts)
	if err != nil {
		return err
	}
	if !exact && result.Kept > 0 {
		result.Verified, job.caveat = false, "a newer job can't be read, so the files that may be its own were left unchecked"
	}
	result.Seconds, job.out.Result = time.Since(began).Seconds(), &result
	if result.Failed > 0 {
		return fmt.Errorf("%s could not be restored", text.Count(result.Failed, "path"))
	}
	return nil
}

// protectFolderAt leaves a symlink out if the files of an older job are in its place.
func (d *datasetRestore) protectFolderAt(link restore.Link, job *locatedJob, opts *restore.Options) {
	local := opts.Target + filepath.FromSlash(link.Path)
	if info, err := os.Lstat(local); err != nil || !info.IsDir() {
		return
	}
	opts.Protect = append(opts.Protect, link.Path)
	remark := fmt.Sprintf("%s is the folder that an earlier job saved, and not the link to %s that was there later", local, link.Target)
	if link.Crossed {
		d.Notify("warning: %s", remark)
	} else {
		job.caveat = remark
	}
}
