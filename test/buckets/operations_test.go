//go:build linux

package buckets

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// awaitCopies waits until every other site shows what a host has written at this one.
func awaitCopies(t *testing.T, site *mesh.Site, host string) {
	t.Helper()
	harness.Eventually(t, "the copies of "+host+"'s buckets", func() bool {
		return !slices.ContainsFunc(ask[[]api.Bucket](t, site, "bucket", "list", "--host", host), func(b api.Bucket) bool { return b.Behind.String() != "" })
	})
}

func addedBy(t *testing.T, site *mesh.Site, host string) uint64 {
	t.Helper()
	for _, u := range ask[[]api.HostUsage](t, site, "usage") {
		if u.Host == host {
			return u.AddedBytes
		}
	}
	return 0
}

// reported returns the findings of a host's datasets and buckets, by name.
func reported(t *testing.T, site *mesh.Site, host string) string {
	t.Helper()
	findings := map[string][]api.Finding{}
	for _, row := range ask[api.ReportResponse](t, site, "report", "--all").Datasets {
		if row.Host == host {
			findings[row.Dataset] = row.Findings
		}
	}
	return fmt.Sprint(findings)
}

func folderWith(t *testing.T, data []byte) string {
	t.Helper()
	dir := t.TempDir()
	harness.Check(t, os.WriteFile(filepath.Join(dir, "file"), data, 0o600))
	return dir
}

func TestBackupsAndBucketsShareAQuota(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	w, host := shared(t), newHost()
	site := w.Sites[0]
	harness.Exits(t, 0, site, nil, "quota", "set", host, "--host", host, "--nightly", "5632KiB")
	harness.Exits(t, 0, site, nil, "backup", "--host", host, folderWith(t, noise(host+" saved", size)))
	k := newKey(t, site, host)
	c := k.at(t, site.Nodes[0])
	c.create("dumps")
	for i := range 8 { // Only the first adds anything.
		c.put("dumps", fmt.Sprint("same-", i), noise(host, size))
	}

	var saved atomic.Int64
	var writers sync.WaitGroup
	for i := range 9 {
		writers.Go(func() {
			switch err := k.at(t, site.Nodes[i%3]).tryPut("dumps", fmt.Sprint("new-", i), noise(fmt.Sprint(host, " new ", i), size)); s3test.Code(err) {
			case "":
				saved.Add(1)
			case "QuotaExceeded":
			default:
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if listed := len(c.names("dumps")); saved.Load() != 3 || listed != 8+3 {
		t.Fatalf("%d writes were confirmed where 3 fit, and %d objects are listed", saved.Load(), listed)
	}
	harness.Exits(t, 1, site, nil, "backup", "--host", host, folderWith(t, noise(host+" refused", size)))
	c.remove("dumps", "same-0")
	c.has("dumps", "same-1", noise(host, size))

	awaitCopies(t, site, host)
	there := k.at(t, w.Sites[1].Nodes[0])
	there.await("dumps", "same-1", noise(host, size))
	if err := there.tryPut("dumps", "elsewhere", noise(host+" elsewhere", size)); s3test.Code(err) != "QuotaExceeded" {
		t.Errorf("the other site answers %v", err)
	}
}

func TestSealsAreNoBackups(t *testing.T) {
	t.Parallel()
	site, host := shared(t).Sites[0], newHost()
	saved := ask[struct{ ID string }](t, site, "backup", "--host", host, folderWith(t, []byte("file")))
	c := newKey(t, site, host).at(t, site.Nodes[0])
	c.create("logs")
	for _, text := range []string{"first", "second"} {
		c.put("logs", "file", []byte(text))
		awaitCopies(t, site, host)
	}
	for _, command := range [][]string{{"snapshots"}, {"ls", "latest"}, {"find", "file"}, {"test-restore"}} {
		result := harness.Exits(t, 0, site, nil, append(command, "--host", host)...)
		if out := string(result.Stdout) + string(result.Stderr); !strings.Contains(out, saved.ID[:8]) || strings.Contains(out, "logs") {
			t.Errorf("%q prints %s", command, out)
		}
	}
}

func scrape(t *testing.T, node *mesh.Node, authority string) string {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "export")
	harness.Exits(t, 0, node.Site, nil, "credential", "export", "--out", dir, "--profile", grant(t, node.Site, "operator", "add", newHost(), "--role", "viewer"))
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "client.pem"), filepath.Join(dir, "client.pem"))
	harness.Check(t, err)
	c := web(t, node, authority)
	c.Transport.(*http.Transport).TLSClientConfig.Certificates = []tls.Certificate{pair}
	_, page := fetch(t, c, "https://"+node.Address+"/metrics")
	return page
}

func TestOperatorsSeeBucketsLagsAndClashes(t *testing.T) {
	t.Parallel()
	const size = 300_000
	w := start(t, mesh.Config{Sites: 2})
	here, there := w.Sites[0], w.Sites[1]
	reports := func(want string) {
		t.Helper()
		got := ""
		defer func() { t.Log("the report has", got) }()
		harness.Eventually(t, want, func() bool { got = reported(t, here, "db"); return got == want })
	}
	k := newKey(t, here, "db")
	reports("map[:[never_seen]]")
	c := k.at(t, here.Nodes[0])
	c.create("logs")
	c.put("logs", "index", noise("index", size))
	awaitCopies(t, here, "db")
	reports("map[logs:[]]")
	for _, site := range w.Sites {
		harness.Eventually(t, "the usage and the list at "+site.Name, func() bool {
			added, list := addedBy(t, site, "db"), ask[[]api.Bucket](t, site, "bucket", "list")
			return added >= size && added < size*11/10 && len(list) == 1 && list[0].Objects == 1 && list[0].Bytes == size
		})
	}
	harness.Exits(t, 12, here, nil, "bucket", "list", "--host", "db", "--profile", grant(t, here, "host", "add", "web"))
	harness.Exits(t, 0, here, nil, "expect", "db", "--dataset", "logs", "--within", "1s")
	reports("map[logs:[late]]")
	harness.Exits(t, 0, here, nil, "expect", "db", "--dataset", "logs", "--never")

	w.net.Cut(0, 1)
	c.put("logs", "index", []byte("here"))
	k.at(t, there.Nodes[0]).put("logs", "index", []byte("there"))
	if list := ask[[]api.Bucket](t, here, "bucket", "list"); list[0].Behind[there.Name] == 0 {
		t.Errorf("a site that is cut off is not behind: %+v", list)
	}
	reports("map[logs:[one_site]]")
	w.net.Heal()
	reports("map[logs:[clash]]")
	if s := ask[api.SiteStatus](t, here, "status"); s.Buckets.Clashes != 1 || s.Snapshots.Listed+s.Snapshots.Trashed != 0 || !strings.Contains(fmt.Sprint(s.Warnings), "logs of db") {
		t.Errorf("the status has %+v and %+v, and warns of %q", s.Buckets, s.Snapshots, s.Warnings)
	}
	page := scrape(t, here.Nodes[0], k.CA)
	for _, series := range []string{
		`meshvault_bucket_clashes{site="hamburg"} 1`, `meshvault_bucket_behind_seconds{peer="newark",site="hamburg"}`,
		`meshvault_s3_requests_total{code="ok",method="PUT",site="hamburg"} 3`,
	} {
		if !strings.Contains(page, series) {
			t.Errorf("the metrics lack %s", series)
		}
	}
}
