//go:build linux

package e2e

import (
	"testing"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestASiteListsNothingThatIsAwayAndAllOfItOnceTheDisksReturn(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 3, Disks: 1})
	site := w.Sites[0]
	id := w.backup(site)
	w.heal(site)
	mount := w.unmount(false, shardFolders(site.Nodes...)...)
	w.awaitProblem(site, "accept-loss")
	w.refused(site, "is missing", "snapshots")
	w.refused(site, "is missing", "check")
	w.refused(site, "is missing", "gc")
	w.refused(site, "is missing", "restore", id, "--target", t.TempDir())
	mount()
	w.heal(site)
	w.awaitAll(site)
}

func TestAHostBacksUpWhileItsLastSnapshotIsAway(t *testing.T) {
	w := start(t, 1, 9)
	site := w.Sites[0]
	for range 4 { // Each pack leaves out one node, and may do without the three.
		w.backup(site)
	}
	w.heal(site)
	kill(site.Nodes[6:]...)
	w.awaitProblem(site, site.Nodes[8].Name+" is down")
	w.restoresLatest(site, w.backup(site))
}
