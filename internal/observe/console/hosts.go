package console

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/observe/failures"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	pageRows = 100
	// maxAge is how old the news of the other sites may be, so that paging and searching don't each ask them.
	maxAge = 10 * time.Second
)

// pager is a page's place in a list. Pages count from 1, and 0 is none.
type pager struct{ Page, Previous, Next int }

func pagerOf(v *visit) pager {
	page, _ := strconv.ParseUint(v.FormValue("page"), 10, 24) // Anything else means the first, or the last.
	n := max(1, int(page))
	return pager{Page: n, Previous: n - 1}
}

// shows reports whether the list's i-th row, from 0, is on the page. It notes if there is a next page.
func (p *pager) shows(i int) bool {
	if i >= p.Page*pageRows {
		p.Next = p.Page + 1
	}
	return i/pageRows == p.Page-1
}

type hostsPage struct {
	pager
	Hosts *api.HostReport
	// Query matches any part of a name, and Host only the whole.
	Query, Host string
	Finding     api.Finding
	Cause       api.Cause
	Matches     int
	Rows        []api.DatasetReport
}

func (c *console) hosts(v *visit) error {
	p := hostsPage{
		pager: pagerOf(v), Hosts: c.Report.Hosts(v.Context(), maxAge),
		Host: v.FormValue("host"), Query: strings.TrimSpace(v.FormValue("q")), Finding: api.Finding(v.FormValue("finding")),
		Cause: api.Cause(v.FormValue("cause")),
	}
	for _, row := range p.Hosts.Datasets {
		if p.Host != "" && row.Host != p.Host || p.Cause != "" && len(row.FailuresBy(p.Cause)) == 0 {
			continue
		}
		if p.Finding != "" && !slices.Contains(row.Findings, p.Finding) || !matches(&row, p.Query) {
			continue
		}
		if p.shows(p.Matches) {
			p.Rows = append(p.Rows, row)
		}
		p.Matches++
	}
	return c.render(v, http.StatusOK, "hosts", "Hosts", p)
}

// matches takes any part of HOST/DATASET/, so a dataset between two slashes must be whole.
func matches(row *api.DatasetReport, query string) bool {
	has := func(name string) bool { return strings.Contains(strings.ToLower(name), strings.ToLower(query)) }
	return has(row.Host+"/"+row.Dataset+"/") || row.Bucket && has("s3://"+row.Dataset)
}

type datasetPage struct {
	pager
	catalog.DatasetName
	// Heads are those that have a sibling.
	Heads []catalog.Entry
	Rows  []historyRow
	// Away are the sites that are out of contact.
	Away []string
	// Elsewhere means that the site is none of the host's keepers.
	Elsewhere bool
	Largest   uint64
	Failures  []api.Failure
}

func (c *console) dataset(v *visit) error {
	p := datasetPage{pager: pagerOf(v), DatasetName: catalog.DatasetName{Host: v.FormValue("host"), Dataset: v.FormValue("name")}}
	if p.Host == "" || p.Dataset == "" || strings.ContainsRune(p.Host+p.Dataset, 0) {
		return rpc.Errorf(rpc.Invalid, "name a host and a dataset")
	}
	if !v.user.Sees(p.Host) {
		return rpc.Errorf(rpc.Denied, "%s is confined to the hosts %s", v.user, v.user.Scope)
	}
	p.Away = c.Report.Conditions(v.Context(), maxAge).Away
	var lines lanes
	known := 0
	c.Group.Look(func(r kv.Reader) {
		p.Elsewhere = c.Catalog.Mesh.MustKeep(r, p.Host) != nil
		p.Failures = failures.Book{Catalog: c.Catalog}.Standing(r, p.DatasetName)
		for _, head := range c.Catalog.Snapshots.Heads(r, p.Host, p.Dataset) {
			if len(c.Catalog.Snapshots.Siblings(r, &head)) > 0 {
				p.Heads = append(p.Heads, head)
			}
		}
		for e := range c.Catalog.Snapshots.Dataset(r, p.Host, p.Dataset) {
			row := lines.place(e.ID, e.Ancestors)
			if p.shows(known) {
				p.Rows = append(p.Rows, historyRow{&e, row})
				p.Largest = max(p.Largest, e.Snapshot.Bytes)
			}
			known++
			if p.Next > 0 {
				break
			}
		}
	})
	if known == 0 {
		return rpc.Errorf(rpc.NotFound, "site %s knows no dataset %q of host %q", c.Catalog.Site, p.Dataset, p.Host)
	}
	return c.render(v, http.StatusOK, "dataset", p.Host+" / "+p.Dataset, p)
}

// InContact reports whether a site's copies count.
func (p datasetPage) InContact(site string) bool { return !slices.Contains(p.Away, site) }

// InReach reports whether any of the sites can hand a snapshot over.
func (p datasetPage) InReach(sites []string) bool { return slices.ContainsFunc(sites, p.InContact) }

type historyRow struct {
	*catalog.Entry
	Graph graphRow
}

// Paths returns the backup's sources, unless they are hidden from the reader.
func (row historyRow) Paths() string {
	if row.Snapshot.NamesHidden() {
		return ""
	}
	return string(bytes.Join(row.Snapshot.Paths, []byte(", ")))
}

// lanes draws a history as a graph, a row at a time and newest first. Each lane
// holds the ancestor that a line is on its way down to, or zero.
type lanes []record.ID

// graphRow is one row's part of the graph, in lanes from the left.
type graphRow struct {
	// Own has the row's snapshot.
	Own int
	// From are the lanes that end at it, To those that lead on to its ancestors, and Past the others.
	From, To, Past []int
}

// X returns the middle of a lane, in pixels.
func (graphRow) X(lane int) int { return 8 + 14*lane }

func (l *lanes) place(id record.ID, ancestors []record.ID) (row graphRow) {
	for i, awaited := range *l {
		if awaited == id {
			row.From = append(row.From, i)
			(*l)[i] = record.ID{}
		} else if !awaited.IsZero() {
			row.Past = append(row.Past, i)
		}
	}
	row.Own = l.free()
	if len(row.From) > 0 {
		row.Own = row.From[0]
	}
	for i, ancestor := range ancestors {
		lane := row.Own
		if i > 0 {
			lane = l.free()
		}
		row.To = append(row.To, lane)
		(*l)[lane] = ancestor
	}
	return row
}

func (l *lanes) free() int {
	if !slices.Contains(*l, record.ID{}) {
		*l = append(*l, record.ID{})
	}
	return slices.Index(*l, record.ID{})
}
