package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/disk"
	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/internal/text"
)

const imageHelp = `SNAPSHOT is an ID or a unique prefix of one, "latest", or a date such as 2027-01-31
for the latest by the end of that day. PATH is a file in it.`

const replaceHelp = "write over data on a device or a file server, where nothing can prove that it is idle"

func imageCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "image", Short: "Run a disk from its backup, or restore it in place"}
	cmd.AddCommand(imageServeCommand(a), imageRestoreCommand(a))
	return cmd
}

func (c *chooser) chooseImage(ctx context.Context, arg string) (*choose.Chosen, disk.Image, error) {
	s, e, err := c.ChooseEntry(ctx, arg, "/", manifest.DepthEntry)
	if err != nil {
		return nil, disk.Image{}, err
	}
	if e.Changed {
		c.messages.Printf("warning: %s changed while it was backed up", s.Folder)
	}
	return s, disk.Image{Snapshot: s.ID, Root: s.Snapshot.Root, Path: s.Folder, Entry: e}, nil
}

func imageServeCommand(a *app) *cobra.Command {
	server := disk.Server{Warn: a.warn}
	cmd := &cobra.Command{
		Use:   "serve SNAPSHOT:PATH --socket FILE",
		Short: "Serve a saved file over NBD",
		Long: `Serve a saved file over NBD, as the default export, until interrupted. Only what is read is fetched.
With --overlay the disk takes writes, which last in that file. The snapshot never changes.

` + imageHelp,
		Example: `  meshvault image serve 4f2a:/vda.img --socket /run/vda.sock --overlay /var/lib/vda.overlay`,
		Args:    cobra.ExactArgs(1),
	}
	c := newChooser(a, cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if server.Socket == "" {
			return errors.New("name the socket to make with --socket")
		}
		boundMemoryOf(2)
		s, image, err := c.chooseImage(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		server.Image = image
		for _, site := range s.Sites {
			server.Sites = append(server.Sites, a.connect(config.Site{Name: site.Name, Nodes: site.Nodes()}))
		}
		server.Ready = func() {
			uri := nbd.SocketURI(server.Socket, "")
			_ = a.result(map[string]any{"ready": true, "id": s.ID.String(), "path": image.Path, "bytes": image.Entry.Size, "uri": uri},
				"ready: serving %s:%s at %s; press Ctrl-C to stop", s.ID.Short(), image.Path, uri) // The disk works without this line.
		}
		return server.Run(cmd.Context())
	}
	cmd.Flags().StringVar(&server.Socket, "socket", "", "the Unix socket to make, as a `file`")
	cmd.Flags().StringVar(&server.Overlay, "overlay", "", "take writes, and keep them in this `file`")
	return cmd
}

func imageRestoreCommand(a *app) *cobra.Command {
	var target disk.Target
	cmd := &cobra.Command{
		Use:   "restore SNAPSHOT:PATH --target TARGET",
		Short: "Restore a disk to a file, a device or an NBD export, writing only what differs",
		Long: `Restore a disk to a raw or qcow2 file, a block device or an NBD export, in place.
It reads the target, and fetches and writes only what differs. If it is interrupted, run it again.

` + imageHelp,
		Example: `  meshvault image restore latest:/vda.img --dataset web --target /var/lib/libvirt/images/web.qcow2
  meshvault image restore 4f2a:/vda.img --target /dev/vg0/web --replace`,
		Args: cobra.ExactArgs(1),
	}
	c := newChooser(a, cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if target.Name == "" {
			return errors.New("name a file, a device or an NBD URI with --target")
		}
		boundMemoryOf(2)
		c.Much = true
		s, image, err := c.chooseImage(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		defer s.Begin(cmd.Context(), image.Entry)()
		if !cmd.Flags().Changed("offset") {
			if target.Offset, err = image.OffsetIn(target.Name); err != nil {
				return err
			}
		}
		where := target.Name
		if target.Offset > 0 {
			where += fmt.Sprint(" from byte ", target.Offset)
		}
		var tally disk.Tally
		stop := a.messages.Progress(func() string {
			return fmt.Sprintf("restoring: %s of %s, %s written", text.Bytes(tally.Done.Load()), text.Bytes(image.Entry.Size), text.Bytes(tally.Written.Load()))
		})
		err = image.Restore(cmd.Context(), s.Src, target, &tally)
		if stop(); err != nil {
			return err
		}
		written, zeroed := tally.Written.Load(), tally.Zeroed.Load()
		return a.result(map[string]any{"id": s.ID.String(), "bytes": image.Entry.Size, "bytes_written": written, "bytes_zeroed": zeroed, "offset": target.Offset},
			"restored %s of snapshot %s to %s: wrote %s and zeroed %s", text.Bytes(image.Entry.Size), s.ID.Short(), where, text.Bytes(written), text.Bytes(zeroed))
	}
	cmd.Flags().StringVarP(&target.Name, "target", "t", "", "the `file`, device or NBD URI to write")
	cmd.Flags().BoolVar(&target.Replace, "replace", false, replaceHelp)
	cmd.Flags().Uint64Var(&target.Offset, "offset", 0, "begin at this `byte` of the target (default: where a disk that was a slice began)")
	cmd.Flags().StringVar(&target.Format, "format", "", "the file's `format`: raw, or qcow2, which is the default for a name that ends in .qcow2")
	return cmd
}
