//go:build linux

package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestARetiredSiteIsForgottenUntilItReturns(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a, "--wait-for", "all")
	kill(a.Nodes...)
	unreplicated := w.backup(b)
	kill(b.Nodes...)
	w.heal(a)
	w.run(a, "site", "retire", b.Name, "--force")
	w.awaitStatus(a, "no word of the dead site", func(s *api.SiteStatus) bool {
		return s.Healthy && len(s.Peers) == 0 && s.Replication != nil && len(s.Replication.Links) == 0 &&
			!strings.Contains(strings.Join(s.Warnings, " "), "out of contact")
	})

	for _, n := range b.Nodes {
		w.check(n.Start())
	}
	w.eventually("the retired site's snapshot", func() bool { return slices.Contains(w.listed(a), unreplicated) })
	if s := w.awaitProblem(b, "meshvault site add "+b.Name); s.Healthy {
		t.Error("a retired site calls itself healthy")
	}
	w.refused(b, "is retired, and takes no backups", "backup", w.source, "--host", "web")
	w.refused(b, "is retired", "report")
	w.verify(b)

	if out, _ := w.say(0, "site", "add", b.Name, "--kit", w.Kit, "--site", a.Name); !strings.Contains(out, "the folders that they have") {
		t.Errorf("taking a site back writes no folders, but said %q", out)
	}
	w.heal(b)
	w.backup(a, "--wait-for", "all")
	w.backup(b)
	w.awaitAll(a, b)
	w.run(b, "report")
}

func TestHostsMoveOnFromARetiredSite(t *testing.T) {
	w := start(t, 2, 3)
	first, second := w.Sites[0], w.Sites[1]
	w.backup(first, "--wait-for", "all")
	w.run(second, "site", "retire", first.Name, "--force")
	w.awaitProblem(first, "meshvault site add "+first.Name)

	w.change(1 << 20)
	result, err := first.Place.Succeed(w.ctx, first.Command(nil, "backup", w.source, "--host", "web"))
	w.check(err)
	if said := string(result.Stderr); !strings.Contains(said, "retired") || len(w.listed(second)) != 2 {
		t.Errorf("%s lists %.8s after a backup that said %q", second.Name, w.listed(second), said)
	}
}

func TestARetiredSitesAddressesCanBeUsedAgain(t *testing.T) {
	w := start(t, 2, 4)
	kept, gone := w.Sites[0], w.Sites[1]
	add := []string{"site", "add", "new", gone.Nodes[0].Address, gone.Nodes[1].Address, gone.Nodes[2].Address, "--kit", w.Kit}
	w.refused(kept, "both have the address", add...)
	kill(gone.Nodes...)
	w.run(kept, "site", "retire", gone.Name, "--force")
	w.run(kept, "kit", "rebuild-site", kept.Name, kept.Nodes[0].Address, kept.Nodes[1].Address, gone.Nodes[3].Address, "--kit", w.Kit)
	w.run(kept, add...)
}
