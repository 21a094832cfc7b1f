package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/manifest"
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
	// asOf is the time by which a snapshot's age is judged.
	asOf time.Time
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
	r.asOf = cmp.Or(among.Before, time.Now())
	boundMemoryOf(r.parallel)
	sites, err := r.sites()
	if err != nil {
		return err
	}
	if r.fleet, err = latest.FindFleet(ctx, sites, among, hosts, r.warn); err != nil {
		return err
	}
	outcomes := make([]hostOutcome, len(r.fleet.Jobs)+len(r.fleet.Unmatched))
	var done atomic.Int64
	stop := r.messages.Progress(func() string { return fmt.Sprintf("restoring: %d of %d done", done.Load(), len(r.fleet.Jobs)) })
	var group errgroup.Group
	group.SetLimit(r.parallel)
	// The jobs of one dataset share the folders above their sources, and so take turns.
	for first, end := range r.fleet.Datasets() {
		group.Go(func() error {
			for i := first; i < end && ctx.Err() == nil; i++ {
				outcomes[i] = r.restoreJob(ctx, &r.fleet.Jobs[i])
				done.Add(1)
			}
			return context.Cause(ctx)
		})
	}
	err = group.Wait()
	stop()
	if err != nil {
		return err
	}
	for i, pattern := range r.fleet.Unmatched {
		outcomes[len(r.fleet.Jobs)+i] = hostOutcome{Host: pattern, State: stateFailed, Reason: "no reachable site knows of such a snapshot"}
	}
	return r.summarize(outcomes)
}

func (r *fleetRestore) restoreJob(ctx context.Context, job *api.SnapshotInfo) hostOutcome {
	out := hostOutcome{Host: job.Snapshot.Host, Dataset: job.Snapshot.Dataset, State: stateFailed}
	info, sites, missed, err := r.fleet.Locate(ctx, job)
	if err != nil {
		out.Reason = err.Error()
		return out
	}
	out.Time, out.restoreJSON = info.Snapshot.Time, &restoreJSON{ID: info.ID, Site: sites[0].Name, DryRun: true, Casualties: []casualtyJSON{}}
	out.Target = strings.Join([]string{r.target, out.Host, out.Dataset}, string(filepath.Separator))
	if !r.dryRun {
		err = r.write(ctx, r.ready(*info, "/", sites), &out)
	}
	s := &info.Snapshot
	switch age := r.asOf.Sub(s.Time); {
	case err != nil:
		out.Reason = err.Error()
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
	return out
}

func (r *fleetRestore) write(ctx context.Context, s *chosen, out *hostOutcome) error {
	if err := cmp.Or(trust.CheckName(out.Host), trust.CheckName(out.Dataset)); err != nil {
		return err // Such a name could lead out of the target.
	}
	began := time.Now()
	one := &restoreRun{
		chooser: &chooser{snapshotFilter: r.snapshotFilter}, opts: restore.Options{Target: out.Target, Overwrite: restore.Always, Delete: r.delete},
		verify: r.verify, quiet: true, casualties: []casualtyJSON{},
	}
	r.fleet.Widen(ctx, s.site)
	root, err := s.lookup(ctx, "", manifest.DepthExtents)
	if err != nil {
		return err
	}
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
