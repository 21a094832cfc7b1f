//go:build linux

package disks

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func stateFiles(t *testing.T, n *mesh.Node) []string {
	files, err := filepath.Glob(filepath.Join(n.Disks[0], "*", "*", "state", "*.state"))
	harness.Check(t, err)
	return files
}

// rotFrame damages one frame of each of a node's copies, if it has that many. A negative number counts from the end.
func rotFrame(t *testing.T, n *mesh.Node, frame int) {
	for _, path := range stateFiles(t, n) {
		data, err := os.ReadFile(path)
		harness.Check(t, err)
		var starts []int
		for at := 0; at < len(data); at += 4096 {
			if bytes.HasPrefix(data[at:], []byte("MVSTATE")) {
				starts = append(starts, at)
			}
		}
		if frame < len(starts) {
			data[starts[(frame+len(starts))%len(starts)]+40] ^= 1
			harness.Check(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func startAll(t *testing.T, site *mesh.Site) {
	for _, n := range site.Nodes {
		harness.Check(t, n.Start())
	}
}

// awaitProblem waits until a site that is not healthy says some words.
func awaitProblem(t *testing.T, site *mesh.Site, words string) {
	t.Helper()
	harness.Eventually(t, "status to say "+words, func() bool {
		result := harness.Run(t, site, nil, "status")
		return strings.Contains(string(result.Stdout)+string(result.Stderr), words) && !bytes.Contains(result.Stdout, []byte(`"healthy":true`))
	})
}

// keepsUntilAccepted demands that some nodes' files outlast the new ones beside them and a restart, and go on an operator's word.
func keepsUntilAccepted(t *testing.T, site *mesh.Site, nodes ...*mesh.Node) {
	t.Helper()
	awaitProblem(t, site, "have changes that the site lacks")
	later := backUp(t, site, "later", 1000)
	harness.Kill(site.Nodes...)
	startAll(t, site)
	for _, n := range nodes {
		awaitProblem(t, site, ".state on "+n.Name)
	}
	harness.Exits(t, 0, site, nil, "disk", "accept-loss", "--site", site.Name)
	harness.Heal(t, site)
	later.restoresAt(t, site)
}

func TestCopiesWithDamageInDifferentPlacesLoseNothing(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 1, Disks: 1})
	site := m.Sites[0]
	first := backUp(t, site, "a", 1000)
	harness.Eventually(t, "format 5", func() bool { return ask[api.SiteStatus](t, site, "status").Formats.InSite >= 5 })
	harness.Kill(site.Nodes...) // Each node then begins a file of that format.
	harness.Heal(t, site)
	last := backUp(t, site, "b", 1000)
	for _, host := range []string{"c", "d", "e"} {
		harness.Exits(t, 0, site, nil, "lock", first.id, "--for", "1h")
		last = backUp(t, site, host, 1000)
		awaitCopies(t, m, site, last)
	}
	loseFlash(t, site.Nodes...)
	for i, n := range site.Nodes {
		rotFrame(t, n, 2*i)
	}
	harness.Heal(t, site)
	last.restoresAt(t, site)
	harness.Exits(t, 1, site, nil, "forget", first.id)
}

func TestASiteWhoseLastChangeHasRottedSaysSo(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 1, Disks: 1})
	site := m.Sites[0]
	for _, host := range []string{"a", "b"} {
		awaitCopies(t, m, site, backUp(t, site, host, 1000))
	}
	loseFlash(t, site.Nodes...)
	loseDisks(t, site.Nodes[1:]...)
	rotFrame(t, site.Nodes[0], -1)
	startAll(t, site)
	keepsUntilAccepted(t, site, site.Nodes[0])
}

// lateDisks starts a site of six on empty data folders. The first three nodes alone have the last change on their disks,
// and those are not mounted. It returns the snapshot that this change has locked.
func lateDisks(t *testing.T) (m *mesh.Mesh, locked saved, mount func()) {
	m = harness.Start(t, mesh.Config{Sites: 1, Nodes: 6, Disks: 1})
	site := m.Sites[0]
	locked = backUp(t, site, "a", 1000)
	awaitCopies(t, m, site, locked)
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes[3:] {
		harness.Check(t, os.CopyFS(n.Disks[0]+".aside", os.DirFS(n.Disks[0])))
	}
	harness.Heal(t, site)
	harness.Exits(t, 0, site, nil, "lock", locked.id, "--for", "1h")
	awaitRows(t, m, site, func(e catalog.Entry) bool { return !e.LockedUntil.IsZero() })
	loseFlash(t, site.Nodes...)
	putBack := func(nodes []*mesh.Node) {
		for _, n := range nodes {
			harness.Check(t, errors.Join(os.RemoveAll(n.Disks[0]), os.Rename(n.Disks[0]+".aside", n.Disks[0])))
		}
		startAll(t, site)
	}
	for _, n := range site.Nodes[:3] {
		harness.Check(t, errors.Join(os.Rename(n.Disks[0], n.Disks[0]+".aside"), os.Mkdir(n.Disks[0], 0o700)))
	}
	putBack(site.Nodes[3:])
	awaitProblem(t, site, "last changes may be only on the disks of")
	return m, locked, func() {
		harness.Kill(site.Nodes...)
		putBack(site.Nodes[:3])
	}
}

func TestASiteWaitsForDisksThatMayHaveItsLastChange(t *testing.T) {
	t.Parallel()
	m, locked, mount := lateDisks(t)
	mount()
	harness.Heal(t, m.Sites[0])
	harness.Exits(t, 1, m.Sites[0], nil, "forget", locked.id)
	listsOnly(t, m.Sites[0], locked)
}

func TestDisksThatTurnUpAfterAllKeepWhatTheSiteLacks(t *testing.T) {
	t.Parallel()
	m, _, mount := lateDisks(t)
	site, late := m.Sites[0], m.Sites[0].Nodes[:3]
	harness.Exits(t, 0, site, nil, "node", "recover", "--without", late[0].Name+","+late[1].Name+","+late[2].Name, "--kit", m.Kit)
	mount()
	keepsUntilAccepted(t, site, late...)
}
