//go:build linux

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// folder makes a new source of so many MiB of noise, and returns the arguments that back it up as a host's.
func (w *world) folder(host string, mib int) []string {
	w.source = w.t.TempDir()
	w.change(mib << 20)
	return []string{"backup", w.source, "--host", host}
}

func (w *world) usage(site *mesh.Site) (all []api.HostUsage) {
	w.t.Helper()
	w.check(site.Ask(w.ctx, &all, "usage"))
	return all
}

// limitCapacity restarts a site with a limit on each node.
func (w *world) limitCapacity(site *mesh.Site, size string) {
	w.t.Helper()
	kill(site.Nodes...)
	for _, n := range site.Nodes {
		path := filepath.Join(w.Kit, "nodes", n.Name, "node.toml")
		text, err := os.ReadFile(path)
		w.check(err)
		w.check(os.WriteFile(path, append([]byte("capacity = '"+size+"'\n"), text...), 0o600))
	}
	w.heal(site)
}

func TestAQuotaHoldsAcrossSitesRetriesAndAPartition(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.run(a, "quota", "set", "all", "--host", "*", "--nightly", "1GiB")
	w.run(a, "quota", "set", "web", "--host", "web-*", "--nightly", "20MiB")
	w.refused(a, "with a unit", "quota", "set", "slip", "--host", "*", "--nightly", "20")

	large := w.folder("web-1", 30)
	for range 2 {
		w.refused(a, `quota "web"`, large...)
	}
	w.run(b, append(w.folder("web-2", 12), "--wait-for", "all")...)
	shared := w.source
	w.run(a, "backup", shared, "--host", "web-3")
	w.run(a, w.folder("db", 30)...)
	w.run(a, w.folder("web-4", 1)...)

	kill(b.Nodes...)
	w.refused(a, `quota "web"`, w.folder("web-2", 12)...)
	w.run(a, "backup", shared, "--host", "web-2")
	w.run(a, w.folder("web-2", 4)...)

	added := map[string]uint64{}
	all := w.usage(a)
	for _, u := range all {
		added[u.Host] = (u.AddedBytes - u.UnsavedBytes) >> 20
	}
	if all[0].Host != "db" && all[0].Host != "web-1" || added["db"] != 30 || added["web-1"] != 0 || added["web-2"] != 16 || added["web-3"] != 0 {
		t.Errorf("the usage is %+v", all)
	}
	if db := all[slices.IndexFunc(all, func(u api.HostUsage) bool { return u.Host == "db" })]; db.WANBytes>>20 != 30 {
		t.Errorf("the usage of db is %+v", db)
	}
	w.run(a, "quota", "remove", "web")
	w.run(a, large...)
}

func TestOneHostCannotFillTheMesh(t *testing.T) {
	w := start(t, 2, 3)
	for _, site := range w.Sites {
		w.limitCapacity(site, "320MiB")
	}
	a := w.Sites[0]
	w.run(a, w.folder("small", 1)...)
	result := w.anywhere(a, w.folder("runaway", 400)...)
	if result.Exit != 1 || !strings.Contains(string(result.Stderr), "far more than its share") {
		t.Fatalf("exit %d: %s", result.Exit, result.Stderr)
	}
	for _, site := range w.Sites {
		w.run(site, w.folder("small", 8)...)
	}
	if all := w.usage(a); all[0].Host != "runaway" || all[0].UnsavedBytes < 100<<20 {
		t.Errorf("the usage is %+v", all)
	}
	text, _ := w.say(0, "report")
	w.contains(text, "runaway", "in unfinished backups")
}

func TestASmallSiteKeepsRoomForItsOwnHosts(t *testing.T) {
	w := start(t, 2, 3)
	large, small := w.Sites[0], w.Sites[1]
	w.limitCapacity(small, "200MiB")
	w.run(large, w.folder("db", 260)...)
	w.awaitStatus(small, "the copies to stop", func(s *api.SiteStatus) bool { return s.Storage.RefusesCopies })
	w.run(small, w.folder("web", 8)...)
	text, _ := w.say(0, "report")
	w.contains(text, "site "+small.Name+": full")
}

func TestTheReportNamesAHostThatHasGrown(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	for range 3 {
		w.backup(site)
	}
	if all := w.usage(site); all[0].Grown || all[0].WouldFreeBytes>>20 != 3 {
		t.Errorf("the usage is %+v", all)
	}
	w.change(8 << 20)
	newest := w.backup(site)
	text, _ := w.say(0, "report")
	w.contains(text, "1 grown", "suddenly grown")

	text, _ = w.say(0, "forget", "--dry-run", "latest", "--host", "web")
	w.contains(text, newest[:8], "Would put 1 snapshot")
	_, said := w.say(0, append([]string{"forget", "-n"}, w.listed(site)...)...)
	w.contains(said, "web/default would have no snapshot left")
	w.run(site, "hold", newest)
	w.refused(site, "is held", "forget", "--dry-run", newest)
	w.verify(site)
}

func TestSitesProveThatBackupsRestore(t *testing.T) {
	w := start(t, 2, 3)
	id := w.backup(w.Sites[0], "--wait-for", "all")
	w.run(w.Sites[0], "test-restore", "--every", "1s")
	for _, site := range w.Sites {
		w.eventually("a test at "+site.Name, func() bool {
			var r api.ReportResponse
			w.check(w.Sites[0].Ask(w.ctx, &r, "report", "--all"))
			passed := r.Datasets[0].TestRestore.Passed
			return passed != nil && passed.Site == site.Name && passed.Snapshot.String() == id && passed.ReadBytes == 1<<20
		})
	}
	text, _ := w.say(0, "test-restore", "--host", "web")
	w.contains(text, id[:8], "passed")
	w.say(1, "test-restore", "--host", "nobody")

	w.run(w.Sites[1], "check", "--read-data")
	log, _ := w.say(0, "audit", "--site", w.Sites[1].Name)
	w.contains(log, "check/result")
}

func TestAQuotaIsNotForgotten(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.run(a, "quota", "set", "web", "--host", "web-*", "--nightly", "20MiB")
	// A snapshot that is made now reaches the other site after all that came before it.
	passOn := func() { w.run(a, append(w.folder("db", 1), "--wait-for", "all")...) }

	large := append(w.folder("web-1", 30), "--limit-upload", "20MiB")
	w.refused(a, `quota "web"`, large...)
	w.leader(a).Stop()
	w.heal(a)
	passOn()
	w.refused(b, `quota "web"`, large...)
	w.refused(a, `quota "web"`, large...)

	var saved struct{ ID string }
	w.check(json.Unmarshal(w.run(a, append(w.folder("web-2", 12), "--wait-for", "all")...), &saved))
	w.usage(a)
	w.run(a, "forget", saved.ID)
	for _, site := range w.Sites {
		w.eventually("the snapshot to be freed", func() bool { return string(w.run(site, "trash")) == "[]" && !slices.Contains(w.listed(site), saved.ID) })
	}
	for _, site := range w.Sites {
		w.refused(site, `quota "web"`, w.folder("web-2", 12)...)
	}
	w.run(a, w.folder("web-2", 4)...)
}
