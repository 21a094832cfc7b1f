package cli

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/text"
)

func bucketListCommand(a *app) *cobra.Command {
	var req api.BucketsRequest
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List buckets, their clashes, and how far other sites are behind",
		Long: `List the buckets that the site shows. BEHIND gives, for each other site, the age of the
oldest write that this site shows and that one does not. A bucket that placement rules give
to other sites is listed with their names.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if req.Host, err = a.host(req.Host); err != nil {
				return err
			}
			for all := []api.Bucket{}; ; {
				page, err := ask(cmd.Context(), a, api.ListBuckets, &req)
				if err != nil {
					return err
				}
				all = append(all, page.Buckets...)
				if req.After = page.Next; req.After == "" {
					return printBuckets(a, all)
				}
			}
		},
	}
	cmd.Flags().StringVar(&req.Host, "host", "", "only the buckets of the host with this `name`")
	cmd.Flags().BoolVar(&req.Deleted, "deleted", false, "list the deleted buckets that still have restore points")
	return cmd
}

func printBuckets(a *app, all []api.Bucket) error {
	if a.json {
		return a.printJSON(all)
	}
	table := ui.NewTable(a.stdout, "HOST", "BUCKET", "OBJECTS", "SIZE", "CHANGED", "CLASHES", "BEHIND")
	for _, b := range all {
		if b.ReadOnly {
			b.Name += " (read-only)"
		}
		if b.Lost {
			b.Name += " (lost)"
		} else if len(b.KeptAt) > 0 {
			b.Name += " (at " + strings.Join(b.KeptAt, ", ") + ")"
		}
		table.Row(b.Host, b.Name, b.Objects, text.Bytes(b.Bytes), text.Time(b.Changed), b.Clashes, cmp.Or(b.Behind.String(), "-"))
	}
	return table.Flush()
}

func statusBuckets(out *bytes.Buffer, s *api.SiteStatus) {
	if b := s.Buckets; b.Count > 0 {
		statusLine(out, "%s has %s, with %s in %s. Behind it: %s.",
			s.Site, text.Count(b.Count, "bucket"), text.Bytes(b.Bytes), text.Count(b.Objects, "object"), cmp.Or(b.Behind.String(), "no site"))
	}
}

func reportBuckets(out *bytes.Buffer, sites []api.SiteReport) {
	var lines bytes.Buffer
	for _, site := range sites {
		if site.Status != nil {
			statusBuckets(&lines, site.Status)
		}
	}
	if lines.Len() > 0 {
		out.WriteString("\n" + lines.String())
	}
}
