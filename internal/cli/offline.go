package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/offline"
	"github.com/meshvault/meshvault/internal/text"
)

// alsoOffline lets a command that only reads snapshots, or each command of a group, read them from folders.
func (a *app) alsoOffline(cmd *cobra.Command) *cobra.Command {
	if !cmd.Runnable() {
		for _, sub := range cmd.Commands() {
			a.alsoOffline(sub)
		}
		return cmd
	}
	cfg, kitDir := offline.Config{Warn: a.warn, Progress: a.messages.Progress}, ""
	cmd.Flags().StringArrayVar(&cfg.Folders, "from", nil, "read this `folder` instead of a site: an archive or, repeated, the disks of one site")
	cmd.Flags().StringVar(&kitDir, "kit", "", "for --from, the `folder` that init wrote; only its recovery/ is needed")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		switch {
		case len(cfg.Folders) == 0 && kitDir == "":
			return nil
		case len(cfg.Folders) == 0 || kitDir == "":
			return errors.New("--from and --kit go together: name an archive or a site's disks, and the recovery kit that opens them")
		}
		if cfg.Kit, err = kit.Open(kitDir); err != nil {
			return err
		}
		cfg.Scratch, cfg.Compress = os.TempDir(), cmd.Name() == "export"
		if a.offline, err = offline.Open(cmd.Context(), cfg); err == nil {
			a.shared = []*client.Site{a.offline.Connect()}
		}
		return err
	}
	return cmd
}

func (a *app) checkOffline(ctx context.Context) error {
	found, err := a.offline.Check(ctx)
	if err != nil {
		return err
	}
	var out bytes.Buffer
	statusLine(&out, "Checked %s in %s, and read %s.", text.Count(found.Snapshots, "snapshot"), found.Site, text.Bytes(found.ReadBytes))
	for _, d := range found.Damaged {
		statusLine(&out, "Snapshot %s of %s/%s is damaged:", d.ID.Short(), d.Host, d.Dataset)
		nameCasualties(&out, &d)
	}
	var failures []error
	if found.DamagedSnapshots > 0 {
		failures = append(failures, fmt.Errorf("%s can't be restored whole", text.Count(found.DamagedSnapshots, "snapshot")))
	}
	if found.LostRecords > 0 {
		failures = append(failures, fmt.Errorf("%s can't even be listed", text.Count(found.LostRecords, "snapshot")))
	}
	if found.CatalogCutShort {
		failures = append(failures, errors.New("the catalog is damaged, so the site's last snapshots may be missing; if it has other disks, name them too"))
	}
	if len(failures) == 0 {
		statusLine(&out, "Every snapshot is whole.")
	}
	if a.json {
		err = a.printJSON(found)
	} else {
		_, err = out.WriteTo(a.stdout)
	}
	return errors.Join(append(failures, err)...)
}
