package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/rpc"
)

const aloneHelp = `The exit code is 4 if no other site has heard of it within some seconds. It is in force all
the same, but would be lost with this site: repeat it at another. It is also 4 if a snapshot
has yet to be copied from a retired site, or from the old machines of a rebuilt one.
It is 1 if no site has the whole snapshot.`

func undeleteCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "undelete ID...",
		Short: "Take snapshots out of the trash, at every site",
		Long: `Take snapshots out of the trash. This works at any site whose own trash period has
not run out, also while it is cut off, and wins at every site that hears of it. A site
that was added or rebuilt, or has restarted while cut off, may need to have all of the snapshot.

Retention policies leave the snapshots alone for 7 days. "meshvault hold" keeps
them for longer.

` + aloneHelp,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return keep(cmd.Context(), a, new(picker), args, api.Undelete, "Undeleted %s.")
		},
	}
}

// keep undeletes or holds, and succeeds only if that can be relied on.
func keep(ctx context.Context, a *app, pick *picker, specs []string, method rpc.Method[api.IDs, api.Kept], done string) error {
	ids, kept, err := change(ctx, a, pick, specs, method)
	if err == nil {
		err = a.changed(ids, done)
	}
	if err != nil {
		return err
	}
	return checkKept(kept...)
}

func checkKept(parts ...*api.Kept) error {
	var kept api.Kept
	for _, part := range parts {
		kept.Lost, kept.Coming, kept.Alone = append(kept.Lost, part.Lost...), append(kept.Coming, part.Coming...), kept.Alone || part.Alone
	}
	switch {
	case len(kept.Lost) > 0:
		return fmt.Errorf("no site is known to have the whole of %s, so it can't be restored; see `meshvault site lost`", nameSnapshots(kept.Lost))
	case len(kept.Coming) > 0:
		return exit.With(exit.WaitRanOut, fmt.Errorf("only a retired site, or the old machines of a rebuilt one, have the whole of %s; "+
			"keep those running until `meshvault site lost` is empty", nameSnapshots(kept.Coming)))
	case kept.Alone:
		return exit.With(exit.WaitRanOut, errors.New("no other site has heard of that yet, and it is lost if this one is rolled back or retired first; repeat it at another site"))
	}
	return nil
}
