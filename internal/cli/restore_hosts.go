package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/fleetrestore"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/host/restore"
	"github.com/meshvault/meshvault/internal/text"
)

// restoreHostsRun is one use of the restore-hosts command.
type restoreHostsRun struct {
	*snapshotFilter
	all              fleetrestore.Restore
	verify, lastGood bool
}

func restoreHostsCommand(a *app) *cobra.Command {
	r := &restoreHostsRun{all: fleetrestore.Restore{Within: config.Duration(48 * time.Hour)}}
	cmd := &cobra.Command{
		Use:   "restore-hosts HOST... --target DIR",
		Short: "Restore the newest snapshots of many hosts, each from the best site",
		Long: `Restore the newest snapshot of every dataset of many hosts, into DIR/HOST/DATASET. Each comes
from the nearest site that has it. A HOST may be a pattern such as 'web-*'.

If the newest can't be had, the newest that can is restored, and counts as stale. The summary
names every host that is stale, doubtful or failed. Run it again to resume, or to catch up.
Without --before or --last-good, it never replaces what it has restored by something older.
The exit code is 1 if a host failed or a newer snapshot is unreachable, and 3 if
a snapshot is only old, or doubtful: partial, shrunken, rewritten, suspect or not yet compared.`,
		Example: `  meshvault restore-hosts '*' --target /srv/recovered --dry-run
  meshvault restore-hosts 'web-*' --target /srv/recovered --last-good
  meshvault restore-hosts 'web-*' db-1 --target /srv/recovered --before "2027-01-30 12:00"`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, hosts []string) error { return r.run(cmd.Context(), hosts) },
	}
	r.snapshotFilter = newSnapshotFilter(a, cmd)
	flags := cmd.Flags()
	flags.StringVarP(&r.all.Target, "target", "t", "", "the `folder` to restore into, made if need be")
	flags.IntVar(&r.all.Parallel, "parallel", 4, "restore this `many` at once, each in up to 256 MB of memory")
	flags.BoolVar(&r.lastGood, "last-good", false, lastGoodHelp)
	flags.BoolVar(&r.verify, "verify", false, "read each host's files back and check them")
	flags.BoolVar(&r.all.Delete, "delete", false, "delete what a host's snapshot doesn't have, as restore does")
	flags.BoolVar(&r.all.TrustMounts, "trust-mounts", false, trustMountsHelp)
	flags.BoolVar(&r.all.Replace, "replace", false, replaceDisksHelp)
	flags.BoolVarP(&r.all.DryRun, "dry-run", "n", false, "only show which snapshot would come from which site")
	flags.Var(&r.all.Within, "within", "the greatest age that is not stale")
	_ = flags.MarkHidden("host") // The arguments take its place.
	require(cmd, "target")
	return cmd
}

func (r *restoreHostsRun) run(ctx context.Context, hosts []string) error {
	if r.all.Target == "" || r.all.Parallel < 1 || r.hostName != "" {
		return errors.New("name the hosts as arguments and a folder with --target; --parallel is at least 1")
	}
	among, err := r.latestRequest()
	if err != nil {
		return err
	}
	boundMemoryOf(r.all.Parallel)
	sites, err := r.sites()
	if err != nil {
		return err
	}
	fleet, err := latest.FindFleet(ctx, sites, r.otherSites, among, hosts, r.warn)
	if err != nil {
		return err
	}
	fleet.LastGood = r.lastGood
	r.all.Fleet, r.all.Among, r.all.Hosts, r.all.Notify, r.all.Write = fleet, among, hosts, r.messages.Printf, r.write
	stop := r.messages.Progress(func() string { return fmt.Sprintf("restoring: %d of %d done", r.all.Done(), len(fleet.Jobs)) })
	outcomes, err := r.all.Run(ctx)
	stop()
	if err != nil {
		return err
	}
	return r.summarize(outcomes)
}

// write restores one snapshot as the restore command does.
func (r *restoreHostsRun) write(ctx context.Context, s *choose.Chosen, root *manifest.Entry, opts restore.Options) (restore.Result, error) {
	one := &restoreRun{chooser: &chooser{snapshotFilter: r.snapshotFilter}, opts: opts, verify: r.verify, quiet: true, casualties: []restore.Casualty{}}
	return one.restore(ctx, s, root)
}

func (r *restoreHostsRun) summarize(outcomes []fleetrestore.Outcome) error {
	counts := map[string]int{}
	for _, o := range outcomes {
		counts[o.State]++
	}
	line := fmt.Sprintf("%d restored, %d doubtful, %d stale, %d failed", counts[fleetrestore.Restored], counts[fleetrestore.Doubtful], counts[fleetrestore.Stale], counts[fleetrestore.Failed])
	if r.all.DryRun {
		line = "dry run: " + line
	}
	var err error
	if r.json {
		err = r.printJSON(map[string]any{
			fleetrestore.Restored: counts[fleetrestore.Restored], fleetrestore.Doubtful: counts[fleetrestore.Doubtful], fleetrestore.Stale: counts[fleetrestore.Stale], fleetrestore.Failed: counts[fleetrestore.Failed],
			"dry_run": r.all.DryRun, "unreachable_sites": r.all.Fleet.Unreachable(), "hosts": outcomes,
		})
	} else {
		err = cmp.Or(r.printOutcomes(outcomes), r.printf("%s", line))
	}
	switch err = exit.UnlessReaderLeft(err); {
	case err != nil || counts[fleetrestore.Restored] == len(outcomes):
		return err
	case counts[fleetrestore.Failed] > 0 || r.all.MissedNewer():
		return errors.New("not every host has its newest snapshot back")
	}
	return exit.With(exit.Partial, errors.New("every host has its newest snapshot back, but some of those are old or doubtful"))
}

// printOutcomes puts the gravest last, where they stay on the screen.
func (r *restoreHostsRun) printOutcomes(outcomes []fleetrestore.Outcome) error {
	table := ui.NewTable(r.stdout, "HOST", "DATASET", "SNAPSHOT", "TIME", "SITE", "STATE", "")
	for _, state := range []string{fleetrestore.Restored, fleetrestore.Doubtful, fleetrestore.Stale, fleetrestore.Failed} {
		for _, o := range outcomes {
			if o.State == state && o.Result != nil {
				table.Row(o.Host, o.Dataset, o.ID.Short(), text.Time(o.Time), o.Site, o.State, o.Reason)
			} else if o.State == state {
				table.Row(o.Host, o.Dataset, "", "", "", o.State, o.Reason)
			}
		}
	}
	return table.Flush()
}
