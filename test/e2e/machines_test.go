package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/lab/mesh"
	"github.com/meshvault/meshvault/test/harness"
)

// rebuildOn has the kit write the site's folders for those nodes, which become the site's.
func (w *world) rebuildOn(site *mesh.Site, nodes []*mesh.Node) {
	w.t.Helper()
	args := []string{"kit", "rebuild-site", site.Name, "--kit", w.Kit}
	for _, n := range nodes {
		args = append(args, n.Address)
	}
	site.Nodes = nodes
	w.run(site, args...)
}

func TestTheOldMachinesOfARebuiltSiteHandOverAndStandDown(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a, "--wait-for", "all")
	kill(b.Nodes...)
	w.backup(a) // Only the old machines have this one.
	first := a.Nodes
	kill(first...)
	oldKit := filepath.Join(t.TempDir(), "kit")
	old, err := a.Twin(a.Place, oldKit)
	w.check(err)
	t.Cleanup(func() { kill(old.Nodes...) })
	atOld := []string{"MESHVAULT_PROFILE=" + filepath.Join(oldKit, "admin.profile"), "XDG_CACHE_HOME=" + t.TempDir()}

	var second []*mesh.Node
	for _, n := range first {
		second = append(second, w.newNode(a, n.Name))
	}
	w.rebuildOn(a, second)
	w.launch(b)
	w.heal(a)
	w.backup(a, "--wait-for", "all")

	w.launch(old)
	w.eventually("the old machines to say that they are no longer needed", func() bool {
		said, err := old.Run(w.ctx, atOld, "status")
		return err == nil && strings.Contains(string(said.Stdout), "stop them for good")
	})
	if said := harness.Exits(t, 1, old, atOld, "backup", w.source, "--host", "web").Stderr; !strings.Contains(string(said), "has been rebuilt") {
		t.Errorf("the old machines said %s", said)
	}
	w.verify(b)
	kill(old.Nodes...)
	w.awaitAll(a)
	w.heal(a)

	// The operator changes their mind, and the first machines fetch what they missed.
	kill(second...)
	w.rebuildOn(a, first)
	w.heal(a)
	w.backup(a, "--wait-for", "all")
	w.awaitAll(a, b)
	w.awaitStatus(b, "nothing to be lost", func(s *api.SiteStatus) bool { return s.Healthy && s.Snapshots.Lost == 0 })
}

func TestASiteThatLostAFounderMovesWithItsData(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	w.grow(site)
	founder := site.Nodes[0]
	w.run(site, "node", "drain", founder.Name, "--wait")
	kill(founder)
	site.Nodes = without(site, founder)
	w.eventually("the removal", func() bool { return site.Ask(w.ctx, nil, "node", "remove", founder.Name) == nil })
	w.heal(site)

	kill(site.Nodes...)
	for _, n := range site.Nodes {
		n.Address = w.newNode(site, n.Name).Address
	}
	w.rebuildOn(site, site.Nodes)
	w.heal(site)
	w.verify(site)
}
