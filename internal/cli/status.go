package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func statusCommand(a *app) *cobra.Command {
	var old bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show a site's health, its nodes and its links",
		Long: `Show a site's health, its nodes and its links, whether another node may be stopped,
and how much of tonight's backups has arrived at each site.

A site is healthy when all its nodes are up and caught up, all its data has full
redundancy and is in a catalog, its scrub is not late, and it is not rebuilding.
After a cold start, "unconfirmed_by" names the sites that may yet tell it that it was rolled back.
The exit code is 0 whenever the site answers: scripts should read "healthy" and
"safe_to_stop_a_node" from --json. "problems" and "stop_risks" say why either is false,
"warnings" don't affect health, and "storage.survives" says what the site can lose now.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var s *api.SiteStatus
			var answered *client.Site
			err := a.atSite(func(site *client.Site) (err error) {
				answered = site
				s, err = askStatus(cmd.Context(), site, old)
				return err
			})
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(s)
			}
			if err := printStatus(a.stdout, s); err != nil || len(s.Peers) == 0 {
				return err
			}
			var out bytes.Buffer
			reportNights(&out, askNights(cmd.Context(), answered, s))
			_, err = out.WriteTo(a.stdout)
			return exit.UnlessReaderLeft(err)
		},
	}
	cmd.Flags().BoolVar(&old, "old-machines", false, "ask the machines that the site had before it was rebuilt")
	return cmd
}

// askStatus asks a site's old machines if old is set, or if none of its present ones answers.
func askStatus(ctx context.Context, site *client.Site, old bool) (*api.SiteStatus, error) {
	if old {
		return client.Call(ctx, site, api.Status, &api.StatusRequest{Machines: api.OldMachines})
	}
	s, err := client.Call(ctx, site, api.Status, &api.StatusRequest{Machines: api.PresentMachines})
	if rpc.CodeOf(err) == rpc.Retired {
		return client.Call(ctx, site, api.Status, &api.StatusRequest{})
	}
	if err == nil {
		site.SetLive(liveNodes(s))
		site.SetMesh(s.Sites)
	}
	return s, err
}

// askNights returns every site's progress, or failing that what the status says of its own.
func askNights(ctx context.Context, site *client.Site, s *api.SiteStatus) []api.SiteNight {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if nights, err := client.Call(ctx, site, api.Nights, &rpc.Empty{}); err == nil {
		return *nights
	}
	sites := []api.SiteReport{{Name: s.Site, Status: s}}
	for _, peer := range s.Peers {
		sites = append(sites, api.SiteReport{Name: peer.Site})
	}
	return report.Nights(sites)
}

func liveNodes(s *api.SiteStatus) (addrs []string) {
	for _, n := range s.Nodes {
		if n.State == api.NodeUp {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

// printStatus writes the verdict, and then a paragraph for each section that has
// something to say. Sections write to memory, so they cannot fail.
func printStatus(w io.Writer, s *api.SiteStatus) error {
	var paragraphs []string
	for _, section := range []func(*bytes.Buffer, *api.SiteStatus){
		statusVerdict,
		statusNodes,
		statusDisks,
		statusContents,
		statusBuckets,
		statusCollection,
		statusPeers,
	} {
		var out bytes.Buffer
		section(&out, s)
		if out.Len() > 0 {
			paragraphs = append(paragraphs, out.String())
		}
	}
	_, err := io.WriteString(w, strings.Join(paragraphs, "\n"))
	return err
}

func statusLine(out *bytes.Buffer, format string, args ...any) {
	out.WriteString(text.Safe(fmt.Sprintf(format, args...)) + "\n")
}

func statusVerdict(out *bytes.Buffer, s *api.SiteStatus) {
	switch {
	case !s.Healthy:
		statusLine(out, "Site %s is NOT healthy:", s.Site)
	case len(s.UnconfirmedBy) > 0:
		statusLine(out, "Site %s is NOT YET CONFIRMED: its nodes and data are in order, but only %s can tell whether it was rolled back.",
			s.Site, strings.Join(s.UnconfirmedBy, ", "))
		statusLine(out, "If it was, it will rebuild when it hears that, and answer S3 requests with 503 meanwhile.")
	default:
		statusLine(out, "Site %s is healthy.", s.Site)
	}
	for _, problem := range s.Problems {
		statusLine(out, "  - %s", problem)
	}
	if s.SafeToStop {
		statusLine(out, "It is safe to stop one node.")
	} else {
		statusLine(out, "It is NOT safe to stop a node: %s.", strings.Join(s.StopRisks, "; "))
	}
	if s.Storage.Survives != "" {
		statusLine(out, "%s", s.Storage.Survives)
	}
	if st := s.Storage; st.Packs > 0 {
		statusLine(out, "The oldest unchecked page is %.1f days old; the scrub may take %.0f.", st.OldestUncheckedSeconds/(24*60*60), st.ScrubPeriodSeconds/(24*60*60))
	}
	if f := s.Formats; f.InSite != 0 {
		statusLine(out, "Format %d is on in this site, and format %d between sites.", f.InSite, f.BetweenSites)
	}
	for _, warning := range s.Warnings {
		statusLine(out, "Warning: %s.", warning)
	}
}

func statusNodes(out *bytes.Buffer, s *api.SiteStatus) {
	if len(s.Nodes) == 0 {
		return
	}
	table := ui.NewTable(out, "NODE", "ADDRESS", "STATE", "ROLE", "USED", "FREE", "VERSION", "MEMORY")
	for _, n := range s.Nodes {
		state, role := string(n.State), "learner"
		if n.Drained {
			state += ", drained"
		} else if n.Draining {
			state += ", draining"
		}
		if n.Name == s.Leader {
			role = "leader"
		} else if n.Voter {
			role = "voter"
		}
		memory := "-"
		if m := n.Memory; m != nil {
			memory = text.Bytes(m.UsedBytes) + " of " + text.Bytes(m.BudgetBytes)
		}
		if n.State == api.NodeUp {
			table.Row(n.Name, n.Addr, state, role, text.Bytes(n.UsedBytes), text.Bytes(n.FreeBytes), cmp.Or(n.Version, "-"), memory)
		} else {
			table.Row(n.Name, n.Addr, state, role, "-", "-", cmp.Or(n.Version, "-"), memory)
		}
	}
	_ = table.Flush()
}

func statusContents(out *bytes.Buffer, s *api.SiteStatus) {
	if s.Leader == "" {
		return
	}
	c, st := s.Snapshots, s.Storage
	statusLine(out, "Snapshots: %d restorable here, %d on the way, %d in the trash.", c.Listed, c.Pending, c.Trashed)
	if c.Elsewhere > 0 {
		statusLine(out, "Placement: %d more at other sites only; see `meshvault snapshots --everywhere`.", c.Elsewhere)
	}
	statusLine(out, "Data: %s in %s, %s with parity; %s free.",
		text.Bytes(st.Bytes), text.Count(st.Packs, "pack"), text.Bytes(st.UsedBytes), text.Bytes(st.FreeBytes))
	if st.RepairingPacks+st.MovingPacks > 0 {
		statusLine(out, "Upkeep: %s to repair, %d to move.", text.Count(st.RepairingPacks, "pack"), st.MovingPacks)
	}
	for _, h := range s.Holdbacks {
		statusLine(out, "Site %s has yet to release %s, of %s.", h.Site, text.Count(h.Snapshots, "expired snapshot"), text.Bytes(h.Bytes))
	}
}

func statusPeers(out *bytes.Buffer, s *api.SiteStatus) {
	if len(s.Peers) == 0 {
		return
	}
	inbound := map[string]api.InboundLink{}
	if s.Replication != nil {
		for _, link := range s.Replication.Links {
			inbound[link.Site] = link
		}
	}
	table := ui.NewTable(out, "SITE", "CONTACT", "ROUND TRIP", "RECEIVING", "BACKLOG", "ONLY THERE")
	for _, p := range s.Peers {
		link, contact, trip := inbound[p.Site], "none for "+seconds(p.Seconds), "-"
		if p.InContact {
			contact, trip = "yes", fmt.Sprintf("%.0f ms", p.RoundTripMS)
		}
		rate := text.Bytes(link.Rate) + "/s"
		if link.Limit > 0 {
			rate += " (cap " + text.Bytes(link.Limit) + "/s)"
		}
		only := text.Count(p.OnlyThere, "snapshot")
		if p.Unread > 0 {
			only = "up to " + only
		}
		if p.InTrash > 0 {
			only += fmt.Sprintf(" (%d in the trash)", p.InTrash)
		}
		table.Row(p.Site, contact, trip, rate, text.Bytes(link.BacklogBytes), only)
	}
	_ = table.Flush()
	for _, p := range s.Peers {
		if p.Problem != "" {
			statusLine(out, "%s: %s", p.Site, p.Problem)
		}
	}
	if r := s.Replication; r != nil && r.Fresh+r.Backlog > 0 && s.Storage.RefusesCopies {
		statusLine(out, "Waiting for room for %d fresh and %d older snapshots.", r.Fresh, r.Backlog)
	} else if r != nil && r.Fresh+r.Backlog > 0 {
		statusLine(out, "Fetching %d fresh and %d older snapshots.", r.Fresh, r.Backlog)
	}
}

func seconds(s float64) string { return text.Elapsed(time.Duration(s * float64(time.Second))) }
