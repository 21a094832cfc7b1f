//go:build linux

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestANodeThatHasLostItsDataFolderKnowsWhereItsDisksWereMounted(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 3, Disks: 2})
	site := w.Sites[0]
	w.backup(site)
	node := site.Nodes[1]
	disk, note := node.Disks[0], filepath.Join(w.Kit, "nodes", node.Name, "last-run.json")
	var run config.LastRun
	w.eventually("the node to note its disk", func() bool {
		text, _ := os.ReadFile(note)
		return json.Unmarshal(text, &run) == nil && run.DiskMounts[disk] != ""
	})
	w.destroy(node)
	run.DiskMounts[disk] = disk // as if it had been a file system of its own
	text, err := json.Marshal(run)
	w.check(err)
	w.check(os.WriteFile(note, text, 0o600))
	mount := w.unmount(false, disk)

	w.startAll(node)
	w.awaitStatus(site, "the disk to be missing", func(s *api.SiteStatus) bool { return diskOf(s, disk).State == "missing" })
	if _, err := os.Stat(disk); err == nil {
		t.Fatal("the folder was made")
	}
	mount()
	w.awaitStatus(site, "the disk to be in use", func(s *api.SiteStatus) bool { return diskOf(s, disk).State == "ok" })
	w.heal(site)
	w.verify(site)
}
