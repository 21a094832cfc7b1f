package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/localpath"
)

type dumpRun struct {
	*chooser
	archive, target string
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
	r.much = true
	s, e, err := r.chooseEntry(ctx, arg, at, manifest.DepthExtents)
	if err != nil {
		return err
	}
	defer s.pin(ctx, e)()
	if e.Type != manifest.Dir {
		if e.Changed {
			r.messages.Printf("warning: it changed while it was backed up")
		}
		return r.output(e.Size, func(w io.Writer) error { return browse.WriteFile(ctx, w, s.src, path.Join(s.folder, at), e) })
	}
	if f, ok := r.stdout.(*os.File); ok && r.target == "" && term.IsTerminal(int(f.Fd())) {
		return errors.New("that is a folder, and an archive is not for a terminal; redirect it, or use --target")
	}
	archive := browse.Archive{Source: s.src, Path: at, Entry: e, LeftOut: func(path, why string) {
		r.messages.Printf("warning: %s: %s", path, why)
	}}
	return r.output(0, func(w io.Writer) error { return writeArchive(archive, ctx, w) })
}

// output gives write its destination, for at least size bytes. A plain file is replaced only once the new
// one is whole. A device, a pipe or what a symlink leads to is written in place.
func (r *dumpRun) output(size uint64, write func(io.Writer) error) error {
	buffered := func(w io.Writer) error {
		buffer := bufio.NewWriterSize(w, 64<<10)
		if err := write(buffer); err != nil {
			return err
		}
		return buffer.Flush()
	}
	if r.target == "" {
		return buffered(r.stdout)
	}
	if info, err := os.Lstat(r.target); err == nil && !info.Mode().IsRegular() {
		if behind, err := os.Stat(r.target); err == nil && behind.Mode().Type() == os.ModeDevice {
			return writeDevice(r.target, size, buffered)
		}
		f, err := os.OpenFile(r.target, os.O_WRONLY|os.O_TRUNC, 0)
		if err != nil {
			return err
		}
		return cmp.Or(buffered(f), f.Close())
	}
	f, err := os.CreateTemp(localpath.Beside(r.target, "."), ".meshvault-*.part")
	if err != nil {
		return fmt.Errorf("write %s: %w", r.target, err)
	}
	defer os.Remove(f.Name())
	if err := cmp.Or(buffered(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), r.target)
}

// writeDevice writes onto a block device that is large enough and not in use, and waits until the bytes are on it.
func writeDevice(path string, size uint64, write func(io.Writer) error) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_EXCL, 0) // which Linux refuses for one that is mounted
	if errors.Is(err, syscall.EBUSY) {
		return fmt.Errorf("%s is mounted or otherwise in use, so nothing was written", path)
	} else if err != nil {
		return err
	}
	defer f.Close()
	if room, err := f.Seek(0, io.SeekEnd); err == nil && room > 0 && uint64(room) < size {
		return fmt.Errorf("%s holds %d bytes and the file has %d, so nothing was written", path, room, size)
	}
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return cmp.Or(write(f), f.Sync())
}
