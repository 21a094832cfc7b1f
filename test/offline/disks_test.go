//go:build linux

package offline

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// ruin kills a site, deletes its data folders, and returns each node's disks.
func (w world) ruin(site *mesh.Site) (disks [][]string) {
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		w.check(os.RemoveAll(n.DataDir))
		disks = append(disks, n.Disks)
	}
	return disks
}

// volumes returns the content of those on some disks, by path.
func (w world) volumes(disks []string) files {
	all := files{}
	for _, disk := range disks {
		for path, data := range w.read(disk) {
			if strings.HasSuffix(path, ".vol") {
				all[filepath.Join(disk, path)] = data
			}
		}
	}
	return all
}

func TestAnyFourOfSixNodesDisksRestoreWhatCollectionHasLeft(t *testing.T) {
	w := start(t, mesh.Config{Nodes: 6, Disks: 2})
	freed := w.backup(files{"stays": sample.Noise(1, 3<<20), "goes": sample.Noise(2, 6<<20)})
	kept := w.backup(files{"goes": sample.Noise(3, 3<<20)})
	w.online(0, "forget", freed.ID)
	harness.Eventually(t, "a collection", func() bool {
		return decode[struct {
			Freed int `json:"freed_bytes"`
		}](w, w.online(0, "gc")).Freed > 0 || string(w.online(0, "trash").LastLine()) == "[]"
	})
	disks := w.ruin(w.site)
	all := slices.Concat(disks...)
	before := w.read(disks[0][0])
	w.offline(0, all, "check")
	w.says(w.offline(1, all, "ls", freed.ID), "no snapshot")
	for i := range disks {
		for j := range i {
			w.holds(slices.Concat(slices.Concat(disks[:j], disks[j+1:i], disks[i+1:])...), kept)
		}
	}
	w.holds(append(slices.Concat(disks[2:]...), t.TempDir(), filepath.Join(t.TempDir(), "absent")), kept)
	if changed := w.read(disks[0][0]).differing(before); len(changed) > 0 {
		t.Errorf("reading changed %q", changed)
	}

	// One node is missing, and another is rotten throughout.
	for path, data := range w.volumes(disks[1]) {
		for at := 10_000; at < len(data); at += 50_000 {
			data[at] ^= 1
		}
		w.check(os.WriteFile(path, data, 0o600))
	}
	w.holds(slices.Concat(disks[1:]...), kept)
	if found := decode[report](w, w.offline(0, slices.Concat(disks[1:]...), "check")); found.BadShards == 0 {
		t.Errorf("check found %+v", found)
	}
	rescued := t.TempDir()
	w.offline(0, all, "export", "latest", "--to", rescued)
	w.holds([]string{rescued}, kept)
}

// The edits are stored as patches, unless the machine is busy.
func TestOneNodesDisksRestoreWhatAnotherSiteSent(t *testing.T) {
	w := start(t, mesh.Config{Sites: 2, Disks: 1})
	const size = 4 << 20
	database := sample.Noise(1, size)
	whole := w.backup(files{"database": database}, "--wait-for", "all")
	for at := 0; at < size; at += 32 << 10 {
		database[at]++
	}
	edited := w.backup(files{"database": database}, "--wait-for", "all")
	harness.Kill(w.site.Nodes...)
	w.site = w.mesh.Sites[1]
	own := w.backup(someFiles(6))
	harness.Heal(t, w.site)
	for _, disks := range w.ruin(w.site) {
		w.holds(disks, whole, edited, own)
		w.offline(0, disks, "check")
	}
}

func TestDisksShowWhatASiteHadBeforeItFormedAfresh(t *testing.T) {
	w := start(t, mesh.Config{Sites: 2, Disks: 1})
	other := w.mesh.Sites[1]
	shared := w.backup(someFiles(1), "--wait-for", "all")
	harness.Kill(other.Nodes...)
	onlyHere := w.backup(someFiles(2))
	harness.Kill(w.site.Nodes...)
	var disks, old []string
	for _, n := range w.site.Nodes {
		disks, old = append(disks, n.Disks[0]), append(old, w.copyOf(n.Disks[0]))
		w.check(n.Wipe(t.Context()))
		w.check(n.Start())
	}
	harness.Heal(t, other)
	harness.Heal(t, w.site)
	later := w.backup(someFiles(3))
	harness.Kill(w.site.Nodes...)
	w.holds(slices.Concat(disks, old), shared, onlyHere, later)
	w.says(w.offline(1, slices.Concat(disks, other.Nodes[0].Disks), "snapshots"), "two sites")
}

func TestAnArchiveHidesNothingOfTheDisksBesideIt(t *testing.T) {
	w := start(t, mesh.Config{Disks: 1})
	locked, forgotten, plain := w.backup(someFiles(1)), w.backup(someFiles(2)), w.backup(someFiles(3))
	var disks []string
	for _, n := range w.site.Nodes {
		disks = append(disks, n.Disks[0])
		w.online(0, "export", locked.ID, forgotten.ID, "--to", n.Disks[0])
	}
	w.online(0, "forget", forgotten.ID)
	w.online(0, "lock", locked.ID, "--for", "1d")
	harness.Kill(w.site.Nodes...)
	w.holds(disks, locked, forgotten, plain)
	w.says(w.offline(0, disks, "snapshots"), "locked_until")
}
