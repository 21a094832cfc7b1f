package console

import (
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/trust"
)

// overviewRows is how many troubled datasets the first page names.
const overviewRows = 10

type overviewPage struct {
	*api.ReportResponse
	Worst  []api.DatasetReport
	More   int
	Links  []report.Link
	Map    siteMap
	Nights nightCharts
}

// Behind names the sites that lack snapshots, or records that may be of snapshots.
func (p overviewPage) Behind() string {
	var names []string
	for _, site := range p.Sites {
		if s := site.Status; s != nil && (s.Snapshots.Pending > 0 || slices.ContainsFunc(s.Peers, func(peer api.PeerStatus) bool { return peer.Unread > 0 })) {
			names = append(names, site.Name)
		}
	}
	return strings.Join(names, ", ")
}

func (c *console) overview(v *visit) error {
	if v.stale {
		return c.outline(v)
	}
	p := overviewPage{ReportResponse: c.Report.Report(v.Context())}
	p.Worst, p.More = report.Gravest(&p.HostReport, overviewRows)
	p.Links = report.Links(p.Sites)
	p.Map = drawMap(p.Sites, p.Links)
	p.Nights = drawNights(p.Sites, p.Time)
	return c.render(v, http.StatusOK, "overview", "Overview", p)
}

// outline shows what the status says at a node that can't catch up.
func (c *console) outline(v *visit) error {
	s, err := c.Report.Status.ForCaller(v.Context())
	if err != nil {
		v.user = trust.Identity{}
		return err
	}
	return c.render(v, http.StatusOK, "outline", "Overview", s)
}

// siteMap places the sites on an ellipse, in a picture of 560 by 340.
type siteMap struct {
	Sites []mapSite
	Lines []mapLine
}

type point struct{ X, Y int }

type mapSite struct {
	point
	api.SiteReport
	// Tone is ok or bad.
	Tone string
}

// mapLine joins two sites, and stands for both directions.
type mapLine struct {
	A, B, Label point
	// State is idle, busy, down, or unknown if neither end reported.
	State string
	Rate  int64
}

func drawMap(sites []api.SiteReport, links []report.Link) (m siteMap) {
	for i, site := range sites {
		// The first two are level, so that four make a rectangle.
		n := float64(len(sites))
		sin, cos := math.Sincos(2*math.Pi*(float64(i)-0.5)/n - math.Pi/2)
		stretch := 1.0
		if len(sites) == 4 {
			stretch = 1.35
		}
		s := mapSite{point{280 + int(math.Round(200*stretch*cos)), 170 + int(math.Round(130*stretch*sin))}, site, "bad"}
		if len(sites) == 1 {
			s.point = point{280, 170}
		}
		if site.State == api.SiteHealthy {
			s.Tone = "ok"
		}
		for _, other := range m.Sites {
			m.Lines = append(m.Lines, drawLine(other, s, links))
		}
		m.Sites = append(m.Sites, s)
	}
	return m
}

func drawLine(a, b mapSite, links []report.Link) mapLine {
	// Labels are off the middle, where diagonals cross.
	line := mapLine{A: a.point, B: b.point, Label: point{(a.X*2 + b.X) / 3, (a.Y*2 + b.Y) / 3}, State: "unknown"}
	if a.X == b.X || a.Y == b.Y {
		line.Label = point{(a.X + b.X) / 2, (a.Y + b.Y) / 2}
	}
	ends, down := []string{a.Name, b.Name}, false
	for _, link := range links {
		if slices.Contains(ends, link.From) && slices.Contains(ends, link.To) {
			line.State, line.Rate, down = "idle", line.Rate+link.Rate, down || !link.Up
		}
	}
	if down {
		line.State = "down"
	} else if line.Rate > 0 {
		line.State = "busy"
	}
	return line
}
