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
	return groupCommand("disk", "Add and remove a node's disks, or give up those that are lost", addDiskCommand(a), removeDiskCommand(a), acceptLossCommand(a))
}

func addDiskCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "add NODE FOLDER...",
		Short: "Give a running node more disks",
		Long: `Give a running node more disks, or call off the removal of some. Each FOLDER is an absolute
path on the node. The node remembers it. Add it to the node's --disk flags too, so
that it is found if the data folder is lost.

A node that had no disk moves all its shards from its data folder to the new ones. The
command refuses disks on which they do not fit, and returns once they have moved. That can
take hours, and status shows how much is left. If you interrupt the command, the move goes
on. Repeat the command to wait for it again.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			node, paths := args[0], args[1:]
			if err := a.chooseSiteOf(node); err != nil {
				return err
			}
			for i, path := range paths {
				if _, err := call(cmd.Context(), a, api.ChangeDisk, &api.DiskRequest{Node: node, Path: path, Next: paths[i+1:]}); err != nil {
					return err
				}
				if err := a.result(map[string]string{"node": node, "path": path}, "%s now uses %s. Add it to the node's --disk flags too.", node, path); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

func removeDiskCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NODE FOLDER",
		Short: "Move a disk's shards to the node's other disks",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			node, path := args[0], args[1]
			if err := a.chooseSiteOf(node); err != nil {
				return err
			}
			if _, err := call(cmd.Context(), a, api.ChangeDisk, &api.DiskRequest{Node: node, Path: path, Remove: true}); err != nil {
				return err
			}
			return a.result(map[string]string{"node": node, "path": path},
				"%s is emptying %s. Once status shows it drained, or no longer shows it, take it out of the node's --disk flags.", node, path)
		},
	}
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
