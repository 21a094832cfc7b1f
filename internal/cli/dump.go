package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
	"github.com/meshvault/meshvault/internal/host/dumpfile"
)

type dumpRun struct {
	*chooser
	archive, target string
	replace         bool
}

func dumpCommand(a *app) *cobra.Command {
	r := &dumpRun{}
	cmd := &cobra.Command{
		Use:   "dump SNAPSHOT[:PATH] [FILE]",
		Short: "Write a file, or a folder as an archive, to standard output",
		Long: `Write a file, or a folder as an archive, to standard output.

` + snapshotHelp,
		Example: `  meshvault dump latest /shop.sql --host db1 | psql shop
  meshvault dump 4f2a:/etc / > etc.tar`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return r.run(cmd.Context(), args[0], path.Join(append([]string{"/"}, args[1:]...)...))
		},
	}
	r.chooser = newChooser(a, cmd)
	cmd.Flags().StringVarP(&r.archive, "archive", "a", "tar", "the `format` for a folder: tar or zip")
	cmd.Flags().StringVarP(&r.target, "target", "t", "", "write to this `file` instead")
	cmd.Flags().BoolVar(&r.replace, "replace", false, replaceHelp)
	return cmd
}

func (r *dumpRun) run(ctx context.Context, arg, at string) error {
	writeArchive := map[string]func(browse.Archive, context.Context, io.Writer) error{
		"tar": browse.Archive.WriteTar, "zip": browse.Archive.WriteZip,
	}[r.archive]
	if writeArchive == nil {
		return fmt.Errorf("--archive %s: choose tar or zip", r.archive)
	}
	boundMemory()
	r.Much = true
	s, e, err := r.ChooseEntry(ctx, arg, at, manifest.DepthExtents)
	if err != nil {
		return err
	}
	if e.Carried != nil { // What a stream replaces can't be known.
		return fmt.Errorf("nothing was written: %s; name the snapshot of that time, or restore it into an empty folder", browse.DescribeCarry(e.Carried))
	}
	defer s.Begin(ctx, e)()
	displaced := r.displacedAt(ctx, s, path.Join(s.Folder, at), e)
	if e.Type != manifest.Dir {
		if displaced != nil {
			r.messages.Printf("warning: another file had this name earlier in the backup; `meshvault find` shows where the snapshot keeps that one")
		}
		if note := e.DiskNote(); (note.SliceOffset > 0 || note.SliceSize > 0 && e.Size > note.SliceSize) && rawfile.IsDevice(r.target) {
			return fmt.Errorf("that disk was in a slice that began at byte %d of its device, so nothing was written; use image restore", note.SliceOffset)
		}
		if e.Changed {
			r.messages.Printf("warning: it changed while it was backed up")
		}
		return dumpfile.Write(r.target, r.replace, r.stdout, e.Size, func(w io.Writer) error { return browse.WriteFile(ctx, w, s.Src, path.Join(s.Folder, at), e) })
	}
	if e.Omitted != "" && e.IsEmptyDir() {
		return fmt.Errorf("the backup could not read that folder: %s", e.Omitted)
	}
	if f, ok := r.stdout.(*os.File); ok && r.target == "" && term.IsTerminal(int(f.Fd())) {
		return errors.New("that is a folder, and an archive is not for a terminal; redirect it, or use --target")
	}
	if rawfile.IsDevice(r.target) {
		return fmt.Errorf("that is a folder, and %s is a device, so nothing was written; name the device's image in the snapshot, which ls --recursive shows", r.target)
	}
	archive := browse.Archive{Source: s.Src, Path: at, Entry: e, Displaced: displaced, LeftOut: func(path, why string) {
		r.messages.Printf("warning: %s: %s", path, why)
	}}
	if displaced != nil {
		r.messages.Printf("the archive has files that lost their names to others during the backup, below %s", path.Join(at, displaced.Entry.Name)[1:])
	}
	return dumpfile.Write(r.target, r.replace, r.stdout, 0, func(w io.Writer) error { return writeArchive(archive, ctx, w) })
}
