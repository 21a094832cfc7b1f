package console

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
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

	Query, Hosts string
	// Older includes all snapshots, also in the trash, and not only each dataset's newest.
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
	p := searchPage{Query: v.FormValue("q"), Hosts: v.FormValue("hosts"), Older: v.FormValue("older") != ""}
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
	return c.render(v, http.StatusOK, "find", "Files", p)
}

func (c *console) searchDataset(ctx context.Context, p *searchPage, name catalog.DatasetName) error {
	var todo []*catalog.Entry
	noted := false
	c.Group.Look(func(r kv.Reader) {
		for e := range c.Catalog.Snapshots.Dataset(r, name.Host, name.Dataset) {
			if e.AtOthers() && !noted {
				noted, p.unheld = true, p.unheld+1
				p.holders = slices.Compact(slices.Sorted(slices.Values(append(p.holders, e.Sites...))))
			}
			if e.Visible() || e.Listed() && p.Older {
				if todo = append(todo, &e); !p.Older {
					break
				}
			}
		}
	})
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
