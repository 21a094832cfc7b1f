package report

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

const (
	// sitePatience covers a handshake and a call across the world, and a status
	// that has to wait for a dead node.
	sitePatience = 5 * time.Second
	// nextNodeAfter is how long one node is waited for before another is asked as well.
	nextNodeAfter = time.Second
	// backlog is about as many records as a site applies in half a second.
	backlog = 2000
)

var askStatus = rpc.Method[rpc.Empty, api.SiteStatus]{Path: "/report/1/status", Allow: rpc.MeshNodes, MaxBytes: 64}

// askSites returns every member's own status, by name. It doesn't wait for a site
// that is known to be out of contact.
func (s *Service) askSites(ctx context.Context, patience time.Duration) []api.SiteReport {
	own := s.Status.Report(ctx)
	var members []members.Member
	s.Group.Look(func(r kv.Reader) { members = s.Catalog.Mesh.Members(r) }) //nolint:forbidigo // every member has a status

	reports := make([]api.SiteReport, len(members))
	var asking sync.WaitGroup
	for i, site := range members {
		report := &reports[i]
		report.Name = site.Name
		switch {
		case site.Name == own.Site:
			report.Status = own
		case slices.ContainsFunc(own.Peers, func(p api.PeerStatus) bool { return p.Site == site.Name && !p.InContact }):
			report.Error = "out of contact with " + own.Site
		default:
			asking.Go(func() { *report = s.ask(ctx, site, patience) })
		}
	}
	asking.Wait()
	return reports
}

// counted returns those of the sites with a leader whose copies count, this one included.
func (s *Service) counted(ctx context.Context, reports []api.SiteReport) gossip.Counted {
	counted, byLinks := gossip.Counted{}, s.Gossip.Counted(ctx)
	var unsure []string
	for _, site := range reports {
		switch {
		case site.Status == nil || site.Status.Leader == "":
		case site.Name == s.Catalog.Site:
			counted[site.Name] = s.Gossip.Readable()
		case byLinks[site.Name]:
			counted[site.Name] = true
		default: // Its link may only just have come up.
			unsure = append(unsure, site.Name)
		}
	}
	maps.Copy(counted, s.Gossip.Confirm(ctx, s.withoutBacklog(ctx, unsure), sitePatience))
	return counted
}

// withoutBacklog leaves out the sites of which this one lacks so many records that a report should not wait for them.
func (s *Service) withoutBacklog(ctx context.Context, sites []string) []string {
	if len(sites) == 0 {
		return nil
	}
	contacts, _ := s.Gossip.LeaderContacts(ctx) // Without them, every site is asked.
	s.Group.Look(func(r kv.Reader) {
		sites = slices.DeleteFunc(sites, func(site string) bool {
			return slices.ContainsFunc(contacts, func(c gossip.Contact) bool { return c.Site == site && ledger.Short(r, c.Ahead) > backlog })
		})
	})
	return sites
}

// ask returns the first status from a node that has a leader, or else any status.
func (s *Service) ask(ctx context.Context, site members.Member, patience time.Duration) api.SiteReport {
	client, nodes := s.panel.Way(site) // A handshake across the world takes most of a second.
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()

	type answer struct {
		addr   string
		status *api.SiteStatus
	}
	answers := make(chan answer, len(nodes))
	report := api.SiteReport{Name: site.Name, Error: "no answer"}
	for asked, answered := 0, 0; answered < len(nodes); {
		if asked < len(nodes) {
			addr := nodes[asked]
			asked++
			go func() {
				status, _ := askStatus.Call(ctx, client, addr, nil) // Another node may answer.
				answers <- answer{addr, status}
			}()
		}
		select {
		case a := <-answers:
			answered++
			if a.status != nil {
				report.Status, report.Error = a.status, ""
				if a.status.Leader != "" {
					s.panel.Prefer(site.Name, a.addr)
					return report
				}
			}
		case <-time.After(nextNodeAfter):
		}
	}
	return report
}
