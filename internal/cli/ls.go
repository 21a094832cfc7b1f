package cli

import (
	"context"
	"path"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/choose"
)

type lsRun struct {
	*chooser
	long, recursive bool
	faults          int
}

func lsCommand(a *app) *cobra.Command {
	r := &lsRun{}
	cmd := &cobra.Command{
		Use:   "ls SNAPSHOT[:PATH] [FOLDER...]",
		Short: "List the files in a snapshot",
		Long: `List all the files in a snapshot, or those directly in the folders that are named.
With --json, the first line is the snapshot and each further line an entry. If the latest
of a further folder is in another job's snapshot, a line for that one comes before its entries.

` + snapshotHelp,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.buffered(func() error { return r.run(cmd.Context(), args[0], args[1:]) })
		},
	}
	r.chooser = newChooser(a, cmd)
	cmd.Flags().BoolVarP(&r.long, "long", "l", false, "show modes, owners, sizes and times")
	cmd.Flags().BoolVarP(&r.recursive, "recursive", "R", false, "also list the folders inside those that are named")
	return cmd
}

func (r *lsRun) run(ctx context.Context, arg string, folders []string) error {
	boundMemory()
	r.Much = r.recursive || len(folders) == 0
	if len(folders) == 0 {
		folders, r.recursive = []string{"/"}, true
	}
	depth := manifest.DepthEntry
	if r.recursive {
		depth = manifest.DepthFolders
	}
	var s *choose.Chosen
	for _, folder := range folders {
		at, last := path.Join("/", folder), s
		var top *manifest.Entry
		var err error
		if last != nil && choose.ByID(arg) {
			top, err = s.Lookup(ctx, at, depth)
		} else {
			s, top, err = r.ChooseEntry(ctx, arg, at, depth)
		}
		if err != nil {
			return err
		}
		r.hostName = s.Snapshot.Host // The other folders may be of other jobs, but not of other hosts.
		if r.json && (last == nil || last.ID != s.ID) {
			if err := r.printJSON(struct {
				MessageType string `json:"message_type"`
				*snapshotJSON
			}{"snapshot", describeSnapshot(&s.SnapshotInfo)}); err != nil {
				return err
			}
		}
		if err := r.list(ctx, s, at, top); err != nil {
			return err
		}
	}
	return unreadable(r.faults)
}

func (r *lsRun) list(ctx context.Context, s *choose.Chosen, at string, top *manifest.Entry) error {
	if at == "/" && top.Type != manifest.Dir {
		at += top.Name
	}
	choose := func(_ *manifest.Path, e *manifest.Entry) manifest.Choice {
		if e.Type == manifest.Dir && (r.recursive || e == top) {
			return manifest.Open
		}
		return manifest.Show
	}
	var marks manifest.CarryStack
	return manifest.Walk(ctx, s.Src, at, top, choose, func(ev manifest.Event) error {
		if e := ev.Entry; ev.Kind == manifest.Enter && e.Omitted != "" && choose(ev.Path, e) == manifest.Open {
			r.messages.Printf("warning: %s: the backup could not read it: %s", ev.Path, e.Omitted)
		}
		if ev.Kind == manifest.Enter {
			r.warnIfCarried(ev.Path, ev.Entry)
			ev.Entry = marks.Enter(ev.Path, ev.Entry)
		}
		switch {
		case ev.Kind == manifest.Fault:
			r.faults++
			r.messages.Printf("failed: %s: %v", ev.Path, ev.Err)
		case ev.Kind != manifest.Enter || ev.Path.Depth() == 0:
		case r.json:
			return r.printJSON(describeEntry(ev.Path.String(), ev.Entry))
		default:
			return r.printEntry(ev.Path.String(), ev.Entry, r.long)
		}
		return nil
	})
}
