package console

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// served is a mesh of sites of one node, which serve the console from real catalogs.
type served struct {
	*gossiptest.Mesh
	tb testing.TB
	// morning and meter are those of the first site.
	morning *report.Service
	meter   *usage.Service
}

func serve(tb testing.TB, extra func(*catalog.Catalog) consensus.AnyCommand, sites ...string) *served {
	m := &served{tb: tb}
	m.Mesh = gossiptest.Start(tb, gossiptest.Options{
		Loopback: true,
		Sites:    sites, Nodes: 1,
		Commands: func(cat *catalog.Catalog) []consensus.AnyCommand {
			return slices.Concat(Commands(), usage.Commands(cat.Log), report.Commands(cat), access.Register{Catalog: cat}.Commands(), retention.Commands(cat), []consensus.AnyCommand{audit.Command(cat.Log), freeSome(cat), extra(cat)})
		},
		Setup: func(s *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
			reporter, log := &status.Reporter{Site: s.Catalog.Site, Group: n.Group}, slog.New(slog.DiscardHandler)
			reporter.Serve(n.Mux)
			space := func(context.Context) store.Space { return store.Space{} }
			meter := usage.New(usage.Config{Space: space, Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux, Client: n.Client})
			n.Go(meter.Run)
			retention.New(retention.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux, Register: access.Register{Catalog: s.Catalog}.Enrolment})
			morning := report.New(report.Config{StoredBytes: func() uint64 { return 0 }, FloorGrowth: func(context.Context) (uint64, error) { return 0, nil },
				Fleet: &meter.Fleet, Unsaved: meter.Unsaved, AwaitVerdicts: func(context.Context) {}, Catalog: s.Catalog, Group: n.Group, Gossip: g, Status: reporter, Mux: n.Mux})
			if s.Catalog.Site == sites[0] {
				m.morning, m.meter = morning, meter
			}
			if _, err := Serve(Config{
				Catalog: s.Catalog, Group: n.Group, Report: morning, Audit: audit.New(n.Group, s.Catalog, n.Mux, n.Creds.Sealer(), func(context.Context) error { return nil }, log),
				Check: access.New(n.Group, access.Register{Catalog: s.Catalog}, n.Creds, n.Mux).Check, Mux: n.Mux, Dir: tb.TempDir(), Log: log,
			}); err != nil {
				tb.Error(err)
			}
		},
	})
	return m
}

func (m *served) check(err error) {
	m.tb.Helper()
	if err != nil {
		m.tb.Fatal(err)
	}
}

// signIn returns a function that gets a page of the first site for an administrator.
func (m *served) signIn() (get func(page string) string) {
	addr := m.Sites[0].Nodes[0].Addr
	links, err := api.ConsoleLink.Call(m.tb.Context(), m.Client(m.Admin(), rpc.Options{}), addr, nil)
	m.check(err)
	jar, _ := cookiejar.New(nil)
	browser := http.Client{Jar: jar, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // The node is the test's own.
	}}
	read := func(resp *http.Response, err error) string {
		m.check(err)
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		if resp.StatusCode != http.StatusOK {
			m.tb.Fatalf("%s: %s", resp.Status, body)
		}
		return string(body)
	}
	read(browser.PostForm(links.URLs[0], nil)) //nolint:bodyclose // read closes it.
	return func(page string) string {
		return read(browser.Get("https://" + addr + page)) //nolint:bodyclose // read closes it.
	}
}

// runFor moves on the site's count of time, which no setting of the clock does.
func runFor(cat *catalog.Catalog) consensus.Command[time.Duration, rpc.Empty] {
	return consensus.Change("test.run", func(tx kv.Tx, d *time.Duration) error {
		cat.Trash.Tick(tx, cat.Trash.Elapsed(tx)+*d)
		return nil
	})
}

// Sites a and b have the snapshot. Site c lacks it, although it is in contact and has room.
func TestACopyIsMissingOnceItIsTwelveHoursLate(t *testing.T) {
	t.Parallel()
	m := serve(t, func(cat *catalog.Catalog) consensus.AnyCommand { return runFor(cat) }, "a", "b", "c")
	a := m.Sites[0]
	after := func(d time.Duration, copies int, missing bool) {
		t.Helper()
		_, err := runFor(a.Catalog).Propose(t.Context(), a.Nodes[0].Group, &d)
		m.check(err)
		a.Eventually("the site to know of the copies, and hear all sites", func() bool {
			r := m.morning.Report(t.Context()) // The pages show what was last judged.
			return len(r.Datasets) == 1 && len(r.Datasets[0].Sites) == copies &&
				!slices.ContainsFunc(r.Sites, func(s api.SiteReport) bool { return s.Status == nil || s.Status.Leader == "" })
		})
		if page := m.signIn()("/hosts"); strings.Contains(page, `<span class="tag missing_copies">`) != missing || strings.Contains(page, ">fine<") == missing {
			t.Errorf("after %v more the page is\n%s", d, page)
		}
	}
	id := a.Commit("web", time.Now())
	m.Sites[1].Copy(id)
	after(12*time.Hour-time.Minute, 2, false)
	after(2*time.Minute, 2, true)
	m.Sites[2].Copy(id)
	after(time.Minute, 3, false)
}
