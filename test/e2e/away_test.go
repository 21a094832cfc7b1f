//go:build linux

package e2e

import (
	"testing"

	"github.com/meshvault/meshvault/internal/lab/mesh"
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
