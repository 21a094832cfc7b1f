package cli

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/text"
)

func checkCommand(a *app) *cobra.Command {
	var req api.CheckRequest
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Verify that every snapshot at a site is whole",
		Long: `Check reads every manifest at one site, and looks up every chunk that they name.
Choose the site with --site. The work is done by the site's nodes.

With --read-data it first verifies every shard on every disk, parity included, and
then reads each chunk and compares it with its hash.

A snapshot that is not whole is hidden at that site, which then fetches what it lacks
from another. The exit code is 1 if one is found, or is still waiting for that repair.
That includes the trash, except for what was already known to be whole at no site.

With --from it reads all of an archive, or of a site's disks, and names the files that can't be restored.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if a.offline != nil {
				return a.checkOffline(cmd.Context())
			}
			stop := a.messages.Progress(elapsedSince("checking"))
			found, site, err := callWarning(cmd.Context(), a, api.Check, &req)
			stop()
			if err != nil {
				return err
			}
			if err := printCheck(a, site, found); err != nil || found.DamagedSnapshots == 0 {
				return err
			}
			return fmt.Errorf("site %s has lost data of %s", site, text.Count(found.DamagedSnapshots, "snapshot"))
		},
	}
	cmd.Flags().BoolVar(&req.ReadData, "read-data", false, "also read and verify all the data")
	return cmd
}

// elapsedSince returns a progress line for work that reports nothing until it is done.
func elapsedSince(doing string) func() string {
	began := time.Now()
	return func() string { return doing + ", " + text.Elapsed(time.Since(began)) }
}

func printCheck(a *app, site string, found *api.CheckResponse) error {
	if len(found.SkippedNodes) > 0 {
		a.messages.Printf("the shards on %s were not verified: the nodes are down", strings.Join(found.SkippedNodes, ", "))
	}
	if a.json {
		return a.printJSON(struct {
			Site string `json:"site"`
			*api.CheckResponse
		}{site, found})
	}
	var out bytes.Buffer
	statusLine(&out, "Checked %s at %s, and read %s.", text.Count(found.Snapshots, "snapshot"), site, text.Bytes(found.ReadBytes))
	if found.BadShards > 0 {
		statusLine(&out, "Found %s gone or rotten. The site rebuilds them by itself.", text.Count(found.BadShards, "shard"))
	}
	describeDamage(&out, found.Damage)
	every := "Every"
	if found.LostInTrash > 0 {
		statusLine(&out, "No site has the whole of %s in the trash.", text.Count(found.LostInTrash, "snapshot"))
		every = "Every other"
	}
	if found.DamagedSnapshots == 0 {
		statusLine(&out, "%s snapshot is whole.", every)
	}
	_, err := out.WriteTo(a.stdout)
	return err
}

func describeDamage(out *bytes.Buffer, damage api.Damage) {
	for _, d := range damage.Damaged {
		introduceDamage(out, &d)
		nameCasualties(out, &d)
	}
	if rest := damage.DamagedSnapshots - len(damage.Damaged); rest > 0 {
		statusLine(out, "So are %d more.", rest)
	}
}

func nameCasualties(out *bytes.Buffer, d *api.Damaged) {
	for _, path := range d.Files {
		statusLine(out, "  %s", path)
	}
	if d.MoreFiles && len(d.Files) == 0 {
		statusLine(out, "  its files are not named here")
	} else if d.MoreFiles {
		statusLine(out, "  and more")
	}
}

func introduceDamage(out *bytes.Buffer, d *api.Damaged) {
	if name, isBucket := record.BucketOf(d.Dataset); isBucket && d.ID.IsZero() {
		statusLine(out, "Bucket %s of %s exchanges no writes with other sites until these objects, which no site has, are deleted here:", name, d.Host)
		return
	}
	remedy := "no site has it whole; a new backup of the same data repairs it"
	if len(d.Sites) > 0 {
		remedy = "it was last known to be whole at " + strings.Join(d.Sites, ", ")
	} else if name, _ := record.BucketOf(d.Dataset); d.Dataset == record.SealsDataset(name) {
		remedy = "no site has it whole; if the bucket can't be listed, see `meshvault bucket accept-loss --help`"
	}
	where := ""
	if d.InTrash {
		where = ", in the trash,"
	}
	statusLine(out, "Snapshot %s of %s/%s%s is damaged (%s):", d.ID.Short(), d.Host, d.Dataset, where, remedy)
}
