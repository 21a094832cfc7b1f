//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestManyHostsAreRestoredEachFromASiteThatHasItsNewest(t *testing.T) {
	w := start(t, 2, 3)
	first, second, target := w.Sites[0], w.Sites[1], t.TempDir()
	save := func(site, host, name, text string, flags ...string) {
		w.say(0, append([]string{"backup", w.write(filepath.Join(w.source, name), text), "--site", site, "--host", host}, flags...)...)
	}
	restore := func(exit int, want string, hosts ...string) {
		t.Helper()
		out, _ := w.say(exit, append([]string{"restore-hosts", "--json", "--verify", "--target", target}, hosts...)...)
		var summary struct {
			Hosts []struct{ Host, Dataset, State, Site string }
		}
		w.check(json.Unmarshal([]byte(out), &summary))
		if got := fmt.Sprint(summary.Hosts); got != strings.NewReplacer("FIRST", first.Name, "SECOND", second.Name).Replace(want) {
			t.Errorf("the summary is %s, want %s", got, want)
		}
	}
	holds := func(dataset, name, want string) {
		t.Helper()
		if got, err := os.ReadFile(filepath.Join(target, dataset, w.source, name)); string(got) != want {
			t.Errorf("%s has %q as %s (%v), want %q", dataset, got, name, err, want)
		}
	}
	everywhere := []string{"--wait-for", "all"}
	save(first.Name, "web-1", "page", "one", everywhere...)
	save(first.Name, "web-1", "log", "another job", everywhere...)
	save(first.Name, "web-2", "page", "old", everywhere...)
	save(first.Name, "db", "rows", "rows", slices.Concat(everywhere, []string{"--dataset", "sql", "--time", "2021-12-31"})...)
	restore(0, "[{web-1 default restored FIRST} {web-1 default restored FIRST} {web-2 default restored FIRST}]", "web-*")
	holds("web-1/default", "page", "one")
	holds("web-1/default", "log", "another job")
	restore(3, "[{db sql stale FIRST}]", "db")
	holds("db/sql", "rows", "rows")
	restore(1, "[{web-2 default restored FIRST} {typo  failed }]", "web-2", "typo")

	kill(first.Nodes...)
	save(second.Name, "web-2", "page", "new")
	save(second.Name, "web-3", "page", "only here")
	restore(0, "[{web-2 default restored SECOND} {web-3 default restored SECOND}]", "web-[23]")
	holds("web-2/default", "page", "new")
}

func TestAHostWhoseNewestIsOutOfReachIsRestoredAndNamed(t *testing.T) {
	w := start(t, 2, 3)
	a, b, target := w.Sites[0], w.Sites[1], t.TempDir()
	older := w.backup(a, "--wait-for", "all")
	w.run(a, "limit", "set", a.Name, "1Mbit")
	w.change(64 << 20)
	newest := w.backup(b)
	w.awaitStatus(a, "word of the newest", func(s *api.SiteStatus) bool { return s.Snapshots.Pending == 1 })
	restored := func(id string) bool {
		return maps.Equal(w.list(filepath.Join(target, "web/default", w.source)), w.saved[id])
	}

	if out, _ := w.say(0, "restore-hosts", "web", "--target", target); !strings.Contains(out, b.Name) || !restored(newest) {
		t.Errorf("with both sites: %s", out)
	}
	kill(b.Nodes...)
	outOfReach := func(into, want string, flags ...string) {
		t.Helper()
		out, _ := w.say(1, append([]string{"restore-hosts", "web", "--target", target, "--delete"}, flags...)...)
		if !strings.Contains(out, "1 stale") || !strings.Contains(out, newest[:8]) || !restored(want) {
			t.Errorf("with the newest out of reach, into %s: %s", into, out)
		}
	}
	outOfReach("a target that has it", newest)
	outOfReach("that target, going back on purpose", older, "--before", "2999-01-01")
	target = t.TempDir()
	outOfReach("an empty target", older)
}

