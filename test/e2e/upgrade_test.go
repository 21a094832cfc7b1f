//go:build linux

package e2e

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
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

// upgrade stops all the nodes, and then starts them as the program that is installed.
func (w *world) upgrade(nodes ...*mesh.Node) {
	w.t.Helper()
	for _, n := range nodes {
		n.Stop()
	}
	for _, n := range nodes {
		w.check(n.Start())
	}
}

func TestAnEarlierReleaseRefusesAFolderAfterAnUpgrade(t *testing.T) {
	w, install := startPrevious(t, 1, 3, "0s")
	site := w.Sites[0]
	w.night(site)
	install("")
	w.upgrade(site.Nodes...)
	w.heal(site)
	w.eventually("the latest format", func() bool {
		var s api.SiteStatus
		return site.Ask(w.ctx, &s, "status") == nil && s.Formats.BetweenSites == version.Latest
	})
	w.night(site)
	n := site.Nodes[0]
	n.Stop()
	said, err := exec.CommandContext(w.ctx, os.Getenv(previous), "serve", "--config", filepath.Join(w.Kit, "nodes", n.Name, "node.toml"), "--data", n.DataDir).CombinedOutput()
	if err == nil || !regexp.MustCompile("it has format|install the later release").Match(said) {
		t.Errorf("the earlier release ended with %v, and said %q", err, said)
	}
	w.heal(site)
	w.verify(site)
}

func TestASeedDiskFromBeforeAnUpgradeIsImported(t *testing.T) {
	w, install := startPrevious(t, 2, 3, "0s")
	from, to, disk := w.Sites[0], w.Sites[1], t.TempDir()
	w.night(from)
	w.awaitAll(w.Sites...)
	kill(to.Nodes...)
	w.change(4 << 20)
	w.backup(from)
	exported := w.export(disk)
	kill(from.Nodes...)

	install("")
	w.restart(to)
	var imported seedReply
	w.check(json.Unmarshal(w.run(to, "seed", "import", disk), &imported))
	if exported.Bytes < 4<<20 || imported.Bytes < 4<<20 {
		t.Errorf("exported %+v and imported %+v, of a night of 4 MiB", exported, imported)
	}
	w.heal(from)
	w.heal(to)
	w.awaitAll(w.Sites...)
	w.verify(to)
}

func TestWhatAnAdministratorIssuedBeforeAnUpgradeIsRevokedWithThem(t *testing.T) {
	w, install := startPrevious(t, 1, 3, "0s")
	site, dir := w.Sites[0], t.TempDir()
	ada, remo := filepath.Join(dir, "ada"), filepath.Join(dir, "remo")
	w.run(site, "operator", "add", "ada", "--role", "admin", "--out", ada)
	w.run(site, "operator", "add", "remo", "--role", "restorer", "--out", remo, "--profile", ada)
	install("")
	w.upgrade(site.Nodes...)
	w.heal(site)
	if listed := string(w.run(site, "credential", "list", "restorer", "--profile", remo)); !strings.Contains(listed, "admin ada") {
		t.Errorf("the list names no issuer: %s", listed)
	}
	w.run(site, "credential", "revoke", "admin", "ada")
	w.eventually("the restorer to be refused", func() bool { return harness.Run(t, site, nil, "status", "--profile", remo).Exit == 12 })
}
