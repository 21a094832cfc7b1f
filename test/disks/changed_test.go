//go:build linux

package disks

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// diskStatus returns what status says of a disk, healthy or not. It is zero for one that is not shown.
func diskStatus(t *testing.T, site *mesh.Site, path string) api.DiskStatus {
	var s api.SiteStatus
	_ = json.Unmarshal(harness.Run(t, site, nil, "status").LastLine(), &s) // A site that is starting says nothing.
	for _, n := range s.Nodes {
		if i := slices.IndexFunc(n.Disks, func(d api.DiskStatus) bool { return d.Path == path }); i >= 0 {
			return n.Disks[i]
		}
	}
	return api.DiskStatus{}
}

// staysDraining adds a disk to a node and removes it. It demands that the disk outlasts an empty one that is removed later, and goes after release.
func staysDraining(t *testing.T, n *mesh.Node, disk string, release func()) {
	t.Helper()
	empty := t.TempDir()
	for _, path := range []string{disk, empty} {
		harness.Exits(t, 0, n.Site, nil, "disk", "add", n.Name, path)
		harness.Exits(t, 0, n.Site, nil, "disk", "remove", n.Name, path)
		harness.Eventually(t, "the shards to leave", func() bool { return diskStatus(t, n.Site, path).UsedBytes == 0 })
	}
	harness.Eventually(t, "the empty disk to go", func() bool { return diskStatus(t, n.Site, empty).State == "" })
	if state := diskStatus(t, n.Site, disk).State; state != "draining" {
		t.Fatalf("the state of the disk with the only copy is %q", state)
	}
	release()
	harness.Eventually(t, "the disk to go", func() bool { return diskStatus(t, n.Site, disk).State == "" })
}

func TestARemovedDiskKeepsTheChangesThatTheSiteLacks(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 1, Disks: 1})
	site := m.Sites[0]
	awaitCopies(t, m, site, backUp(t, site, "a", 1000))
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(t, os.CopyFS(n.Disks[0]+".old", os.DirFS(n.Disks[0])))
	}
	harness.Heal(t, site)
	awaitCopies(t, m, site, backUp(t, site, "b", 1000))
	loseFlash(t, site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(t, errors.Join(os.Rename(n.Disks[0], n.Disks[0]+".new"), os.Rename(n.Disks[0]+".old", n.Disks[0])))
	}
	harness.Heal(t, site)
	staysDraining(t, site.Nodes[0], site.Nodes[0].Disks[0]+".new", func() {
		awaitProblem(t, site, "have changes that the site lacks")
		harness.Exits(t, 0, site, nil, "disk", "accept-loss", "--site", site.Name)
	})
}

// fillEveryDisk backs up, and waits for the other sites, until each node has shards on its disk. A busy site may leave a node out of a pack.
func fillEveryDisk(t *testing.T, site *mesh.Site) {
	t.Helper()
	harness.Eventually(t, "every disk to have shards", func() bool {
		backUp(t, site, "a", 1000, "--wait-for", "all")
		return !slices.ContainsFunc(site.Nodes, func(n *mesh.Node) bool {
			volumes, err := filepath.Glob(filepath.Join(n.Disks[0], "*", "*", "*.vol"))
			harness.Check(t, err)
			return len(volumes) == 0
		})
	})
}

// formAfresh has a site begin a new lineage on empty disks. Its old ones get the suffix ".old".
func formAfresh(t *testing.T, site *mesh.Site) {
	t.Helper()
	loseFlash(t, site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(t, os.Rename(n.Disks[0], n.Disks[0]+".old"))
	}
	harness.Heal(t, site)
}

func TestADiskWithAnEarlierLineageIsNotDrained(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 2, Disks: 1}).Sites[0]
	fillEveryDisk(t, site)
	formAfresh(t, site)
	old := site.Nodes[0].Disks[0] + ".old"
	folders, err := filepath.Glob(filepath.Join(old, "*", "*"))
	harness.Check(t, err)
	staysDraining(t, site.Nodes[0], old, func() { harness.Check(t, os.RemoveAll(folders[0])) })
}

func TestOneNodeWithoutDisksDoesNotConfirmWhatNoDiskHas(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 1, Nodes: 4})
	site, disks := m.Sites[0], t.TempDir()
	for _, n := range site.Nodes[1:] {
		harness.Exits(t, 0, site, nil, "disk", "add", n.Name, filepath.Join(disks, n.Name))
	}
	s := backUp(t, site, "a", 1000)
	harness.Check(t, os.Rename(disks, disks+".away"))
	for _, n := range site.Nodes[1:] {
		harness.Eventually(t, "a disk to be missed", func() bool { return diskStatus(t, site, filepath.Join(disks, n.Name)).State == "missing" })
	}
	if harness.Run(t, site, nil, "lock", s.id, "--for", "1h").Exit == 0 {
		t.Error("a lock is confirmed that no disk has")
	}
	harness.Check(t, os.Rename(disks+".away", disks))
	harness.Heal(t, site)
	harness.Exits(t, 0, site, nil, "lock", s.id, "--for", "1h")
}