func TestEachPathOfOverlappingJobsGetsItsNewestFiles(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 1, Nodes: 3, Trash: "168h"})
	site, target := w.Sites[0], t.TempDir()
	save := func(text string, folders ...string) {
		for i, folder := range folders {
			folders[i] = filepath.Dir(w.write(filepath.Join(w.source, folder, "file"), text))
		}
		w.run(site, append([]string{"backup", "--host", "web"}, folders...)...)
	}
	save("first", "etc")
	save("second", "etc", "home")
	save("third", "home")
	save("fourth", "home/db")
	var gone struct{ ID string }
	w.check(json.Unmarshal(w.run(site, "backup", w.source, "--host", "web-gone"), &gone))
	w.run(site, "forget", gone.ID)
	w.run(site, "host", "add", "web-new", "--out", filepath.Join(t.TempDir(), "profile"))

	for range 2 {
		out, _ := w.say(1, "restore-hosts", "web*", "--target", target, "--verify")
		for _, want := range []string{"3 restored", "2 failed", "web-gone", "in the trash", "web-new"} {
			if !strings.Contains(out, want) {
				t.Errorf("the summary lacks %q: %s", want, out)
			}
		}
		for folder, want := range map[string]string{"etc": "second", "home": "third", "home/db": "fourth"} {
			if got, err := os.ReadFile(filepath.Join(target, "web/default", w.source, folder, "file")); string(got) != want {
				t.Errorf("%s has %q (%v), want %q", folder, got, err, want)
			}
		}
	}
	if out, _ := w.say(0, "test-restore", "--host", "web"); strings.Count(out, "passed") != 4 {
		t.Errorf("not every job was tested: %s", out)
	}
}

func TestATestRestoreFailsForAsLongAsTheNewestIsLost(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.write(filepath.Join(w.source, "small"), "text")
	older := w.save(site)
	w.change(16 << 20)
	newest := w.save(site)
	w.heal(site) // so that no shard lands later, unharmed
	w.harm(site, ruin)
	w.say(1, "test-restore", "--host", "web")
	w.eventually("the site to hide it", func() bool { return len(w.listed(site)) == 1 })
	w.say(0, "ls", older)
	if out, _ := w.say(1, "test-restore", "--host", "web"); !strings.Contains(out, newest[:8]) {
		t.Errorf("the second test says: %s", out)
	}
	if out, _ := w.say(0, "report", "--json"); !strings.Contains(out, `"test_failed":1`) {
		t.Errorf("the report has forgotten the failure: %s", out)
	}
}

func TestJobsThatOverlapAreEachVerifiedAndNoneIsDeleted(t *testing.T) {
	w := start(t, 1, 3)
	site, target := w.Sites[0], t.TempDir()
	back := func(name string) string { return filepath.Join(target, "web/default", w.source, name) }
	w.run(site, "backup", "--host", "web", "--stdin-from-command", "--stdin-filename", filepath.Join(w.source, "srv/shop.sql"), "--", "printf", "dump")
	w.write(filepath.Join(w.source, "srv/page"), "page")
	w.write(filepath.Join(w.source, "srv/db[1]/table"), "old")
	w.run(site, "backup", "--host", "web", filepath.Join(w.source, "srv"))
	w.write(filepath.Join(w.source, "srv/db[1]/table"), "newer")
	w.run(site, "backup", "--host", "web", filepath.Join(w.source, "srv/db[1]"))

	for range 2 {
		w.say(0, "restore-hosts", "web", "--target", target, "--verify", "--delete")
		for name, want := range map[string]string{"srv/shop.sql": "dump", "srv/page": "page", "srv/db[1]/table": "newer"} {
			if got, err := os.ReadFile(back(name)); string(got) != want {
				t.Errorf("%s has %q (%v), want %q", name, got, err, want)
			}
		}
		if _, err := os.Stat(back("srv/stray")); err == nil {
			t.Error("a stray file stays")
		}
		w.write(back("srv/page"), "")
		w.write(back("srv/stray"), "")
	}
}
