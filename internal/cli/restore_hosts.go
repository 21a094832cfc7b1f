package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/host/restore"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

// The states of a restored job, from the gravest down.
const (
	stateFailed = "failed"
	stateStale  = "stale"
	// stateDoubtful is a snapshot that is partial, shrunken or rewritten.
	stateDoubtful = "doubtful"
	stateRestored = "restored"
)

// fleetRestore is one use of the restore-hosts command.
type fleetRestore struct {
	*snapshotFilter
	target                 string
	parallel               int
	verify, dryRun, delete bool
	within                 config.Duration

	fleet *latest.Fleet
	// missedNewer is set once a job's newest snapshot has turned out to be out of reach.
	missedNewer atomic.Bool
	// asOf is the time by which a snapshot's age is judged. goesBack says that the operator chose it.
	asOf     time.Time
	goesBack bool
}

// hostOutcome is what became of one job of a host.
type hostOutcome struct {
	Host    string `json:"host"`
	Dataset string `json:"dataset"`
	State   string `json:"state"`
	Reason  string `json:"reason,omitempty"`
	// The rest is empty if no snapshot could be had.
	Time   time.Time `json:"time,omitzero"`
	Target string    `json:"target,omitempty"`
	*restoreJSON
}

func restoreHostsCommand(a *app) *cobra.Command {
	r := &fleetRestore{within: config.Duration(48 * time.Hour)}
	cmd := &cobra.Command{
		Use:   "restore-hosts HOST... --target DIR",
		Short: "Restore the newest snapshots of many hosts, each from the best site",
		Long: `Restore the newest snapshot of every dataset of many hosts, into DIR/HOST/DATASET. Each comes
from the nearest site that has it. A HOST may be a pattern such as 'web-*'.

If the newest can't be had, the newest that can is restored, and counts as stale. The summary
names every host that is stale, doubtful or failed. Run it again to resume, or to catch up.
Without --before, it never replaces what it has restored by something older.
The exit code is 1 if a host failed or a newer snapshot is unreachable, and 3 if
a snapshot is only old, partial, shrunken or rewritten.`,
		Example: `  meshvault restore-hosts '*' --target /srv/recovered --dry-run
  meshvault restore-hosts 'web-*' db-1 --target /srv/recovered --before "2027-01-30 12:00"`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, hosts []string) error { return r.run(cmd.Context(), hosts) },
	}
	r.snapshotFilter = newSnapshotFilter(a, cmd)
	flags := cmd.Flags()
	flags.StringVarP(&r.target, "target", "t", "", "the `folder` to restore into, made if need be")
	flags.IntVar(&r.parallel, "parallel", 4, "restore this `many` at once, each in up to 256 MB of memory")
	flags.BoolVar(&r.verify, "verify", false, "read each host's files back and check them")
	flags.BoolVar(&r.delete, "delete", false, "delete what a host's snapshot doesn't have, as restore does")
	flags.BoolVarP(&r.dryRun, "dry-run", "n", false, "only show which snapshot would come from which site")
	flags.Var(&r.within, "within", "the greatest age that is not stale")
	_ = flags.MarkHidden("host") // The arguments take its place.
	require(cmd, "target")
	return cmd
}

func (r *fleetRestore) run(ctx context.Context, hosts []string) error {
	if r.target == "" || r.parallel < 1 || r.hostName != "" {
		return errors.New("name the hosts as arguments and a folder with --target; --parallel is at least 1")
	}
	among, err := r.latestRequest()
	if err != nil {
		return err
	}
	r.asOf, r.goesBack = cmp.Or(among.Before, time.Now()), !among.Before.IsZero()
	boundMemoryOf(r.parallel)
	sites, err := r.sites()
	if err != nil {
		return err
	}
	if r.fleet, err = latest.FindFleet(ctx, sites, among, hosts, r.warn); err != nil {
		return err
	}
	outcomes := make([]hostOutcome, len(r.fleet.Jobs))
	var done atomic.Int64
	stop := r.messages.Progress(func() string { return fmt.Sprintf("restoring: %d of %d done", done.Load(), len(r.fleet.Jobs)) })
	var group errgroup.Group
	group.SetLimit(r.parallel)
	// The jobs of one dataset share the folders above their sources, and so take turns.
	for first, end := range r.fleet.Datasets() {
		group.Go(func() error {
			copy(outcomes[first:], r.restoreDataset(ctx, r.fleet.Jobs[first:end]))
			done.Add(int64(end - first))
			return context.Cause(ctx)
		})
	}
	err = group.Wait()
	stop()
	if err != nil {
		return err
	}
	return r.summarize(slices.Concat(outcomes, r.unrestorable(ctx, among, hosts)))
}

