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
	out, _ := w.say(1, "restore-hosts", "web", "--target", target, "--delete")
	if !strings.Contains(out, "1 stale") || !strings.Contains(out, newest[:8]) || !restored(older) {
		t.Errorf("with the newest out of reach: %s", out)
	}
}
