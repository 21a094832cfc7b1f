//go:build linux

package disks

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// harms return what becomes of a file, given its earlier content. Nil is no file.
var harms = map[string]func(now, earlier []byte) []byte{
	"a flipped bit": func(now, _ []byte) []byte {
		if len(now) > 0 {
			now[len(bytes.TrimRight(now, "\x00"))/2] ^= 1
		}
		return now
	},
	"a cut end":      func(now, _ []byte) []byte { return now[:len(bytes.TrimRight(now, "\x00"))*2/3] },
	"a missing file": func(_, _ []byte) []byte { return nil },
	"an older file":  func(_, earlier []byte) []byte { return earlier },
}

var serial = regexp.MustCompile(`[0-9a-f]{6,}|[0-9]+`)

// kindOf returns what the paths of all files of one kind have in common.
func kindOf(n *mesh.Node, path string) string {
	if rest, ok := strings.CutPrefix(path, n.DataDir+"/"); !ok {
		path = "disk/" + filepath.Base(path)
	} else if folder, _, nested := strings.Cut(rest, "/"); nested {
		path = folder + "/" + filepath.Base(rest)
	} else {
		path = rest
	}
	return serial.ReplaceAllString(path, "N")
}

// makeLead stops and starts the leaders of a site until n leads it.
func makeLead(t *testing.T, n *mesh.Node) {
	t.Helper()
	harness.Eventually(t, n.Name+" to lead", func() bool {
		leader := harness.Leader(t, n.Site)
		if leader != n {
			leader.Stop()
			harness.Heal(t, n.Site)
		}
		return leader == n
	})
}

// giveFlashTier moves a node's disk to another device than its data folder, if the machine has the memory for that.
func giveFlashTier(t *testing.T, n *mesh.Node) bool {
	t.Helper()
	const memory, enough = "/dev/shm", 2 << 30
	if usage, err := vfs.Default.GetDiskUsage(memory); err != nil || usage.AvailBytes < enough {
		return false
	}
	disk, err := os.MkdirTemp(memory, "meshvault-test-") //nolint:usetesting // That folder is on the data folder's device.
	harness.Check(t, err)
	t.Cleanup(func() {
		n.Kill()
		harness.Check(t, os.RemoveAll(disk))
	})
	loseFlash(t, n)
	n.Disks = []string{disk}
	harness.Heal(t, n.Site)
	return true
}

// harmNextKind harms all files of one kind that is not done, and that the harm changes. It returns that kind, or "".
func harmNextKind(t *testing.T, n *mesh.Node, done map[string]bool, now map[string][]byte, harm func(path string) []byte) (kind string) {
	t.Helper()
	for _, path := range slices.Sorted(maps.Keys(now)) {
		own, left := kindOf(n, path), harm(path)
		if done[own] || kind != "" && own != kind || left != nil && bytes.Equal(left, now[path]) {
			continue
		}
		if kind = own; left == nil {
			harness.Check(t, os.Remove(path))
		} else {
			harness.Check(t, os.WriteFile(path, left, 0o600))
		}
	}
	return kind
}

// The kinds are whatever the node has written, so a new one is covered unasked.
func TestNoDamageToOneKindOfANodesFilesLosesAnything(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := harness.Start(t, mesh.Config{Sites: 1, Disks: 1, Trash: "0s"}).Sites[0]
			n, needed := site.Nodes[0], []string{"consensus/N.sst", "index/N.sst", "shardmap/N.sst", "disk/N.state", "disk/N.vol"}
			if giveFlashTier(t, n) {
				needed = append(needed, "flash/N.vol")
			}
			var kept []saved
			var earlier map[string][]byte
			done := map[string]bool{}
			for !done[""] {
				kept = append(kept, backUp(t, site, fmt.Sprint("host", len(kept)), 300_000))
				harness.Exits(t, 0, site, nil, "forget", backUp(t, site, "garbage", 300_000).id)
				n.Stop()
				harness.Kill(site.Nodes[1:]...)
				now := filesUnder(t, n.Folders()...)
				kind := harmNextKind(t, n, done, now, func(path string) []byte { return harm(slices.Clone(now[path]), earlier[path]) })
				t.Logf("damaged %q", kind)
				earlier, done[kind] = now, true
				startOrReplace(t, n)
				makeLead(t, n)
				harness.Exits(t, 0, site, nil, "gc")
				harness.Exits(t, 0, site, nil, "check", "--read-data")
				harness.Heal(t, site)
				kept[len(kept)-1].restoresAt(t, site)
			}
			listsOnly(t, site, kept...)
			if left := slices.DeleteFunc(needed, func(kind string) bool { return done[kind] }); len(left) > 0 {
				t.Errorf("the node never had %q", left)
			}
		})
	}
}

// startOrReplace starts the nodes of a site. If n can't tell whose its data folder is, it gets an empty one, as the runbook says.
func startOrReplace(t *testing.T, n *mesh.Node) {
	t.Helper()
	for _, each := range n.Site.Nodes {
		harness.Check(t, each.Start())
	}
	harness.Eventually(t, "the site to be healthy", func() bool {
		if !n.Running() {
			lines := strings.Split(strings.TrimSpace(n.Crashed().Error()), "\n")
			if last := lines[len(lines)-1]; !strings.Contains(last, "owner.json") && !strings.Contains(last, "it belongs to node") {
				t.Fatal(n.Crashed())
			}
			loseFlash(t, n)
			harness.Check(t, n.Start())
		}
		return bytes.Contains(harness.Run(t, n.Site, nil, "status").Stdout, []byte(`"problems":[]`))
	})
}