// unrestorable names what was asked for and has no snapshot. Of a pattern's hosts, those are the ones that the morning check misses.
func (r *fleetRestore) unrestorable(ctx context.Context, among api.LatestRequest, hosts []string) (outcomes []hostOutcome) {
	report, err := r.fleet.Report(ctx)
	if err != nil {
		r.warn(fmt.Errorf("hosts that have no snapshot may go unnamed: %w", err))
	}
	named := map[string]bool{}
	for _, row := range report {
		out := hostOutcome{Host: row.Host, Dataset: row.Dataset, State: stateFailed}
		switch {
		case len(among.Tags)+len(among.Paths) > 0 || !among.Covers(row.Host, row.Dataset) || r.fleet.Has(row.Host, row.Dataset):
			continue
		case slices.Contains(row.Findings, api.InTrash):
			out.Reason = "all of its snapshots are in the trash, from where undelete may bring one back"
		case slices.Contains(row.Findings, api.NeverSeen):
			out.Reason = "it is enrolled, but no reachable site knows of a backup"
		default:
			continue
		}
		if slices.ContainsFunc(hosts, func(pattern string) bool { return glob.Match(pattern, row.Host) }) {
			outcomes, named[row.Host] = append(outcomes, out), true
		}
	}
	for _, pattern := range r.fleet.Unmatched {
		if !named[pattern] {
			outcomes = append(outcomes, hostOutcome{Host: pattern, State: stateFailed, Reason: "no reachable site knows of such a snapshot"})
		}
	}
	return outcomes
}

// locatedJob is the newest snapshot of a job that can be had, and any newer one that can't.
type locatedJob struct {
	info, missed *api.SnapshotInfo
	sites        []*client.Site
	out          *hostOutcome
}

// restoreDataset writes the oldest job first, so that where two overlap the newer files stay.
func (r *fleetRestore) restoreDataset(ctx context.Context, jobs []api.SnapshotInfo) []hostOutcome {
	host, dataset := jobs[0].Snapshot.Host, jobs[0].Snapshot.Dataset
	var note *targetNote
	failure := cmp.Or(trust.CheckName(host), trust.CheckName(dataset)) // Such a name could lead out of the target.
	if failure == nil {
		note, failure = readNote(r.target, host, dataset, r.goesBack)
	}
	outcomes := make([]hostOutcome, len(jobs))
	var plan []locatedJob
	for i := range jobs {
		outcomes[i] = hostOutcome{Host: host, Dataset: dataset, State: stateFailed}
		job, err := locatedJob{out: &outcomes[i]}, failure
		if err == nil {
			job.info, job.sites, job.missed, err = r.fleet.Locate(ctx, &jobs[i])
		}
		if err != nil {
			job.out.Reason = err.Error()
			continue
		}
		plan = append(plan, job)
	}
	slices.SortStableFunc(plan, func(a, b locatedJob) int { return a.info.Compare(b.info) })
	for i := 0; i < len(plan) && ctx.Err() == nil; i++ {
		r.restoreJob(ctx, plan[i], plan[:i], plan[i+1:], note)
	}
	return outcomes
}

func (r *fleetRestore) restoreJob(ctx context.Context, job locatedJob, earlier, following []locatedJob, note *targetNote) {
	info, missed, out := job.info, job.missed, job.out
	out.Time, out.restoreJSON = info.Snapshot.Time, &restoreJSON{ID: info.ID, Site: job.sites[0].Name, DryRun: true, Casualties: []casualtyJSON{}}
	out.Target = strings.Join([]string{r.target, out.Host, out.Dataset}, string(filepath.Separator))
	newer := note.newer(info)
	// onlyHere is one that the target holds, and that this run will not write again.
	onlyHere := slices.IndexFunc(newer, func(h heldSnapshot) bool {
		return !slices.ContainsFunc(following, func(next locatedJob) bool { return h.givesWayTo(next.info) })
	})
	var err error
	switch s := r.ready(*info, "/", job.sites); {
	case r.dryRun || onlyHere >= 0 && newer[onlyHere].Whole && newer[onlyHere].Job == jobOf(info):
	case onlyHere >= 0 || len(newer) > 0 && note.holdsWhole(info.ID):
		// Where a newer job lies, only what is missing is added. The rest is this job's alone.
		err = r.write(ctx, s, nil, restore.Options{Overwrite: restore.Never}, out)
		if err == nil {
			var theirs []string
			for _, held := range newer {
				theirs = append(theirs, sourcePaths(&held.info().Snapshot)...)
			}
			added := out.restoreJSON
			if err = r.write(ctx, s, earlier, restore.Options{Overwrite: restore.Always, Spare: theirs}, out); out.restoreJSON != added {
				out.Files, out.Bytes, out.Unchanged = out.Files+added.Files, out.Bytes+added.Bytes, out.Unchanged-min(out.Unchanged, added.Files)
			}
		}
	default:
		if err = note.add(info, false); err == nil {
			err = r.write(ctx, s, earlier, restore.Options{Overwrite: restore.Always}, out)
		}
		if err == nil {
			err = note.add(info, true)
		}
	}
	s := &info.Snapshot
	switch age := r.asOf.Sub(s.Time); {
	case err != nil:
		out.Reason = err.Error()
	case onlyHere >= 0:
		r.missedNewer.Store(true)
		held := newer[onlyHere]
		out.State, out.Reason = stateStale, fmt.Sprintf("the target keeps the files of %s of %s, which is newer and can't be had now; --before overwrites them",
			held.ID.Short(), text.Time(held.Time))
	case missed != nil:
		r.missedNewer.Store(true)
		out.State, out.Reason = stateStale, fmt.Sprintf("%s of %s is newer, but no reachable site has it", missed.ID.Short(), text.Time(missed.Snapshot.Time))
	case age > time.Duration(r.within):
		out.State, out.Reason = stateStale, fmt.Sprintf("it is %.1f days old", age.Hours()/24)
	case s.Rewritten:
		out.State, out.Reason = stateDoubtful, "nearly all of it was suddenly rewritten; --before chooses an earlier one"
	case s.Shrunken:
		out.State, out.Reason = stateDoubtful, "it is empty, or far smaller than the one before; --before chooses an earlier one"
	case s.Omitted > 0:
		out.State, out.Reason = stateDoubtful, "the backup could not read "+text.Count(s.Omitted, "item")
	default:
		out.State = stateRestored
	}
}

