//go:build linux

package exact

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

var countedMetrics = regexp.MustCompile(`(?m)^meshvault_(hosts|snapshots).*\n`)

// call asks one node, where a command would choose among all.
func call[Req, Resp any](t *testing.T, c *rpc.Client, n *mesh.Node, m rpc.Method[Req, Resp], req Req) (resp *Resp) {
	harness.Eventually(t, n.Name+" to answer "+m.Path, func() bool {
		var err error
		resp, err = m.Call(t.Context(), c, n.Address, &req)
		return err == nil
	})
	return resp
}

// metricsOf returns a function that scrapes one node of the first site. Unlike a report, that waits for no verdict.
func metricsOf(t *testing.T, m *mesh.Mesh) func(*mesh.Node) []byte {
	site, dir := m.Sites[0], t.TempDir()
	harness.Exits(t, 0, site, nil, "credential", "export", "--out", dir)
	ca, err := os.ReadFile(dir + "/ca.pem")
	harness.Check(t, err)
	cert, err := tls.LoadX509KeyPair(dir+"/client.pem", dir+"/client.pem")
	harness.Check(t, err)
	trusted := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{cert}}
	trusted.RootCAs.AppendCertsFromPEM(ca)
	scraper := http.Client{Transport: &http.Transport{TLSClientConfig: trusted, DisableKeepAlives: true}}
	return func(n *mesh.Node) []byte {
		page, err := scraper.Get("https://" + n.Address + "/metrics")
		harness.Check(t, err)
		defer page.Body.Close()
		metrics, err := io.ReadAll(page.Body)
		harness.Check(t, err)
		return metrics
	}
}

// figuresOf returns a function that asks one node of the first site for all that it keeps count of.
func figuresOf(t *testing.T, m *mesh.Mesh) func(*mesh.Node) (string, api.SnapshotCounts) {
	site, metrics := m.Sites[0], metricsOf(t, m)
	profile, err := config.LoadProfile(m.Profile)
	harness.Check(t, err)
	c := rpc.NewClient(profile.Credentials, rpc.Options{Site: site.Name})
	t.Cleanup(c.Close)
	return func(n *mesh.Node) (string, api.SnapshotCounts) {
		report, status := call(t, c, n, api.Report, api.ReportRequest{All: true}), call(t, c, n, api.Status, api.StatusRequest{})
		return fmt.Sprintf("%+v\n%+v\n%v\n%+v\n%s", status.Snapshots, call(t, c, n, api.Usage, api.UsageRequest{}),
			report.Counts, report.Datasets, countedMetrics.FindAll(metrics(n), -1)), status.Snapshots
	}
}

func TestFiguresThatNodesKeepUpToDateEqualAFreshCount(t *testing.T) {
	t.Parallel()
	for _, trash := range []string{"0s", "1h"} {
		t.Run(trash, func(t *testing.T) {
			t.Parallel()
			testFigures(t, trash)
		})
	}
	t.Run("verdicts", testVerdicts)
}

// testVerdicts has the nodes count between each commit and its verdict. The mesh has
// one site, since news of another's copy would have the dataset counted again.
func testVerdicts(t *testing.T) {
	t.Parallel()
	m, source := harness.Start(t, mesh.Config{Sites: 1}), t.TempDir()
	site, metrics, figures := m.Sites[0], metricsOf(t, m), figuresOf(t, m)
	files{"f": sample.Text(1, 100)}.write(t, source)
	for i := range 18 {
		done := make(chan error, 1)
		go func() { done <- site.Ask(t.Context(), nil, "backup", source, "--host", fmt.Sprint("host-", i)) }()
		for len(done) == 0 {
			metrics(site.Nodes[i%3])
		}
		harness.Check(t, <-done)
	}
	away := site.Nodes[0]
	away.Kill()
	harness.Heal(t, site)
	harness.Eventually(t, "the nodes to agree with the one that has counted afresh", func() bool {
		fresh, _ := figures(away)
		return !slices.ContainsFunc(site.Nodes, func(n *mesh.Node) bool { kept, _ := figures(n); return kept != fresh })
	})
}

func testFigures(t *testing.T, trash string) {
	m, source, rng := harness.Start(t, mesh.Config{Sites: 2, Trash: trash}), t.TempDir(), newRand()
	here, figures := m.Sites[0], figuresOf(t, m)
	var made []string
	change := func(backup bool) {
		site, host := pick(rng, m.Sites...), pick(rng, "db", "mail", "web")
		if backup {
			files{"f": sample.Text(rng.Uint64(), 100<<rng.IntN(10))}.write(t, source)
			made = append(made, ask[snapshot](t, site, "backup", source, "--host", host, "--dataset", pick(rng, "a", "b"), "--wait-for", "all").ID)
			return
		}
		// Many of these are refused.
		id := pick(rng, made[max(0, len(made)-4):]...)
		harness.Run(t, site, nil, pick(rng, []string{"forget", id}, []string{"forget", id}, []string{"forget", pick(rng, made...)}, []string{"undelete", id}, []string{"undelete", id},
			[]string{"expect", host, pick(rng, "--never", "--remove", "--within=8d")}, []string{"host", "add", host + pick(rng, "", "-2"), "--out", t.TempDir() + "/profile"})...)
	}
	for round := range 4 {
		away := harness.Leader(t, here)
		for i := range 6 {
			change(i%3 < 2)
			figures(here.Nodes[i%3])
		}
		if away.Kill(); round%2 == 1 {
			harness.Check(t, away.Wipe(t.Context()))
		}
		for range 6 { // A backup would have its whole dataset counted again.
			change(false)
		}
		harness.Heal(t, here)
		said := ""
		harness.Eventually(t, "the nodes to agree with the one that has counted afresh", func() bool {
			fresh, counts := figures(away)
			want := api.SnapshotCounts{Listed: int64(len(ask[[]snapshot](t, here, "snapshots")))}
			if trash != "0s" {
				want.Trashed = int64(len(made)) - want.Listed
			}
			return !slices.ContainsFunc(here.Nodes, func(n *mesh.Node) bool {
				kept, _ := figures(n)
				wrong := kept != fresh || counts != want
				if wrong && said != kept+fresh {
					said = kept + fresh
					t.Logf("with %+v, %s says\n%s\nand %s\n%s", want, n.Name, kept, away.Name, fresh)
				}
				return wrong
			})
		})
	}
}
