//go:build linux

package offline

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestCheckFailsIfDamageHidesTheEndOfTheCatalog(t *testing.T) {
	w := start(t, mesh.Config{Disks: 1})
	w.backup(files{"a": {1}})
	w.backup(files{"a": {2}})
	disks := slices.Concat(w.ruin(w.site)...)
	for _, disk := range disks {
		for path, data := range w.read(disk) {
			if strings.HasSuffix(path, ".state") {
				w.flip(filepath.Join(disk, path), bytes.LastIndex(data, []byte("MVSTATE"))+40)
			}
		}
	}
	w.says(w.offline(1, disks, "check"), "may be missing")
}

func TestDisksShowABackupThatTheSiteHadFoundDamaged(t *testing.T) {
	w := start(t, mesh.Config{Disks: 1})
	s := w.backup(someFiles(1))
	harness.Kill(w.site.Nodes...)
	// Nodes may hold their copies in different orders, and only the same bytes at all three are beyond repair.
	var doomed [][]byte
	for _, data := range w.volumes(w.site.Nodes[0].Disks) {
		for at := 600_000; at < 800_000 && len(data) > 800_000; at += 1000 {
			doomed = append(doomed, data[at:at+32])
		}
	}
	for _, n := range w.site.Nodes {
		for path, data := range w.volumes(n.Disks) {
			for _, piece := range doomed {
				if at := bytes.Index(data, piece); at >= 0 {
					clear(data[at : at+len(piece)])
				}
			}
			w.check(os.WriteFile(path, data, 0o600))
		}
		w.check(n.Start())
	}
	harness.Eventually(t, "the site to hide the snapshot", func() bool {
		return harness.Run(t, w.site, nil, "check", "--read-data").Exit == 1 && string(harness.Run(t, w.site, nil, "snapshots").LastLine()) == "[]"
	})
	w.online(0, "host", "add", "other", "--out", filepath.Join(t.TempDir(), "profile")) // It is confirmed once the disks have all before it.
	disks := slices.Concat(w.ruin(w.site)...)
	w.says(w.offline(1, disks, "check"), s.ID)
	w.says(w.offline(0, disks, "snapshots"), s.ID)
}

func TestAnOldDiskBringsNoFreedSnapshotBack(t *testing.T) {
	w := start(t, mesh.Config{Sites: 2, Disks: 1})
	good, bad := w.backup(files{"a": {1}}, "--wait-for", "all"), w.backup(files{"a": {2, 2}}, "--wait-for", "all")
	harness.Kill(w.site.Nodes...)
	var disks []string
	for _, n := range w.site.Nodes {
		disks = append(disks, n.Disks[0], w.copyOf(n.Disks[0]))
		w.check(n.Wipe(t.Context()))
	}
	harness.Heal(t, w.site)
	w.online(0, "forget", bad.ID)
	harness.Eventually(t, "the snapshot to be freed", func() bool { return string(w.online(0, "trash").LastLine()) == "[]" })
	w.online(0, "gc")
	harness.Kill(w.site.Nodes...)
	w.holds(disks, good)
}