// write with restore.Never only adds the files that are missing. It deletes no source of an earlier job.
func (r *fleetRestore) write(ctx context.Context, s *chosen, earlier []locatedJob, opts restore.Options, out *hostOutcome) error {
	began, exact := time.Now(), opts.Overwrite == restore.Always
	opts.Target, opts.Delete = out.Target, r.delete && exact
	r.fleet.Widen(ctx, s.site)
	root, err := s.lookup(ctx, "", manifest.DepthExtents)
	if err != nil {
		return err
	}
	for i := 0; opts.Delete && i < len(earlier); i++ {
		for _, path := range sourcePaths(&earlier[i].info.Snapshot) {
			if _, err := manifest.Lookup(ctx, s.src, s.Snapshot.Root, path); errors.Is(err, manifest.ErrNotFound) {
				opts.Spare = append(opts.Spare, path)
			} else if err != nil {
				return err
			}
		}
	}
	one := &restoreRun{chooser: &chooser{snapshotFilter: r.snapshotFilter}, opts: opts, verify: r.verify && exact, quiet: true, casualties: []casualtyJSON{}}
	result, err := one.restore(ctx, s, root)
	if err != nil {
		return err
	}
	result.Seconds, out.restoreJSON = time.Since(began).Seconds(), &result
	if result.Failed > 0 {
		return fmt.Errorf("%s could not be restored", text.Count(result.Failed, "path"))
	}
	return nil
}

func (r *fleetRestore) summarize(outcomes []hostOutcome) error {
	counts := map[string]int{}
	for _, o := range outcomes {
		counts[o.State]++
	}
	line := fmt.Sprintf("%d restored, %d doubtful, %d stale, %d failed", counts[stateRestored], counts[stateDoubtful], counts[stateStale], counts[stateFailed])
	if r.dryRun {
		line = "dry run: " + line
	}
	var err error
	if r.json {
		err = r.printJSON(map[string]any{
			stateRestored: counts[stateRestored], stateDoubtful: counts[stateDoubtful], stateStale: counts[stateStale], stateFailed: counts[stateFailed],
			"dry_run": r.dryRun, "unreachable_sites": r.fleet.Unreachable(), "hosts": outcomes,
		})
	} else {
		err = cmp.Or(r.printOutcomes(outcomes), r.printf("%s", line))
	}
	switch err = unlessReaderLeft(err); {
	case err != nil || counts[stateRestored] == len(outcomes):
		return err
	case counts[stateFailed] > 0 || r.missedNewer.Load():
		return errors.New("not every host has its newest snapshot back")
	}
	return withExit(exitPartial, errors.New("every host has its newest snapshot back, but some of those are old or doubtful"))
}

// printOutcomes puts the gravest last, where they stay on the screen.
func (r *fleetRestore) printOutcomes(outcomes []hostOutcome) error {
	table := ui.NewTable(r.stdout, "HOST", "DATASET", "SNAPSHOT", "TIME", "SITE", "STATE", "")
	for _, state := range []string{stateRestored, stateDoubtful, stateStale, stateFailed} {
		for _, o := range outcomes {
			if o.State == state && o.restoreJSON != nil {
				table.Row(o.Host, o.Dataset, o.ID.Short(), text.Time(o.Time), o.Site, o.State, o.Reason)
			} else if o.State == state {
				table.Row(o.Host, o.Dataset, "", "", "", o.State, o.Reason)
			}
		}
	}
	return table.Flush()
}
