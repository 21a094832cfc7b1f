package report

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

// Link is the traffic in one direction, as the receiving site sees it.
type Link struct {
	From, To string
	Up       bool
	// RoundTrip is zero if it is not known.
	RoundTrip time.Duration
	// Rate and Limit are in bytes a second.
	Rate, Limit, Backlog int64
	// Queued is all that the receiving site lacks. Each link's Backlog may include the same bytes.
	Queued int64
	// Measured is false if the receiving site has not said what it lacks.
	Measured bool
}

// Links returns the links into each site. Those into a site that can't report count as down.
func Links(sites []api.SiteReport) (links []Link) {
	for _, site := range sites {
		if site.Status != nil && site.Status.Leader != "" {
			links = append(links, LinksInto(site.Status)...)
			continue
		}
		for _, other := range sites {
			if other.Name != site.Name {
				links = append(links, Link{From: other.Name, To: site.Name})
			}
		}
	}
	return links
}

// LinksInto joins what a status says of each peer's contact and of its traffic.
func LinksInto(s *api.SiteStatus) (links []Link) {
	var inbound []api.InboundLink
	var queued int64
	if s.Replication != nil {
		inbound, queued = s.Replication.Links, s.Replication.QueuedBytes
	}
	for _, peer := range s.Peers {
		link := Link{From: peer.Site, To: s.Site, Up: peer.InContact, Queued: queued, Measured: s.Replication != nil}
		if link.Up {
			link.RoundTrip = time.Duration(peer.RoundTripMS * float64(time.Millisecond))
		}
		if i := slices.IndexFunc(inbound, func(in api.InboundLink) bool { return in.Site == peer.Site }); i >= 0 {
			in := inbound[i]
			link.Rate, link.Limit, link.Backlog = in.Rate, in.Limit, in.BacklogBytes
		}
		links = append(links, link)
	}
	return links
}
