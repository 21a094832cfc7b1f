//go:build linux

package e2e

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// allCalls returns the path of every call that the product's source declares.
func allCalls(t *testing.T) (paths []string) {
	declaration := regexp.MustCompile(`Path: +"(/[^"]*)", +Allow:`)
	harness.Check(t, filepath.WalkDir("../../internal", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		text, err := os.ReadFile(file)
		for _, found := range declaration.FindAllSubmatch(text, -1) {
			paths = append(paths, string(found[1]))
		}
		return err
	}))
	return paths
}

// threeHosts gives each of three hosts a snapshot, which it returns, one in the trash, a failure and a job.
func (w *world) threeHosts() (ids map[string]string) {
	t, a := w.t, w.Sites[0]
	ids = map[string]string{}
	for _, host := range []string{"files-1", "payroll", "print-1"} { // The other host sorts between the two of the scope.
		profile := w.grant("host", "add", host)
		w.run(a, "forget", w.saveAs(a, profile, "--dataset", "old"))
		ids[host] = w.saveAs(a, profile, "--wait-for", "all")
		harness.Exits(t, 1, a, nil, "backup", "/no/such/folder", "--profile", profile, "--dataset", "broken")
	}
	w.run(a, "job", "set", "files", "--host", "payroll", "--host", "files-*", "--path", "/srv")
	w.run(a, "job", "set", "only-payroll", "--host", "payroll", "--path", "/srv")
	w.run(a, "job", "pause", "only-payroll")
	return ids
}

func (w *world) hides(id string) func(what, text string) {
	return func(what, text string) {
		w.t.Helper()
		if strings.Contains(text, "payroll") || strings.Contains(text, id[:8]) {
			w.t.Errorf("%s shows the other host: %s", what, text)
		}
	}
}

func TestAScopeHoldsForEveryCommandOnBothSidesOfACut(t *testing.T) {
	w, a, b, network := startCuttable(t)
	ids := w.threeHosts()
	w.refused(a, "can't be given a scope", "operator", "add", "ada", "--role", "admin", "--hosts", "files-*", "--out", filepath.Join(t.TempDir(), "ada"))
	w.eventually("the jobs to arrive", func() bool { return strings.Contains(string(w.run(b, "job", "list")), `"paused":true`) })

	network.Partition(b.Index) // Site b knows the scope only from the certificate.
	desk := w.grant("operator", "add", "desk", "--role", "restorer", "--hosts", "files-*", "print-?")
	w.contains(string(w.run(a, "operator", "add", "desk", "--role", "restorer", "--out", desk)), `"scope":"files-* print-?"`)
	hidden := w.hides(ids["payroll"])
	for _, site := range w.Sites {
		for _, command := range []string{"snapshots", "trash", "report --all", "report --since 7d", "usage", "host list", "runs", "job list", "find *"} {
			text := string(harness.Exits(t, 0, site, nil, append(strings.Fields(command), "--profile", desk)...).Stdout)
			w.contains(text, "files-1")
			hidden(command, text)
		}
		hidden("status", string(w.run(site, "status", "--profile", desk)))
		w.run(site, "restore", "latest", "--host", "print-1", "--target", t.TempDir(), "--profile", desk)
		for _, command := range []string{"snapshots", "ls latest"} {
			harness.Exits(t, 12, site, nil, append(strings.Fields(command), "--host", "payroll", "--profile", desk)...)
		}
		harness.Exits(t, 1, site, nil, "restore", ids["payroll"], "--target", t.TempDir(), "--profile", desk)
	}
}

