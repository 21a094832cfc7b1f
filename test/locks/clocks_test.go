//go:build linux

package locks_test

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// awaitFormat waits until a site uses the latest format, which a new mesh does soon after its sites have met.
func (w *world) awaitFormat(site *mesh.Site) {
	harness.Eventually(w.t, "the latest format", func() bool {
		var status api.SiteStatus
		return site.Ask(w.t.Context(), &status, "status") == nil && status.Formats.BetweenSites == version.Latest
	})
}

func TestAClockThatWasAheadLengthensNoLockBeyondTheLongest(t *testing.T) {
	w := startWith(t, mesh.Config{Sites: 1})
	site := w.Sites[0]
	w.setClock(site, "720h")
	w.awaitFormat(site)
	id := w.backup(site)
	w.run(site, "policy", "longest-lock", "5s", "--kit", w.Kit)
	w.run(site, "lock", id, "--for", "5s")
	w.setClock(site, "0s")
	w.eventually(site, "forget", id)
}

func TestASlowClockEscapesNoLockingPolicy(t *testing.T) {
	w, a, b := start(t)
	older := w.spread(a)
	w.awaitFormat(a)
	harness.Kill(b.Nodes...)
	w.run(a, "policy", "set", "vault", "--host", "web", "--lock", "30d")
	harness.Kill(a.Nodes...)
	w.setClock(b, "-10m")
	forgotten, listed := w.backup(b), w.backup(b)
	w.run(b, "forget", forgotten)
	harness.Heal(t, a)
	w.keeps(b, listed, forgotten)
	w.keeps(a, listed, forgotten)
	for _, site := range w.Sites {
		if until := w.lockedUntil(site, older); !until.IsZero() {
			t.Errorf("at %s, a backup from before the policy is locked until %v", site.Name, until)
		}
	}
}

// Such a site knows of no backup, so its policy would cover them all.
func TestASiteThatHasYetToReadTheCatalogSetsNoPolicy(t *testing.T) {
	w, a, b := start(t)
	w.spread(a)
	harness.Kill(a.Nodes...)
	w.wipe(b)
	for _, n := range b.Nodes {
		harness.Check(t, n.Start())
	}
	harness.Eventually(t, "the refusal", func() bool {
		result := harness.Run(t, b, nil, "policy", "set", "vault", "--host", "web", "--lock", "30d", "--force")
		if result.Exit == 0 {
			t.Fatal("it has set the policy")
		}
		return strings.Contains(string(result.Stderr), "is rebuilding")
	})
}
