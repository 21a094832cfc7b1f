package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/text"
)

// The states of a restored job, from the gravest down.
const (
	stateFailed = "failed"
	stateStale  = "stale"
	// stateDoubtful is a snapshot that is partial, shrunken, rewritten or not yet compared.
	stateDoubtful = "doubtful"
	stateRestored = "restored"
)

// fleetRestore is one use of the restore-hosts command.
type fleetRestore struct {
	*snapshotFilter
	target                 string
	parallel               int
	verify, dryRun, delete bool
	trustMounts            bool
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
a snapshot is only old, or doubtful: partial, shrunken, rewritten or not yet compared.`,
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
	flags.BoolVar(&r.trustMounts, "trust-mounts", false, trustMountsHelp)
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
	if r.fleet, err = latest.FindFleet(ctx, sites, r.otherSites, among, hosts, r.warn); err != nil {
		return err
	}
	outcomes := make([][]hostOutcome, len(r.fleet.Jobs))
	var done atomic.Int64
	stop := r.messages.Progress(func() string { return fmt.Sprintf("restoring: %d of %d done", done.Load(), len(r.fleet.Jobs)) })
	var group errgroup.Group
	group.SetLimit(r.parallel)
	// The jobs of one dataset share the folders above their sources, and so take turns.
	for first, end := range r.fleet.Datasets() {
		group.Go(func() error {
			outcomes[first] = r.restoreDataset(ctx, r.fleet.Jobs[first:end])
			done.Add(int64(end - first))
			return context.Cause(ctx)
		})
	}
	err = group.Wait()
	stop()
	if err != nil {
		return err
	}
	return r.summarize(append(slices.Concat(outcomes...), r.unrestorable(ctx, among, hosts)...))
}

// unrestorable names what was asked for and has no snapshot. Of a pattern's hosts, those are the ones that the morning check misses.
func (r *fleetRestore) unrestorable(ctx context.Context, among api.LatestRequest, hosts []string) (outcomes []hostOutcome) {
	report, err := r.fleet.Report(ctx)
	if err != nil {
		r.warn(fmt.Errorf("hosts that have no snapshot may go unnamed: %w", err))
	}
	for _, job := range r.fleet.Idle {
		s := &job.Snapshot
		r.warn(fmt.Errorf("host %s, dataset %s: the job that saves %q seems to have stopped, and is not restored; its newest snapshot is %s of %s",
			s.Host, s.Dataset, s.Paths, job.ID.Short(), text.Time(s.Time)))
	}
	named := map[string]bool{}
	for i, job := range r.fleet.Later {
		s, when := &job.Snapshot, text.Time(among.Before)
		if r.fleet.Has(s.Host, s.Dataset) {
			r.warn(fmt.Errorf("host %s, dataset %s: the job that saves %q has no snapshot from before %s", s.Host, s.Dataset, s.Paths, when))
			continue
		}
		if last := &r.fleet.Later[max(i-1, 0)].Snapshot; i > 0 && last.Host == s.Host && last.Dataset == s.Dataset {
			continue
		}
		reason := fmt.Sprintf("it has no snapshot from before %s, unless undelete brings one back from the trash", when)
		outcomes, named[s.Host] = append(outcomes, hostOutcome{Host: s.Host, Dataset: s.Dataset, State: stateFailed, Reason: reason}), true
	}
	for _, row := range report {
		out := hostOutcome{Host: row.Host, Dataset: row.Dataset, State: stateFailed}
		switch {
		case len(among.Tags)+len(among.Paths) > 0 || !among.Covers(row.Host, row.Dataset) || r.fleet.Has(row.Host, row.Dataset):
			continue
		case slices.Contains(row.Findings, api.InTrash):
			out.Reason = "all of its snapshots are in the trash, from where undelete may bring one back"
		case slices.Contains(row.Findings, api.NeverSeen):
			out.Reason = "it is enrolled or expected, but no reachable site knows of a backup"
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
