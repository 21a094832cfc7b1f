//go:build linux

package e2e

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"meshvault/internal/lab/mesh"
	"meshvault/test/harness"
)

// previous names a build of an earlier release. The tests of upgrades are skipped without one.
const previous = "MESHVAULT_PREVIOUS"

// startPrevious runs a mesh of the earlier release. Whatever starts after install is
// the program that it was given, or this build for "".
func startPrevious(t *testing.T, sites, nodes int, trash string) (w *world, install func(string)) {
	old := os.Getenv(previous)
	if old == "" {
		t.Skip("set " + previous + " to a build of the last release")
	}
	program := filepath.Join(t.TempDir(), "meshvault")
	harness.Check(t, os.Symlink(old, program))
	w = startWith(t, mesh.Config{Program: program, Sites: sites, Nodes: nodes, Trash: trash})
	return w, func(build string) {
		self, err := os.Executable()
		w.check(err)
		w.check(os.Remove(program))
		w.check(os.Symlink(cmp.Or(build, self), program))
	}
}

// night edits a large file all over, so that the other sites are sent deltas, and backs it up.
func (w *world) night(site *mesh.Site) string {
	w.t.Helper()
	path := filepath.Join(w.source, "database")
	data, err := os.ReadFile(path)
	if err != nil {
		data = make([]byte, 8<<20)
		_, _ = w.random.Read(data) // It never fails.
	}
	for at := 0; at < len(data); at += 64 << 10 {
		data[at+rand.New(w.random).IntN(64<<10)]++
	}
	w.check(os.WriteFile(path, data, 0o600))
	return w.backup(site)
}

// age forgets a snapshot, and demands that every site collects, checks and restores.
func (w *world) age(id string) {
	w.t.Helper()
	w.run(w.Sites[0], "forget", id)
	delete(w.saved, id)
	for _, site := range w.Sites {
		w.eventually("the expiry to arrive", func() bool { return len(w.listed(site)) == len(w.saved) })
		w.run(site, "gc")
		w.run(site, "check", "--read-data")
		w.verify(site)
	}
}

func TestAStoppedMeshIsUpgraded(t *testing.T) {
	for name, stop := range map[string]func(*mesh.Node){"stopped": (*mesh.Node).Stop, "killed": (*mesh.Node).Kill} {
		t.Run(name, func(t *testing.T) {
			w, install := startPrevious(t, 2, 4, "0s")
			first, second := w.night(w.Sites[0]), w.night(w.Sites[0])
			w.night(w.Sites[1])
			w.awaitAll(w.Sites...)
			w.age(first)
			for _, n := range w.Nodes() {
				stop(n)
			}
			install("")
			for _, n := range w.Nodes() {
				w.check(n.Start())
			}
			w.check(w.WaitHealthy(w.ctx))
			w.awaitAll(w.Sites...)
			for _, site := range w.Sites {
				w.night(site)
				w.awaitAll(w.Sites...)
			}
			w.age(second)
		})
	}
}

func TestAMeshIsUpgradedOneNodeAtATimeAmidBackups(t *testing.T) {
	w, install := startPrevious(t, 2, 3, "0s")
	first := w.night(w.Sites[0])
	w.awaitAll(w.Sites...)
	install("")
	for _, n := range w.Nodes() {
		n.Stop()
		w.heal(n.Site)
		for _, site := range []*mesh.Site{w.Sites[0], w.Sites[1], w.Sites[1]} {
			w.night(site)
			for _, other := range w.Sites {
				w.eventually(fmt.Sprintf("%s to catch up after %s", other.Name, n.Name), func() bool {
					w.check(w.Crashed())
					return len(w.listed(other)) == len(w.saved)
				})
			}
		}
		harness.Run(t, n.Site, nil, "gc") // It may fail while the site is mixed, but must do no harm.
	}
	install(os.Getenv(previous)) // Hosts are upgraded last.
	w.night(w.Sites[0])
	w.awaitAll(w.Sites...)
	w.age(first)
}
