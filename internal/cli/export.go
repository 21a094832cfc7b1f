package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/seed"
	"github.com/meshvault/meshvault/internal/text"
)

type exportJSON struct {
	IDs []record.ID `json:"ids"`
	// Snapshots counts all that the archive now holds, and Chunks and Bytes what this run wrote.
	Snapshots int    `json:"snapshots"`
	Chunks    uint64 `json:"chunks"`
	Bytes     uint64 `json:"bytes"`
}

func archiveCommand(a *app) *cobra.Command {
	job := seed.Archiving{Tally: &seed.Tally{}, Warn: a.warn}
	cmd := &cobra.Command{
		Use:   "export {SNAPSHOT... | --host PATTERN} --to DIR",
		Short: "Write snapshots into an archive, which the recovery kit alone opens",
		Long: `Export writes snapshots into an encrypted archive. Run again with the same folder, it adds only
what the archive lacks. If it is stopped, or the disk fills up, the archive keeps all that it had.

To read an archive with no site, give --from and --kit to snapshots, restore, ls, check and the like.

SNAPSHOT is an ID or a unique prefix of one, "latest", or a date such as 2027-01-31. Those two mean
the newest snapshot of every job that matches the options. With --last-good, SNAPSHOT may be left out.
If the snapshots of some jobs can't be had, the others are written, and the exit code is 1.

` + selectionHelp,
		Example: `  meshvault export 4f2a 91c0 --to /mnt/archive
  meshvault export latest --host 'web-*' --to /mnt/archive
  meshvault check --from /mnt/archive --kit kit
  meshvault restore 4f2a --from /mnt/archive --kit kit --target /srv/restored`,
		Args: cobra.ArbitraryArgs,
	}
	c := newChooser(a, cmd)
	c.AsStored = true
	c.addLatest()
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if job.Dir == "" {
			return errors.New("--to is empty; name a folder")
		}
		switch {
		case c.lastGood && (c.hostName == "" || slices.ContainsFunc(args, choose.ByID)):
			return errors.New(`--last-good takes --host, such as --host '*', and no ID`)
		case c.lastGood && len(args) == 0:
			args = []string{api.Latest}
		}
		selects, err := c.selects(args)
		if err != nil {
			return err
		}
		var taken []*api.SnapshotInfo
		var missed error
		if a.shared, err = a.sites(); err != nil { // There may be thousands of choices.
			return err
		}
		if selects {
			found, site, err := c.selection(cmd.Context(), a.siteName == "")
			if missed = found.Err(); err != nil || len(found.Sure) == 0 {
				return cmp.Or(err, missed)
			}
			for _, info := range found.Sure {
				job.Snapshots = append(job.Snapshots, seed.Wanted{SnapshotInfo: info, From: c.listersFirst(site, &info)})
			}
		}
		for _, arg := range args {
			if strings.Contains(arg, ":") {
				return fmt.Errorf("%q has a path, and an archive holds only whole snapshots", arg)
			}
			all, err := c.ChooseAll(cmd.Context(), arg)
			if len(all) == 0 {
				return err
			}
			missed = errors.Join(missed, err)
			for _, s := range all {
				job.Snapshots, taken = append(job.Snapshots, seed.Wanted{SnapshotInfo: s.SnapshotInfo, From: s.Sites}), append(taken, &s.SnapshotInfo)
			}
		}
		boundMemory()
		job.Scratch = os.TempDir()
		var out exportJSON
		stop := a.messages.Progress(func() string { return "exporting, " + text.Bytes(job.Tally.Bytes.Load()) })
		out.Snapshots, err = job.Run(cmd.Context())
		if stop(); err != nil {
			return err
		}
		for _, s := range job.Snapshots {
			out.IDs = append(out.IDs, s.ID)
		}
		out.Chunks, out.Bytes = job.Tally.Chunks.Load(), job.Tally.Bytes.Load()
		err = a.result(out, "exported %s to %s, which now holds %d; this run wrote %s", text.Count(len(out.IDs), "snapshot"), job.Dir, out.Snapshots, text.Bytes(out.Bytes))
		if err = cmp.Or(err, errors.Join(missed, errors.Join(job.LeftOut...))); err == nil && c.lastGood {
			return checkGood(taken)
		}
		return err
	}
	cmd.Flags().BoolVar(&c.lastGood, "last-good", false, lastGoodHelp)
	cmd.Flags().StringVar(&job.Dir, "to", "", "the archive's `folder`, made if need be")
	cmd.Flags().BoolVar(&job.Repair, "repair", false, "first read all of the archive, and write again what these snapshots have lost in it")
	require(cmd, "to")
	return cmd
}
