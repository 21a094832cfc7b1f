//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestEachSourceOfASnapshotThatIsOutOfReachComesFromAnOlderOne(t *testing.T) {
	w := start(t, 2, 3)
	a, b, target := w.Sites[0], w.Sites[1], t.TempDir()
	db, www := w.write(filepath.Join(w.source, "db"), "rows"), w.write(filepath.Join(w.source, "www"), "page")
	// Of one host the large job ran last night, and of the other so long ago that it seems given up.
	hosts := map[string][]string{"web-1": nil, "web-2": {"--time", "2021-12-31"}}
	for host, flags := range hosts {
		w.run(b, append([]string{"backup", db, www, "--host", host, "--wait-for", "all"}, flags...)...)
		w.run(b, "backup", db, "--host", host, "--wait-for", "all")
	}
	w.eventually("the older snapshots to be listed", func() bool { return len(w.listed(a)) == 2*len(hosts) })
	w.run(a, "limit", "set", a.Name, "1Mbit")
	w.change(64 << 20)
	for host := range hosts {
		w.run(b, "backup", db, www, w.source, "--host", host)
	}
	w.awaitStatus(a, "word of the newest", func(s *api.SiteStatus) bool { return s.Snapshots.Pending == 2 })
	kill(b.Nodes...)

	out, _ := w.say(1, "restore-hosts", "web-*", "--target", target, "--verify")
	if strings.Count(out, "no reachable site has it") != len(hosts) || !strings.Contains(out, "0 failed") {
		t.Errorf("the summary is %s", out)
	}
	for host := range hosts {
		for path, want := range map[string]string{db: "rows", www: "page"} {
			if got, err := os.ReadFile(filepath.Join(target, host, "default", path)); string(got) != want {
				t.Errorf("%s of %s has %q (%v), want %q", path, host, got, err, want)
			}
		}
	}
}
