package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/text"
)

func holdCommand(a *app) *cobra.Command {
	var remove, lastGood, yes, future, list bool
	cmd := &cobra.Command{
		Use:   "hold [--remove] {ID... | --host PATTERN}",
		Short: "Keep snapshots from expiring",
		Long: `Keep snapshots from being forgotten or expired by a policy, at every site, until
the hold is removed. A snapshot in the trash is undeleted too.

` + selectionHelp + ` To remove their holds, add --yes too.

With --future, --host PATTERN and --reason, it holds all that those hosts have saved and will save,
until you repeat that with --remove. --list shows such holds.

A snapshot can be held for several reasons. --remove ends only the holds that have the same --reason,
or that have none if you give none.

With --last-good and --host PATTERN, and no ID, it holds the last good snapshot of each job of those hosts.
If some can't be had, the others are held, and the exit code is 1.

` + aloneHelp,
		Example: `  meshvault hold 4f2a
  meshvault hold --host 'web-*' --last-good
  meshvault hold --host 'hr-*' --future --reason 'case 2027-14'`,
		Args: cobra.ArbitraryArgs,
	}
	pick := addPickFlags(a, cmd)
	cmd.Flags().BoolVar(&yes, "yes", false, "remove the holds on the snapshots that the options select")
	cmd.Flags().BoolVar(&remove, "remove", false, "remove the holds instead")
	cmd.Flags().BoolVar(&lastGood, "last-good", false, lastGoodHelp)
	cmd.Flags().StringVar(&pick.reason, "reason", "", "say why in this `text`, such as a case's number")
	cmd.Flags().BoolVar(&future, "future", false, "hold the hosts' present and future snapshots")
	cmd.Flags().BoolVar(&list, "list", false, "list the holds on hosts")
	for _, narrows := range []string{"dataset", "machine", "tag", "path", "before", "latest", "last-good"} {
		cmd.MarkFlagsMutuallyExclusive("future", "list", narrows)
	}
	cmd.MarkFlagsMutuallyExclusive("list", "remove")
	cmd.MarkFlagsMutuallyExclusive("list", "host")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case cmd.Flags().Changed("reason") && pick.reason == "":
			return errEmpty("reason")
		case len(pick.reason) > api.MaxReason || !utf8.ValidString(pick.reason):
			return fmt.Errorf("a reason is text of up to %d bytes", api.MaxReason)
		case (future || list) && len(args) > 0, future && pick.hostName == "":
			return errors.New("--future takes --host, and neither it nor --list takes an ID")
		case list:
			return listHostHolds(cmd.Context(), a)
		case future:
			return holdHosts(cmd.Context(), a, api.HostHold{Hosts: pick.hostName, Reason: pick.reason, Remove: remove})
		case lastGood && (remove || pick.hostName == "" || pick.last > 0 || len(args) > 1 || len(args) == 1 && args[0] != api.Latest):
			return errors.New(`--last-good takes --host, such as --host '*', and no ID, --latest or --remove`)
		case lastGood:
			return holdLastGood(cmd.Context(), a, pick)
		}
		pick.ends, pick.coming = remove, !remove || a.siteName == ""
		args, err := pick.specs(cmd.Context(), args, func(found choose.Selection) ([]api.SnapshotInfo, error) {
			if !remove {
				if err := found.Err(); err != nil {
					a.warnOfEach(err, "those are held too")
				}
				return found.All(), nil
			}
			list, err := onlyIfDecided(found)
			if err != nil {
				return nil, err
			}
			if list, err = a.heldFor(list, pick.reason); err != nil {
				return nil, err
			} else if !yes {
				return nil, errUnconfirmed("remove the holds on " + describeSelection(list))
			}
			return list, nil
		})
		switch {
		case err != nil:
			return err
		case remove:
			return unhold(cmd.Context(), a, pick, args)
		}
		return keep(cmd.Context(), a, pick, args, api.Hold, "Holding %s.")
	}
	return cmd
}

func holdLastGood(ctx context.Context, a *app, pick *picker) error {
	req, err := pick.latestRequest()
	if err = cmp.Or(err, pick.checkFlags(nil)); err != nil {
		return err
	}
	each, missed := a.findEachLatest(ctx, req, true)
	if len(each) == 0 {
		return missed
	}
	var ids []string
	var taken []*api.SnapshotInfo
	for _, found := range each {
		ids, taken = append(ids, found.ID.String()), append(taken, found.SnapshotInfo)
	}
	pick.many = true
	err = keep(ctx, a, pick, ids, api.Hold, "Holding %s.")
	if missed != nil {
		return exit.With(exit.Failed, errors.Join(missed, err))
	}
	return cmp.Or(err, checkGood(taken))
}

