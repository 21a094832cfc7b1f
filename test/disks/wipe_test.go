//go:build linux

package disks

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// mayWipe is the runbook's check, made at another site.
func mayWipe(t *testing.T, at *mesh.Site) (may bool, warnings string) {
	var s api.SiteStatus
	if at.Ask(t.Context(), &s, "status") != nil || len(s.Peers) != 1 {
		return false, ""
	}
	return s.Peers[0].InContact && s.Peers[0].OnlyThere == 0, strings.Join(s.Warnings, "\n")
}

// refusesWipe waits until a site warns of the other's disks with some words, and demands that every check heeds that.
func refusesWipe(t *testing.T, at *mesh.Site, words string) {
	t.Helper()
	harness.Eventually(t, "the other site to warn", func() bool {
		may, warnings := mayWipe(t, at)
		if may && strings.Contains(warnings, words) {
			t.Fatalf("the site may be wiped, although: %s", warnings)
		}
		return strings.Contains(warnings, words)
	})
	harness.Eventually(t, "site lost to warn", func() bool {
		return strings.Contains(string(harness.Run(t, at, nil, "site", "lost").Stderr), words)
	})
}

// keepsNode drains a node, and demands that neither the drain nor a removal lets it go with a path.
func keepsNode(t *testing.T, m *mesh.Mesh, n *mesh.Node, path string) {
	t.Helper()
	for _, args := range [][]string{{"drain", "--wait"}, {"remove", "--kit", m.Kit}, {"remove", "--force", "--kit", m.Kit}} {
		said := harness.Exits(t, 1, n.Site, nil, slices.Concat([]string{"node", args[0], n.Name}, args[1:])...)
		if !strings.Contains(string(said.Stderr), path) {
			t.Errorf("node %s does not name %s: %s", args[0], path, said.Stderr)
		}
	}
}

func TestNoCheckLetsAFolderFromBeforeARebuildBeWiped(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2, Nodes: 4, Disks: 1})
	site, other := m.Sites[0], m.Sites[1]
	fillEveryDisk(t, site)
	harness.Kill(other.Nodes...)
	backUp(t, site, "b", 1000)
	harness.Kill(site.Nodes...)
	startAll(t, other)
	formAfresh(t, site)
	for _, n := range site.Nodes {
		harness.Exits(t, 0, site, nil, "disk", "add", n.Name, n.Disks[0]+".old")
	}
	refusesWipe(t, other, "the only copy of 1 snapshot")
	keepsNode(t, m, site.Nodes[3], site.Nodes[3].Disks[0]+".old")

	t.Log("Disks that are away at a start may have anything.")
	moveAll := func(from, to string) {
		harness.Kill(site.Nodes...)
		for _, n := range site.Nodes {
			harness.Check(t, os.Rename(n.Disks[0]+from, n.Disks[0]+to))
		}
		startAll(t, site)
	}
	moveAll(".old", ".away")
	refusesWipe(t, other, "has not seen disk")
	moveAll(".away", ".old")
	refusesWipe(t, other, "the only copy of 1 snapshot")

	for _, n := range site.Nodes {
		folder, _, found := strings.Cut(diskStatus(t, site, n.Disks[0]+".old").Problem, " holds shards from an earlier life")
		if !found {
			t.Fatalf("status names no folder of %s", n.Name)
		}
		harness.Check(t, os.RemoveAll(folder))
	}
	harness.Eventually(t, "the check to pass", func() bool { may, _ := mayWipe(t, other); return may })
	harness.Exits(t, 0, site, nil, "node", "drain", site.Nodes[3].Name, "--wait")
}

func TestNoCheckLetsACopyOfTheCatalogThatIsAheadBeWiped(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2, Nodes: 4, Disks: 1})
	site, other := m.Sites[0], m.Sites[1]
	awaitCopies(t, m, site, backUp(t, site, "a", 1000, "--wait-for", "all"))
	harness.Kill(m.Nodes()...)
	for _, n := range site.Nodes {
		harness.Check(t, os.CopyFS(n.Disks[0]+".old", os.DirFS(n.Disks[0])))
	}
	harness.Heal(t, site)
	awaitCopies(t, m, site, backUp(t, site, "b", 1000))
	loseFlash(t, site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(t, errors.Join(os.Rename(n.Disks[0], n.Disks[0]+".new"), os.Rename(n.Disks[0]+".old", n.Disks[0])))
	}
	startAll(t, other)
	harness.Heal(t, site)
	n := site.Nodes[3]
	harness.Exits(t, 0, site, nil, "disk", "add", n.Name, n.Disks[0]+".new")
	refusesWipe(t, other, "have changes that the site lacks")
	keepsNode(t, m, n, n.Disks[0]+".new")

	harness.Exits(t, 0, site, nil, "disk", "accept-loss", "--site", site.Name)
	harness.Eventually(t, "the check to pass", func() bool { may, _ := mayWipe(t, other); return may })
}
