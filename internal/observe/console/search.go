package console

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/text"
)

// A page of a search ends with the dataset in which it has folderRows matches, or has taken searchTime.
const searchTime = 5 * time.Second

type searchPage struct {
	// unheld counts the datasets with snapshots that only holders have.
	unheld  int
	holders []string
	// partial counts the datasets of which a partial snapshot was searched.
	partial int

	Query, Hosts string
	// Older includes all snapshots, also in the trash, and not only each job's newest.
	Older bool
	Rows  []foundRow
	// Searched counts the snapshots, and Unlisted the matches for which the page has no room.
	Searched, Unlisted int
	Problems           []string
	// Next is the page's last dataset, if more follow.
	Next catalog.DatasetName
}

type foundRow struct {
	item
	Snapshot *catalog.Entry
}

func (row foundRow) Folder() string { return path.Dir(row.Path) }

func (c *console) search(v *visit) error {
	p := searchPage{Query: v.FormValue("q"), Hosts: strings.TrimSpace(v.FormValue("hosts")), Older: v.FormValue("older") != ""}
	switch from := v.Header.Get("Sec-Fetch-Site"); {
	case !v.user.MayReadFiles():
		return rpc.Errorf(rpc.Denied, "%s may not look inside snapshots", v.user)
	case p.Query == "" || from == "same-site" || from == "cross-site": // A link elsewhere only fills the form in.
		return c.render(v, http.StatusOK, "find", "Files", p)
	}
	hosts, err := glob.Compile(cmp.Or(p.Hosts, "*"))
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "%w", err)
	}
	after := catalog.DatasetName{Host: v.FormValue("after_host"), Dataset: v.FormValue("after_name")}
	ctx := rpc.WithPurpose(v.Context(), rpc.Purpose{Command: "console", Run: rand.Text()})
	if err := c.Audit.RecordSearch(ctx, fmt.Sprintf("%q --host %q", p.Query, p.Hosts)); err != nil {
		return err
	}
	var names []catalog.DatasetName
	c.Group.Look(func(r kv.Reader) {
		names = slices.DeleteFunc(slices.Collect(c.Catalog.Snapshots.Datasets(r, after)), func(name catalog.DatasetName) bool {
			return name.OfBucket() || !hosts.Match(name.Host) || !v.user.Sees(name.Host)
		})
	})
	began := time.Now()
	for i, name := range names {
		if err := c.searchDataset(ctx, &p, name); err != nil {
			return err
		}
		if i+1 < len(names) && (len(p.Rows) == folderRows || time.Since(began) > searchTime) {
			p.Next = name
			break
		}
	}
	if p.unheld > 0 {
		p.Problems = append(p.Problems, fmt.Sprintf("This site lacks snapshots of %s, which were not searched. Use `meshvault find`, or the console of %s.",
			text.Count(p.unheld, "dataset"), strings.Join(p.holders, " or ")))
	}
	if p.partial > 0 {
		p.Problems = append(p.Problems, fmt.Sprintf("Snapshots of %s are partial, and may lack files.", text.Count(p.partial, "dataset")))
	}
	if len(names) == 0 {
		p.Problems = append(p.Problems, "No host with snapshots matches. Give a whole name, or a pattern such as web-*.")
	}
	return c.render(v, http.StatusOK, "find", "Files", p)
}

// choose returns those of a dataset's snapshots, given newest first, that are to be searched. It notes what that leaves out.
// Without Older they are the newest of each job that has run lately.
func (p *searchPage) choose(dataset iter.Seq[catalog.Entry]) (todo []*catalog.Entry) {
	var newest time.Time
	chosen, unheld, partial := map[record.Job]bool{}, false, false
	for e := range dataset {
		s := &e.Snapshot
		if !p.Older && len(todo) > 0 && newest.Sub(s.Time) > record.JobSpan {
			break
		}
		switch {
		case !p.Older && chosen[s.Job()]:
		case e.AtOthers():
			unheld, p.holders = true, slices.Compact(slices.Sorted(slices.Values(append(p.holders, e.Sites...))))
		case e.Visible() || e.Listed() && p.Older:
			if len(todo) == 0 {
				newest = s.Time
			}
			todo, chosen[s.Job()], partial = append(todo, &e), true, partial || s.Omitted > 0
		}
	}
	if unheld {
		p.unheld++
	}
	if partial {
		p.partial++
	}
	return todo
}

func (c *console) searchDataset(ctx context.Context, p *searchPage, name catalog.DatasetName) error {
	var todo []*catalog.Entry
	c.Group.Look(func(r kv.Reader) { todo = p.choose(c.Catalog.Snapshots.Dataset(r, name.Host, name.Dataset)) })
	for len(todo) > 0 {
		req := &api.SearchRequest{Patterns: [][]byte{[]byte(p.Query)}, IgnoreCase: true}
		for _, e := range todo[:min(len(todo), api.MaxSearched)] {
			req.Snapshots = append(req.Snapshots, e.ID)
		}
		resp, err := c.Search.Search(ctx, req)
		if err != nil {
			return err
		}
		for i, result := range resp.Results {
			if result.Problem != "" {
				p.Problems = append(p.Problems, fmt.Sprintf("Snapshot %s of %s was not searched: %s.", todo[i].ID.Short(), name.Host, result.Problem))
			}
			shown := min(len(result.Matches), folderRows-len(p.Rows))
			for _, found := range result.Matches[:shown] {
				p.Rows = append(p.Rows, foundRow{item{found.Entry(), string(found.Path)}, todo[i]})
			}
			p.Unlisted += len(result.Matches) - shown
		}
		p.Searched, todo = p.Searched+len(resp.Results), todo[len(resp.Results):]
	}
	return nil
}
