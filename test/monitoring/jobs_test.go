//go:build linux

package monitoring_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestEachJobStandsAloneAndNoViewerSeesItsPaths(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1}).Sites[0]
	harness.Eventually(t, "the latest format", func() bool {
		var s api.SiteStatus
		return site.Ask(t.Context(), &s, "status") == nil && s.Formats.BetweenSites == version.Latest
	})
	t.Run("two failures", func(t *testing.T) { testTwoFailures(t, site) })
	t.Run("two config files", func(t *testing.T) { testTwoConfigFiles(t, site) })
	t.Run("a viewer", func(t *testing.T) { testViewer(t, site) })
}

func testTwoFailures(t *testing.T, site *mesh.Site) {
	say(t, site, "backup", "--host", "two", writeNoise(t, t.TempDir(), "file", 3, 100))
	missing := filepath.Join(t.TempDir(), "missing")
	failUntilSeen(t, site, "two", "default", func() { harness.Exits(t, 1, site, nil, "backup", "--host", "two", missing) })
	harness.Eventually(t, "the second failure", func() bool {
		harness.Exits(t, 1, site, nil, "backup", "--host", "two", "--stdin-from-command", "--stdin-filename", "dump", "--", "false")
		return failed(t, site, "two")["default"].Cause == api.CauseCommand
	})
	get := browse(t, site)
	for _, said := range []string{say(t, site, "report"), get("/hosts?cause=source"), get("/dataset?host=two&name=default")} {
		contains(t, said, missing, "false failed")
	}
	contains(t, get("/metrics"), fmt.Sprintf("meshvault_hosts_failed{cause=\"source\",site=%q} 1\n", site.Name))
}

func testTwoConfigFiles(t *testing.T, site *mesh.Site) {
	dir, source := t.TempDir(), writeNoise(t, t.TempDir(), "file", 1, 100)
	run := func(exit int, name, key string) {
		file := filepath.Join(dir, name)
		harness.Check(t, os.WriteFile(file, fmt.Appendf(nil, "%s = [%q]\n", key, source), 0o600))
		harness.Exits(t, exit, site, nil, "backup", "--host", "db", "--dataset", name, "--config", file)
	}
	failUntilSeen(t, site, "db", "", func() { run(1, "ledger", "pathes") })
	if run(0, "etc", "paths"); len(failed(t, site, "db")) == 0 {
		t.Error("another file's job ended the failure")
	}
	run(0, "ledger", "paths")
	harness.Eventually(t, "the failure to end", func() bool { return len(failed(t, site, "db")) == 0 })
}

func testViewer(t *testing.T, site *mesh.Site) {
	const secret = "dismissal"
	file, viewer := filepath.Join(writeNoise(t, t.TempDir(), secret, 2, 100), secret), filepath.Join(t.TempDir(), "profile")
	say(t, site, "operator", "add", "vera", "--role", "viewer", "--out", viewer)
	var saved struct{ ID string }
	harness.Check(t, site.Ask(t.Context(), &saved, "backup", "--host", "hr", file))
	failUntilSeen(t, site, "hr", "default", func() { harness.Exits(t, 1, site, nil, "backup", "--host", "hr", file+".gone") })

	compare := func(what, admins, viewers string) {
		if !strings.Contains(admins, secret) || strings.Contains(viewers, secret) || !strings.Contains(viewers, "hr") {
			t.Errorf("%s tells an administrator:\n%.2000s\nand a viewer:\n%.2000s", what, admins, viewers)
		}
	}
	for _, command := range []string{"report", "report --json", "snapshots", "snapshots --json", "snapshots " + saved.ID} {
		args := strings.Fields(command)
		compare(command, say(t, site, args...), say(t, site, append(args, "--profile", viewer)...))
	}
	if harness.Run(t, site, nil, "ls", saved.ID, "--profile", viewer).Exit == 0 {
		t.Error("a viewer may use ls")
	}
	admins, viewers := browse(t, site), browse(t, site, "--profile", viewer)
	for _, page := range []string{"/", "/hosts", "/dataset?host=hr&name=default"} {
		compare(page, admins(page), viewers(page))
	}
}
