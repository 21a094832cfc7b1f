package console

import (
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

var nights = flag.Int("nights", 84, "the snapshots of each host in BenchmarkFleet")

// commitSome commits a night of a thousand hosts, given the number of commits before.
func commitSome(cat *catalog.Catalog) consensus.Command[int, rpc.Empty] {
	return consensus.Change("test.night", func(tx kv.Tx, first *int) error {
		for i := *first % 12_000; i < *first%12_000+1000; i++ {
			s := record.Snapshot{
				Host: fmt.Sprintf("host-%05d", i), Dataset: "default", Time: time.Now().AddDate(0, 0, *first/12_000-*nights+1), Key: record.NewKey(),
				Paths: [][]byte{[]byte("/etc"), []byte("/srv")}, Files: 100_000, Bytes: 1 << 37, Shrunken: i%50 == 0,
			}
			for _, head := range cat.Heads(tx, s.Host, s.Dataset) {
				s.Parents = append(s.Parents, head.ID)
			}
			if _, err := cat.CommitAdding(tx, s, record.Added{Stored: 1 << 28}); err != nil {
				return err
			}
		}
		return nil
	})
}

// BenchmarkFleet times a site of one node, with 12,000 enrolled hosts and a million
// snapshots in its real catalog. Its database is on a file system in memory.
func BenchmarkFleet(b *testing.B) {
	var morning *report.Service
	mesh := gossiptest.Start(b, gossiptest.Options{
		Sites: []string{"hamburg"}, Nodes: 1,
		Commands: func(cat *catalog.Catalog) []consensus.AnyCommand {
			return slices.Concat(Commands(), access.Register{Catalog: cat}.Commands(), []consensus.AnyCommand{audit.Command(cat), commitSome(cat)})
		},
		Setup: func(s *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
			reporter, log := &status.Reporter{Site: "hamburg", Group: n.Group}, slog.New(slog.DiscardHandler)
			meter := usage.New(usage.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux, Client: n.Client})
			n.Go(meter.Run)
			morning = report.New(report.Config{Unsaved: meter.Unsaved, Catalog: s.Catalog, Group: n.Group, Gossip: g, Status: reporter, Mux: n.Mux})
			if _, err := Serve(Config{
				Catalog: s.Catalog, Group: n.Group, Report: morning, Audit: audit.New(n.Group, s.Catalog, n.Mux, n.Creds.Sealer(), log),
				Check: access.New(n.Group, access.Register{Catalog: s.Catalog}, n.Creds, n.Mux).Check, Mux: n.Mux, Dir: b.TempDir(), Log: log,
			}); err != nil {
				b.Error(err)
			}
		},
	})
	site, node := mesh.Sites[0], mesh.Sites[0].Nodes[0]
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for i := range *nights * 12 {
		_, err := commitSome(site.Catalog).Propose(b.Context(), node.Group, new(i*1000))
		check(err)
	}

	admin := mesh.Client(mesh.Admin(), rpc.Options{Site: "hamburg"})
	var enrolling errgroup.Group
	enrolling.SetLimit(64)
	for i := range 12_000 {
		enrolling.Go(func() error {
			key, _ := trust.NewKey() // The site refuses a bad one.
			public, _ := key.Public()
			_, err := api.Issue.Call(b.Context(), admin, node.Addr, &api.IssueRequest{Role: trust.Host, Name: fmt.Sprintf("host-%05d", i), PublicKey: public})
			return err
		})
	}
	check(enrolling.Wait())
	links, err := api.ConsoleLink.Call(b.Context(), admin, node.Addr, nil)
	check(err)
	jar, _ := cookiejar.New(nil)
	browser := http.Client{Jar: jar, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // The node is the test's own.
	}}
	read := func(resp *http.Response, err error) {
		check(err)
		defer resp.Body.Close()
		if body, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK {
			b.Fatalf("%s: %s", resp.Status, body)
		}
	}
	read(browser.PostForm(links.URLs[0], nil)) //nolint:bodyclose // read closes it.

	run := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
	run("every snapshot read once", func() {
		site.View(func(r kv.Reader) {
			n := 0
			for range site.Catalog.Roots(r) {
				n++
			}
			if n != *nights*12_000 {
				b.Errorf("the catalog has %d snapshots", n)
			}
		})
	})
	run("judge the hosts", func() { morning.Hosts(b.Context(), 0) })
	run("usage", func() {
		_, err := api.Usage.Call(b.Context(), admin, node.Addr, nil)
		check(err)
	})
	run("report --all", func() {
		_, err := api.Report.Call(b.Context(), admin, node.Addr, &api.ReportRequest{All: true})
		check(err)
	})
	for name, page := range map[string]string{
		"overview": "/", "last page of hosts": "/hosts?page=120", "search": "/hosts?q=host-119", "history": "/dataset?host=host-06000&name=default",
	} {
		run(name, func() { read(browser.Get("https://" + node.Addr + page)) }) //nolint:bodyclose // read closes it.
	}
}
