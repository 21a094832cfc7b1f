//go:build linux

package disks

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestARebuiltSiteNamesTheBackupThatOnlyItsOldDisksHave(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2, Disks: 1})
	site, other := m.Sites[0], m.Sites[1]
	copied := backUp(t, site, "a", 1000, "--wait-for", "all")
	harness.Kill(other.Nodes...)
	only := backUp(t, site, "b", 1000)
	loseFlash(t, site.Nodes...)
	old := map[string]string{} // Each folder of the old lineage, and where it is meanwhile
	for _, n := range site.Nodes {
		folder := filepath.Dir(filepath.Dir(stateFiles(t, n)[0]))
		old[folder] = n.Disks[0] + ".away"
		harness.Check(t, os.Rename(folder, old[folder]))
	}
	harness.Heal(t, other)
	harness.Heal(t, site)
	harness.Kill(site.Nodes...)
	for folder, away := range old {
		harness.Check(t, os.Rename(away, folder))
	}
	startAll(t, site)
	awaitProblem(t, site, "the only copy of 1 snapshot, the newest being "+only.id[:8])
	if lost := string(harness.Run(t, site, nil, "site", "lost").Stdout); !strings.Contains(lost, only.id[:8]) || strings.Contains(lost, copied.id[:8]) {
		t.Errorf("only %.8s is lost: %s", only.id, lost)
	}
	harness.Kill(site.Nodes...)
	from := []string{"--kit", m.Kit}
	for _, n := range site.Nodes {
		from = append(from, "--from", n.Disks[0])
	}
	harness.Exits(t, 0, site, nil, append([]string{"export", only.id, "--to", t.TempDir()}, from...)...)
	harness.Exits(t, 0, site, nil, append([]string{"check"}, from...)...)
	for folder := range old {
		harness.Check(t, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			if filepath.Ext(path) == ".vol" {
				return os.Remove(path)
			}
			return err
		}))
	}
	if damaged := string(harness.Exits(t, 1, site, nil, append([]string{"check"}, from...)...).Stdout); !strings.Contains(damaged, only.id[:8]) {
		t.Errorf("%.8s is damaged: %s", only.id, damaged)
	}
	for folder := range old {
		harness.Check(t, os.RemoveAll(folder))
	}
	harness.Heal(t, site)
}

func TestARebuiltSiteNamesSuchABackupAlthoughItsRecordHadSpread(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2, Disks: 1})
	site, other := m.Sites[0], m.Sites[1]
	backUp(t, site, "a", 1000, "--wait-for", "all")
	harness.Kill(other.Nodes...)
	only := backUp(t, site, "b", 1<<20)
	for _, n := range other.Nodes { // With no disks, it hears of the backup and can't store it.
		harness.Check(t, os.Rename(n.Disks[0], n.Disks[0]+".away"))
	}
	startAll(t, other)
	harness.Eventually(t, "the record to spread", func() bool {
		return strings.Contains(string(harness.Run(t, other, nil, "status").Stdout), `"pending":1`)
	})
	harness.Kill(m.Nodes()...)
	for _, n := range other.Nodes {
		harness.Check(t, os.Rename(n.Disks[0]+".away", n.Disks[0]))
	}
	startAll(t, other)
	formAfresh(t, site)
	for _, n := range site.Nodes {
		harness.Exits(t, 0, site, nil, "disk", "add", n.Name, n.Disks[0]+".old")
	}
	awaitProblem(t, site, "the only copy of 1 snapshot, the newest being "+only.id[:8])
	if lost := string(harness.Run(t, site, nil, "site", "lost").Stdout); strings.Count(lost, only.id) != 1 {
		t.Errorf("%.8s is not listed once: %s", only.id, lost)
	}
	harness.Exits(t, 0, site, nil, "forget", only.id)
	harness.Heal(t, site)
}