func TestAScopeHoldsForEveryCallAndPage(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 1})
	w.change(1 << 10)
	a, ids := w.Sites[0], w.threeHosts()
	desk, hidden := w.grant("operator", "add", "desk", "--role", "restorer", "--hosts", "files-*", "print-?"), w.hides(ids["payroll"])
	profile, err := config.LoadProfile(desk)
	w.check(err)
	client, addr := rpc.NewClient(profile.Credentials, rpc.Options{}), a.Nodes[0].Address
	defer client.Close()
	other, err := record.ParseID(ids["payroll"])
	w.check(err)
	errOf := func(_ any, err error) error { return err }
	byID := map[string]error{
		api.Resolve.Path: errOf(api.Resolve.Call(w.ctx, client, addr, &api.ResolveRequest{Spec: ids["payroll"]})),
		api.Hurry.Path:   errOf(api.Hurry.Call(w.ctx, client, addr, &api.HurryRequest{Spec: ids["payroll"]})),
		api.Renew.Path:   errOf(api.Renew.Call(w.ctx, client, addr, &api.RenewRequest{Key: record.NewKey(), Snapshot: other})),
		api.Read.Path:    errOf(api.Read.Call(w.ctx, client, addr, &api.ReadRequest{Snapshot: other, Names: []chunk.Name{{1}}})),
		api.Prepare.Path: errOf(api.Prepare.Call(w.ctx, client, addr, &api.PrepareRequest{Snapshot: other})),
		api.Ahead.Path:   errOf(api.Ahead.Call(w.ctx, client, addr, &api.AheadRequest{Snapshot: other})),

		api.BucketPoints.Path: errOf(api.BucketPoints.Call(w.ctx, client, addr, &api.BucketPointsRequest{Bucket: api.NamedBucket{Host: "payroll", Name: "logs"}})),
	}
	if found, err := api.Search.Call(w.ctx, client, addr, &api.SearchRequest{Patterns: [][]byte{{'*'}}, Snapshots: []record.ID{other}}); err == nil && found.Results[0].Root.IsZero() && len(found.Results[0].Matches) == 0 {
		byID[api.Search.Path] = rpc.Errorf(rpc.NotFound, "%s", found.Results[0].Problem)
	}
	namesNoHost := []string{rpc.Ping.Path, rpc.EndRun.Path, api.Ping.Path, api.Completeness.Path, api.Nights.Path, api.ConsoleLink.Path, api.End.Path}
	lists := []string{
		api.Status.Path, api.Snapshots.Path, api.FindLatest.Path, api.ListJobs.Path, api.Trash.Path, api.ListBuckets.Path,
		api.Report.Path, api.Usage.Path, api.ListHosts.Path, api.ListRuns.Path, api.CentralJobs.Path,
	}
	calls := allCalls(t)
	if len(calls) < 150 {
		t.Errorf("only %d calls were found", len(calls))
	}
	for _, path := range calls {
		reply, err := rpc.Method[rpc.Empty, any]{Path: path}.Call(w.ctx, client, addr, nil)
		switch refusal, named := byID[path]; {
		case named:
			if code := rpc.CodeOf(refusal); refusal == nil || code != rpc.NotFound && code != rpc.Denied {
				t.Errorf("%s for the other host: %v", path, refusal)
			}
		case slices.Contains(lists, path):
			w.check(err)
			hidden(path, fmt.Sprintf("%s", *reply))
		case slices.Contains(namesNoHost, path), path == api.Evidence.Path: // The commands' test gives that one a period.
		case err == nil || rpc.CodeOf(err) != rpc.Denied && !strings.Contains(err.Error(), "malformed request") && !strings.Contains(err.Error(), "doesn't serve"):
			t.Errorf("%s is open to an operator with a scope: %v", path, err)
		}
	}

	browser, node := w.signIn(desk), a.Nodes[0]
	for _, page := range []string{"/", "/hosts", "/jobs", "/runs", "/find?q=*", "/dataset?host=files-1&name=default", "/browse?id=" + ids["files-1"]} {
		text := browser.ask(http.StatusOK, http.MethodGet, at(node, page))
		w.contains(text, "files-1")
		hidden(page, text)
	}
	for page, status := range map[string]int{"/dataset?host=payroll&name=default": 403, "/browse?id=" + ids["payroll"]: 404, "/download?id=" + ids["payroll"]: 404} {
		browser.ask(status, http.MethodGet, at(node, page))
	}
	w.visitor(desk, true).ask(http.StatusForbidden, http.MethodGet, at(node, "/metrics"))
}
