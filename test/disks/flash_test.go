//go:build linux

package disks

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/ondisks"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestALoneSiteComesBackAsItLastAnswered(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1, Disks: 2, Trash: "0s"}).Sites[0]
	held, freed := backUp(t, site, "a", 1<<20), backUp(t, site, "b", 1<<20)
	harness.Exits(t, 0, site, nil, "forget", freed.id)
	harness.Exits(t, 0, site, nil, "gc")
	harness.Exits(t, 0, site, nil, "hold", held.id)
	loseFlash(t, site.Nodes...)
	harness.Heal(t, site)
	if !listsOnly(t, site, held)[0].Held {
		t.Error("the hold is forgotten")
	}
	harness.Exits(t, 1, site, nil, "undelete", freed.id)

	later := backUp(t, site, "c", 1<<20)
	loseFlash(t, site.Nodes...)
	harness.Heal(t, site)
	harness.Exits(t, 0, site, nil, "gc")
	listsOnly(t, site, held, later)

	harness.Exits(t, 0, site, nil, "lock", later.id, "--for", "1h")
	loseFlash(t, site.Nodes...)
	harness.Heal(t, site)
	harness.Exits(t, 1, site, nil, "forget", later.id)
	listsOnly(t, site, held, later)
	harness.Exits(t, 0, site, nil, "check", "--read-data")
}

func TestTwoNodesDisksMayBeMissingToo(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			m := harness.Start(t, mesh.Config{Sites: 1, Nodes: nodes, Disks: 1})
			site := m.Sites[0]
			s := backUp(t, site, "a", 20<<20)
			// On a busy machine, the commit may have done without a slow node.
			harness.Heal(t, site)
			awaitCopies(t, m, site, s)
			loseFlash(t, site.Nodes...)
			loseDisks(t, site.Nodes[:2]...)
			harness.Heal(t, site)
			listsOnly(t, site, s)
		})
	}
}

func TestAMeshFetchesOnlyWhatASiteLacks(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2, Disks: 1, Trash: "0s"})
	a, b := m.Sites[0], m.Sites[1]
	received, forgotten := backUp(t, b, "b", 8<<20, "--wait-for", "all"), backUp(t, b, "c", 1000, "--wait-for", "all")
	loseFlash(t, a.Nodes...)
	missed := backUp(t, b, "d", 1000)
	harness.Exits(t, 0, b, nil, "forget", forgotten.id)
	harness.Heal(t, a)
	awaitList(t, a, received, missed)
	if stored := volumeBytes(t, a.Nodes[0]); stored > 9<<20 {
		t.Errorf("a node has %d bytes of shards, so the site has fetched what it had", stored)
	}

	// Now no site has a data folder, and the nodes' own folders are written anew.
	last := backUp(t, a, "e", 1000, "--wait-for", "all")
	loseFlash(t, m.Nodes()...)
	for _, site := range m.Sites {
		args := []string{"kit", "rebuild-site", site.Name, "--kit", m.Kit}
		for _, n := range site.Nodes {
			harness.Check(t, os.RemoveAll(filepath.Join(m.Kit, "nodes", n.Name)))
			args = append(args, n.Name+"="+n.Address)
		}
		harness.Exits(t, 0, site, nil, args...)
		for _, n := range site.Nodes {
			harness.Check(t, n.Start())
		}
	}
	for _, site := range m.Sites {
		harness.Heal(t, site)
		awaitList(t, site, received, missed, last)
	}
}

func TestASiteWithTooFewDisksFetchesTheRest(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2, Nodes: 4, Disks: 1})
	a := m.Sites[0]
	s := backUp(t, a, "a", 20<<20, "--wait-for", "all")
	awaitCopies(t, m, a, s)
	loseFlash(t, a.Nodes...)
	loseDisks(t, a.Nodes[1:]...)
	harness.Heal(t, a)
	awaitList(t, a, s)
}

// awaitList is listsOnly for a site that has yet to catch up.
func awaitList(t *testing.T, site *mesh.Site, want ...saved) {
	t.Helper()
	harness.Eventually(t, site.Name+" to catch up", func() bool {
		got := ask[[]listed](t, site, "snapshots")
		return len(got) == len(want) && !slices.ContainsFunc(want, func(s saved) bool { return !slices.Contains(got, listed{ID: s.id}) })
	})
	listsOnly(t, site, want...)
}

func volumeBytes(t *testing.T, n *mesh.Node) (size int64) {
	volumes, err := filepath.Glob(filepath.Join(n.Disks[0], "*", "*", "*.vol"))
	harness.Check(t, err)
	for _, path := range volumes {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return size
}

// awaitCopies waits until the disks of each node show a snapshot.
func awaitCopies(t *testing.T, m *mesh.Mesh, site *mesh.Site, s saved) {
	t.Helper()
	awaitRows(t, m, site, func(e catalog.Entry) bool { return e.ID.String() == s.id && e.Visible() })
}

func awaitRows(t *testing.T, m *mesh.Mesh, site *mesh.Site, wanted func(catalog.Entry) bool) {
	t.Helper()
	for _, n := range site.Nodes {
		cfg, err := config.LoadNode(filepath.Join(m.Kit, "nodes", n.Name, "node.toml"))
		harness.Check(t, err)
		harness.Eventually(t, "the copy on "+n.Name, func() bool {
			found, err := ondisks.Read(t.Context(), vfs.Default, n.Disks, cfg.Credentials.Secret("pack"))
			return err == nil && slices.ContainsFunc(slices.Collect(found.Snapshots()), wanted)
		})
	}
}
