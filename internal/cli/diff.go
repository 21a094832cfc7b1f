package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/text"
)

type diffRun struct {
	*chooser
	metadata bool
	stats    diffJSON
	sides    [2]*choose.Chosen
	// unread says, by depth, whether each backup failed to read the latest path or the folder that would hold it.
	unread map[int][2]bool
	marks  [2]manifest.CarryStack
}

type diffJSON struct {
	MessageType  string    `json:"message_type"`
	Source       record.ID `json:"source_snapshot"`
	Target       record.ID `json:"target_snapshot"`
	ChangedFiles uint64    `json:"changed_files"`
	Added        sideJSON  `json:"added"`
	Removed      sideJSON  `json:"removed"`
}

// sideJSON counts the entries that only one snapshot has, and their sizes.
type sideJSON struct {
	Files  uint64 `json:"files"`
	Dirs   uint64 `json:"dirs"`
	Others uint64 `json:"others"`
	Bytes  uint64 `json:"bytes"`
}

func (s *sideJSON) count(e *manifest.Entry) {
	switch s.Bytes += e.Size; e.Type {
	case manifest.File:
		s.Files++
	case manifest.Dir:
		s.Dirs++
	default:
		s.Others++
	}
}

func diffCommand(a *app) *cobra.Command {
	r := &diffRun{stats: diffJSON{MessageType: "statistics"}, unread: map[int][2]bool{}}
	cmd := &cobra.Command{
		Use:   "diff SNAPSHOT[:PATH] SNAPSHOT[:PATH]",
		Short: "Show which files differ between two snapshots",
		Long: `Show which files differ between two snapshots: + added, - removed, M other content,
T another type, ? unreadable in either backup, and with --metadata U other metadata.
Beside an ID, "latest" or a date chooses from that snapshot's dataset.

` + snapshotHelp,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.buffered(func() error { return r.run(cmd.Context(), args) })
		},
	}
	r.chooser = newChooser(a, cmd)
	cmd.Flags().BoolVar(&r.metadata, "metadata", false, "also show changes of mode, owner, time and attributes")
	return cmd
}

func (r *diffRun) run(ctx context.Context, args []string) error {
	sides := &r.sides
	var tops [2]*manifest.Entry
	order := []int{0, 1}
	if !choose.ByID(args[0]) {
		slices.Reverse(order)
	}
	for _, i := range order {
		var err error
		arg := args[i]
		if sides[i], tops[i], err = r.ChooseEntry(ctx, arg, "", manifest.DepthEntry); err != nil {
			return err
		}
		if other := sides[1-i]; other != nil && other.Snapshot.Root == sides[i].Snapshot.Root { // Nothing else will be read.
			root := other.Snapshot.Root
			if err := cmp.Or(fetch.Announce(ctx, other.Src, root), fetch.Announce(ctx, sides[i].Src, root)); err != nil {
				return err
			}
		}
		// Beside a snapshot, "latest" is of the same dataset unless the flags say otherwise.
		if s := &sides[i].Snapshot; choose.ByID(arg) && !choose.ByID(args[1-i]) {
			r.hostName, r.dataset = cmp.Or(r.hostName, s.Host), cmp.Or(r.dataset, s.Dataset)
		}
	}
	top := manifest.Change{Path: manifest.NewPath("/"), Old: tops[0], New: tops[1]}
	if top.New.Type != manifest.Dir {
		top.Path = top.Path.Child(top.New.Name)
	}
	if err := manifest.Compare(ctx, sides[0].Src, sides[1].Src, top, nil, func(c manifest.Change) error { return r.show(ctx, c) }); err != nil {
		return err
	}
	if sides[0].ID != sides[1].ID && sides[0].Snapshot.Omitted > 0 && sides[1].Snapshot.Omitted > 0 {
		r.messages.Printf("warning: neither backup could read everything, so more may have changed")
	}
	s := &r.stats
	s.Source, s.Target = sides[0].ID, sides[1].ID
	return r.result(s, "%s changed; %s added (%s); %s removed (%s)", text.Count(s.ChangedFiles, "file"),
		text.Count(s.Added.Files, "file"), text.Bytes(s.Added.Bytes), text.Count(s.Removed.Files, "file"), text.Bytes(s.Removed.Bytes))
}

// isUnread reports whether it is unknown what one side has, because its backup could not read that.
func (r *diffRun) isUnread(c manifest.Change) bool {
	unread := r.unread[c.Path.Depth()-1]
	for side, e := range []*manifest.Entry{c.Old, c.New} {
		if e != nil { // A folder that was made up on the way to a source says no more than the one above it.
			unread[side] = r.marks[side].Enter(c.Path, e).Carried != nil || e.Omitted != "" || unread[side] && e.IsMadeUp()
		}
	}
	r.unread[c.Path.Depth()] = unread
	if c.Old == nil || c.New == nil {
		return c.Old == nil && unread[0] || c.New == nil && unread[1]
	}
	return unread[0] || unread[1]
}

func (r *diffRun) sameData(ctx context.Context, c manifest.Change) (bool, error) {
	if c.Old == nil || c.New == nil {
		return false, nil
	}
	if c.Old.Type != manifest.File || c.New.Type != manifest.File {
		return c.Old.SameData(c.New), nil
	}
	return browse.SameBytes(ctx, r.sides[0].Src, r.sides[1].Src, c.Old, c.New)
}

func (r *diffRun) show(ctx context.Context, c manifest.Change) error {
	var modifier string
	e := cmp.Or(c.New, c.Old)
	same, err := r.sameData(ctx, c)
	_, lost := errors.AsType[*manifest.MissingError](err)
	switch {
	case r.isUnread(c) || lost:
		modifier = "?"
	case err != nil:
		return err
	case c.Old == nil:
		modifier = "+"
		r.stats.Added.count(e)
	case c.New == nil:
		modifier = "-"
		r.stats.Removed.count(e)
	case c.Old.Type != c.New.Type:
		modifier = "T"
		r.stats.ChangedFiles++
	case e.Type != manifest.Dir && !same:
		modifier = "M"
		r.stats.ChangedFiles++
	case r.metadata && !c.Old.SameMetadata(c.New):
		modifier = "U"
	default:
		return nil
	}
	path := c.Path.String()
	if e.Type == manifest.Dir && path != "/" {
		path += "/"
	}
	return r.result(struct {
		MessageType string `json:"message_type"`
		text.JSONPath
		Modifier string `json:"modifier"`
	}{"change", text.NewJSONPath(path), modifier}, "%-4s %s", modifier, path)
}
