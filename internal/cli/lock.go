package cli

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/text"
)

// parseLockLength takes a config.Duration, or years, with as many leap days as those can have.
func parseLockLength(value string) (time.Duration, error) {
	number, inYears := strings.CutSuffix(value, "y")
	if years, err := strconv.ParseUint(number, 10, 8); inYears && err == nil {
		return time.Duration(math.Ceil(float64(years)*365.25)) * 24 * time.Hour, nil
	}
	if monthsLike.MatchString(value) {
		return 0, errMonths(value)
	}
	var length config.Duration
	if length.Set(value) != nil {
		return 0, fmt.Errorf(`%.40q is not a length of a lock: write a number and a unit, as in "7y", "30d" or "12h"`, value)
	}
	return time.Duration(length), nil
}

func lockCommand(a *app) *cobra.Command {
	var req api.LockRequest
	cmd := &cobra.Command{
		Use:   "lock {ID... | --host PATTERN} --for DURATION",
		Short: "Keep snapshots for a time that nobody can shorten",
		Long: `Keep snapshots at every site for a time from now. Until then no administrator, policy or
recovery kit can expire them. A lock can be lengthened, and never shortened or removed.
A snapshot in the trash is undeleted too.

` + selectionHelp + ` It only says how many are selected,
until you add --yes.

` + aloneHelp,
		Example: `  meshvault lock 4f2a 77c1 --for 7y
  meshvault lock --host 'ledger-*' --latest 1 --for 7y --yes`,
		Args: cobra.ArbitraryArgs,
	}
	pick := addPickFlags(a, cmd)
	pick.coming = true
	yes := cmd.Flags().Bool("yes", false, "lock the snapshots that the options select")
	cmd.Flags().Func("for", "lock for this `duration`, such as 7y, 30d or 12h; m means minutes", func(value string) (err error) {
		req.For, err = parseLockLength(value)
		return err
	})
	require(cmd, "for")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var undecided error
		args, err := pick.specs(cmd.Context(), args, func(found choose.Selection) ([]api.SnapshotInfo, error) {
			if err := found.Err(); err != nil {
				undecided = fmt.Errorf("%w\nThose are not locked", err)
			}
			switch {
			case len(found.Sure) == 0:
				return nil, undecided
			case !*yes:
				what := fmt.Sprintf("lock, for %s that nobody can shorten, %s", config.Duration(req.For), describeSelection(found.Sure))
				return nil, errors.Join(undecided, errUnconfirmed(what))
			}
			return found.Sure, nil
		})
		if err != nil {
			return err
		}
		var ids []record.ID
		var kept []*api.Kept
		var until time.Time
		err = pick.withIDs(cmd.Context(), a, args, func(site *client.Site, found *api.IDs) error {
			req.IDs = found.IDs
			locked, err := client.Call(cmd.Context(), site, api.Lock, &req)
			if err != nil {
				return err
			}
			if ids, kept = append(ids, found.IDs...), append(kept, &locked.Kept); until.IsZero() || locked.Until.Before(until) {
				until = locked.Until
			}
			return nil
		})
		if err == nil {
			err = a.result(map[string]any{"ids": ids, "locked_until": until}, "Locked %s until at least %s.", nameSnapshots(ids), text.Time(until))
		}
		if err != nil {
			return err
		}
		if undecided != nil {
			return exit.With(exit.Failed, errors.Join(undecided, checkKept(kept...)))
		}
		return checkKept(kept...)
	}
	return cmd
}

func policyLongestLockCommand(a *app) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "longest-lock DURATION --kit KIT",
		Short: "Set the most that a new lock may last (10y at first)",
		Long: `Set the most that a new lock may last, on a snapshot or in a bucket. It is 10y at first, and 0s
forbids new locks. It bounds how long a stolen profile can make you keep junk, so changing it
takes the recovery kit. It changes no lock that exists. A bucket's locks never exceed a year.`,
		Example: "  meshvault policy longest-lock 90d --kit KIT",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			length, err := parseLockLength(args[0])
			if err == nil {
				err = changeSettingWithKit(cmd.Context(), a, dir, api.SetLongestLock, api.LongestLockRequest{Length: length})
			}
			if err != nil {
				return err
			}
			return a.result(map[string]float64{"longest_lock_s": length.Seconds()}, "A new lock may now last at most %s.", config.Duration(length))
		},
	}
	cmd.Flags().StringVar(&dir, "kit", "", "the `folder` that init wrote; only its recovery/ is needed")
	require(cmd, "kit")
	return cmd
}

// monthsLike matches a length whose m stands where months do in --keep-within, ahead of a unit that is larger than minutes.
var monthsLike = regexp.MustCompile(`m[0-9.].*[hdwy]`)

func errMonths(value string) error {
	return fmt.Errorf(`%.40q may mean months or minutes: write days, as in "180d", or seconds`, value)
}
