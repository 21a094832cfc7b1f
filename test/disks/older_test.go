//go:build linux

package disks

import (
	"os"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// awaitRefusal waits until a site says that its data folders are old. It must not start meanwhile.
func awaitRefusal(t *testing.T, site *mesh.Site, old ...*mesh.Node) {
	t.Helper()
	var names []string
	for _, n := range old {
		names = append(names, n.Name)
	}
	harness.Eventually(t, "the site to refuse its old data folders", func() bool {
		said := string(harness.Run(t, site, nil, "status").Stdout)
		if strings.Contains(said, `"healthy":true`) {
			t.Fatal("the site has gone back to an old data folder")
		}
		return strings.Contains(said, "start "+strings.Join(names, ", ")+" on empty ones")
	})
}

func TestTheDisksCountForMoreThanTheDataFolderOfANodeThatWasDown(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1, Disks: 1}).Sites[0]
	first := backUp(t, site, "a", 1<<20)
	harness.Heal(t, site)
	harness.Kill(site.Nodes[2])
	second := backUp(t, site, "b", 1<<20)
	harness.Exits(t, 0, site, nil, "lock", first.id, "--for", "1h")
	loseFlash(t, site.Nodes[:2]...)
	for _, n := range site.Nodes {
		harness.Check(t, n.Start())
	}
	awaitRefusal(t, site, site.Nodes[2])
	loseFlash(t, site.Nodes[2])
	harness.Heal(t, site)
	harness.Exits(t, 1, site, nil, "forget", first.id)
	listsOnly(t, site, first, second)
}

func TestDataFoldersThatWereOnlyAwayRollNothingBack(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 1, Disks: 1})
	site := m.Sites[0]
	before := backUp(t, site, "a", 1<<20)
	awaitCopies(t, m, site, before)
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(t, os.Rename(n.DataDir, n.DataDir+".away"))
	}
	harness.Heal(t, site)
	meanwhile := backUp(t, site, "b", 1<<20)
	loseFlash(t, site.Nodes...)
	for _, n := range site.Nodes {
		if log, err := os.ReadFile(n.LogFile); err != nil || strings.Contains(string(log), "found shards that the site had written off") {
			t.Errorf("%s has claimed its shards one by one, or has no log: %v", n.Name, err)
		}
		harness.Check(t, os.Rename(n.DataDir+".away", n.DataDir))
		harness.Check(t, n.Start())
	}
	awaitRefusal(t, site, site.Nodes...)
	loseFlash(t, site.Nodes...)
	harness.Heal(t, site)
	listsOnly(t, site, before, meanwhile)
}
