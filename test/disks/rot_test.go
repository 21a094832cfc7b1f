//go:build linux

package disks

import (
	"bytes"
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// filesUnder returns the content of each file under some folders, by path.
func filesUnder(t *testing.T, folders ...string) map[string][]byte {
	t.Helper()
	files := map[string][]byte{}
	for _, folder := range folders {
		harness.Check(t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
			case entry.Name() == "headroom": // It only takes up space.
				return fs.SkipDir
			case entry.Type().IsRegular():
				files[path], err = os.ReadFile(path)
			}
			return err
		}))
	}
	return files
}

// rotLargest inverts a byte of the largest file that has a suffix, at that many hundredths of its data.
func rotLargest(t *testing.T, folder, suffix string, percent int) {
	t.Helper()
	var paths []string
	files := filesUnder(t, folder)
	for path := range files {
		if strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
	}
	path := slices.MaxFunc(paths, func(a, b string) int { return cmp.Compare(len(files[a]), len(files[b])) })
	files[path][len(bytes.TrimRight(files[path], "\x00"))*percent/100] ^= 0xff
	harness.Check(t, os.WriteFile(path, files[path], 0o600))
}

// compact merges a map's files into one. A node that has run for long has saved
// the map in several small ones, and would meet their rot as it opens them.
func compact(t *testing.T, folder string) {
	t.Helper()
	db, err := pebble.Open(folder, &pebble.Options{DisableWAL: true, ErrorIfNotExists: true})
	harness.Check(t, err)
	harness.Check(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	harness.Check(t, db.Close())
}

func hasLogged(text string, nodes ...*mesh.Node) bool {
	return slices.ContainsFunc(nodes, func(n *mesh.Node) bool {
		log, err := os.ReadFile(n.LogFile)
		return err == nil && bytes.Contains(log, []byte(text))
	})
}

func TestANodeRebuildsAMapOfItsShardsThatTurnsOutRotten(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1, Disks: 1}).Sites[0]
	var last saved
	for range 80 { // The map then has blocks that opening it does not read.
		last = backUp(t, site, "a", 1000)
	}
	harness.Heal(t, site)
	n := site.Nodes[1]
	n.Stop()
	shardMap := filepath.Join(n.DataDir, "shardmap")
	compact(t, shardMap)
	rotLargest(t, shardMap, ".sst", 40)
	harness.Heal(t, site)
	if !hasLogged("to rebuild the map", n) {
		t.Error("the node did not meet the rot after it had opened the map")
	}
	harness.Exits(t, 0, site, nil, "check", "--read-data")
	last.restoresAt(t, site)
}

// rotBesideMissingDisk takes the disk of one node away, and rots the middle of the volumes of the other two.
func rotBesideMissingDisk(t *testing.T, site *mesh.Site) {
	t.Helper()
	harness.Heal(t, site)
	harness.Check(t, os.Rename(site.Nodes[0].Disks[0], site.Nodes[0].Disks[0]+".away"))
	harness.Eventually(t, "the disk to be missed", func() bool {
		return bytes.Contains(harness.Run(t, site, nil, "status").Stdout, []byte("down to one spare"))
	})
	for _, n := range site.Nodes[1:] {
		n.Pause() // Neither may be repaired from the other.
	}
	for _, n := range site.Nodes[1:] {
		rotLargest(t, n.Disks[0], ".vol", 50)
	}
	for _, n := range site.Nodes[1:] {
		n.Resume()
	}
}

func TestRotBesideAMissingDiskIsMendedUnasked(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2, Disks: 1})
	site, other := m.Sites[0], m.Sites[1]
	only := backUp(t, site, "a", 100_000, "--wait-for", "all")
	rotBesideMissingDisk(t, site)
	harness.Eventually(t, "the page to be fetched", func() bool { return hasLogged("they were fetched from another site", site.Nodes...) })
	harness.Kill(other.Nodes...)
	only.restoresAt(t, site)
}

func TestRotBesideAMissingDiskLeavesTheRestOfItsPackReadable(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1, Disks: 1}).Sites[0]
	only := backUp(t, site, "a", 100_000)
	rotBesideMissingDisk(t, site)
	harness.Eventually(t, "the rot to be found", func() bool {
		return bytes.Contains(harness.Run(t, site, nil, "status").Stdout, []byte("lack more shards"))
	})
	harness.Exits(t, 0, site, nil, "ls", only.id, filepath.Dir(only.path))
}