// heldFor narrows a selection to the snapshots that have a hold for a reason, and names the reasons of those that it leaves out.
func (a *app) heldFor(selected []api.SnapshotInfo, reason string) (list []api.SnapshotInfo, _ error) {
	var stay api.Unheld
	for _, s := range selected {
		if s.Held && len(s.HeldFor) == 0 { // A site of release 0.6 keeps no reasons.
			s.HeldFor = []string{""}
		}
		if slices.Contains(s.HeldFor, reason) {
			list = append(list, s)
		} else if s.Held {
			stay.StillHeld, stay.HeldFor = append(stay.StillHeld, s.ID), append(stay.HeldFor, s.HeldFor...)
		}
	}
	switch {
	case len(list) == 0 && len(stay.StillHeld) == 0:
		return nil, errors.New("no snapshot that matches is held")
	case len(list) == 0:
		return nil, fmt.Errorf("no snapshot that matches is held %s; %s", nameReasons(reason), describeOtherHolds(stay))
	case len(stay.StillHeld) > 0:
		a.messages.Printf("Note: %s.", describeOtherHolds(stay))
	}
	return list, nil
}

// nameReasons names the first few of some holds' reasons.
func nameReasons(reasons ...string) string {
	const most = 5
	reasons = slices.Compact(slices.Sorted(slices.Values(reasons)))
	var names []string
	for _, reason := range reasons[:min(len(reasons), most)] {
		if reason == "" {
			names = append(names, "without a --reason")
		} else {
			names = append(names, fmt.Sprintf("for %q", reason))
		}
	}
	if len(reasons) > most {
		names = append(names, fmt.Sprintf("for %d more", len(reasons)-most))
	}
	return strings.Join(names, " and ")
}

func describeOtherHolds(stay api.Unheld) string {
	return fmt.Sprintf("the holds %s stay on %s", nameReasons(stay.HeldFor...), nameSnapshots(stay.StillHeld))
}

func unhold(ctx context.Context, a *app, pick *picker, specs []string) error {
	ids, replies, err := change(ctx, a, pick, specs, api.Unhold)
	if err != nil {
		return err
	}
	var resp api.Unheld
	missed := false
	for _, reply := range replies {
		resp.NotHeld = append(resp.NotHeld, reply.NotHeld...)
		resp.StillHeld, resp.HeldFor = append(resp.StillHeld, reply.StillHeld...), append(resp.HeldFor, reply.HeldFor...)
		missed = missed || slices.ContainsFunc(reply.NotHeld, func(id record.ID) bool { return slices.Contains(reply.StillHeld, id) })
	}
	switch {
	case missed:
		return fmt.Errorf("found no hold %s on %s, and removed %d; %s",
			nameReasons(pick.reason), nameSnapshots(resp.NotHeld), len(ids)-len(resp.NotHeld), describeOtherHolds(resp))
	case len(resp.StillHeld) > 0:
		a.messages.Printf("Note: %s.", describeOtherHolds(resp))
	}
	if len(resp.NotHeld) > 0 {
		a.messages.Printf("warning: this site knows of no hold on %s; one that it has yet to hear of will stay", nameSnapshots(resp.NotHeld))
	}
	if len(resp.NotHeld) == len(ids) {
		return a.changed(ids, "Found no hold on %s.")
	}
	return a.changed(ids, "Removed the hold on %s.")
}

func holdHosts(ctx context.Context, a *app, hold api.HostHold) error {
	var kept *api.Kept
	if err := changeSettingBy(ctx, a, hold, func(site *client.Site, hold *api.HostHold) (err error) {
		kept, err = client.Call(ctx, site, api.HoldHosts, hold)
		return err
	}); err != nil {
		return err
	}
	if hold.Remove {
		return a.result(hold, "Removed the hold on %s for %q.", hold.Hosts, hold.Reason)
	}
	if _, err := a.hostsMatching(ctx, []string{hold.Hosts}); err != nil {
		a.warn(err)
	}
	for _, id := range kept.Released {
		a.messages.Printf("warning: every site had released snapshot %s, so the hold may come too late for it", id.Short())
	}
	return cmp.Or(a.result(hold, "Holding the present and future snapshots of %s.", hold.Hosts), checkKept(kept))
}

func listHostHolds(ctx context.Context, a *app) error {
	all, err := ask(ctx, a, api.HostHolds, nil)
	if err != nil {
		return err
	}
	if a.json || len(*all) == 0 {
		return a.result(append([]api.HostHold{}, *all...), "No host is on hold.")
	}
	table := ui.NewTable(a.stdout, "HOSTS", "SINCE", "REASON")
	for _, hold := range *all {
		table.Row(hold.Hosts, text.Time(hold.Since), hold.Reason)
	}
	return table.Flush()
}
