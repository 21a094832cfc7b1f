package cli

import (
	"bytes"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func diskCommand(a *app) *cobra.Command {
	change := func(remove bool, done string) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, args []string) error {
			if err := a.chooseSiteOf(args[0]); err != nil {
				return err
			}
			if _, err := call(cmd.Context(), a, api.ChangeDisk, &api.DiskRequest{Node: args[0], Path: args[1], Remove: remove}); err != nil {
				return err
			}
			return a.result(map[string]string{"node": args[0], "path": args[1]}, done, args[0], args[1])
		}
	}
	add := &cobra.Command{
		Use:   "add NODE FOLDER",
		Short: "Give a running node another disk",
		Long: `Give a running node another disk, or call off the removal of one. FOLDER is an absolute
path on the node. The node remembers it. Add it to the node's --disk flags too, so
that it is found if the data folder is lost.`,
		Args: cobra.ExactArgs(2),
		RunE: change(false, "%s now uses %s. Add it to the node's --disk flags too."),
	}
	remove := &cobra.Command{
		Use:   "remove NODE FOLDER",
		Short: "Move a disk's shards to the node's other disks",
		Args:  cobra.ExactArgs(2),
		RunE:  change(true, "%s is emptying %s. Once status shows it drained, or no longer shows it, take it out of the node's --disk flags."),
	}
	return groupCommand("disk", "Add and remove a node's disks, or give up those that are lost", add, remove, acceptLossCommand(a))
}

func acceptLossCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "accept-loss",
		Short: "Say that a site's missing disks won't return",
		Long: `Say that a site's missing disks won't return.

When more disks are away than parity makes up for, repair gives up nothing, since they
may only be unmounted. This lets it go on: the snapshots that need the lost data are
hidden, and fetched again from the other sites. What is left of that data stays on the
disks until no snapshot lacks it.

It also deletes any copies of the catalog that status names for having changes which the
site lacks. The backups that only they list are then lost.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := a.chooseSiteOf("the lost disk"); err != nil {
				return err
			}
			accepted, err := call(cmd.Context(), a, api.AcceptLoss, &rpc.Empty{})
			if err != nil {
				return err
			}
			if accepted.Copies > 0 {
				return a.result(accepted, "Giving up %s, and the changes that only old copies of the catalog had.", text.Count(accepted.Packs, "pack"))
			}
			if accepted.Packs == 0 {
				return a.result(accepted, "No data is beyond parity, so there is nothing to give up.")
			}
			return a.result(accepted, "Giving up %s.", text.Count(accepted.Packs, "pack"))
		},
	}
}

// statusDisks lists the disks, unless each node has just one that works.
func statusDisks(out *bytes.Buffer, s *api.SiteStatus) {
	if !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return len(n.Disks) > 1 || len(n.Disks) == 1 && n.Disks[0].State != "ok" }) {
		return
	}
	table := ui.NewTable(out, "NODE", "DISK", "STATE", "USED", "FREE")
	for _, n := range s.Nodes {
		for _, d := range n.Disks {
			if d.Flash {
				d.State += ", flash"
			}
			table.Row(n.Name, d.Path, d.State, text.Bytes(d.UsedBytes), text.Bytes(d.FreeBytes))
		}
	}
	_ = table.Flush()
}
