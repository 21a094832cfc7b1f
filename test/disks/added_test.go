//go:build linux

package disks

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// smallDisk returns a folder on a file system of its own, of a size such as "8m".
func smallDisk(t *testing.T, size string) string {
	t.Helper()
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size="+size); err != nil {
		t.Skipf("can't mount: %v", err)
	}
	t.Cleanup(func() { harness.Check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return filepath.Join(dir, "shards")
}

func TestOldBackupsComeBackFromFirstDisksAsSoonAsTheyAreAdded(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1}).Sites[0]
	old := backUp(t, site, "a", 20<<20)
	harness.Heal(t, site)
	for _, n := range site.Nodes {
		disks := []string{smallDisk(t, "24m"), smallDisk(t, "24m")}
		if said := string(harness.Exits(t, 1, site, nil, "disk", "add", n.Name, disks[0]).Stderr); !strings.Contains(said, "more or larger disks") {
			t.Errorf("one small disk: %s", said)
		}
		if _, err := os.Stat(disks[0]); err == nil {
			t.Error("the node has made the folder that it refused")
		}
		harness.Exits(t, 0, site, nil, "disk", "add", n.Name, disks[0], disks[1])
		n.Disks = disks
	}
	loseFlash(t, site.Nodes...)
	harness.Heal(t, site)
	listsOnly(t, site, old)
}
