//go:build linux

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

// sqlite runs statements on a database file, and returns what they print.
func (w *world) sqlite(file, statements string) string {
	w.t.Helper()
	out, err := exec.CommandContext(w.ctx, "sqlite3", "-init", os.DevNull, "-batch", "-bail", file, statements).Output()
	w.check(err)
	return string(out)
}

func TestBackUpAtOneSiteAndRestoreAtEveryOther(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("it needs the sqlite3 program, which .ci/run installs")
	}
	w := start(t, 4, 3)
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	w.check(err)
	w.check(os.CopyFS(filepath.Join(w.source, "net"), os.DirFS(filepath.Join(strings.TrimSpace(string(goroot)), "src", "net"))))
	origin, database := w.Sites[0], filepath.Join(w.source, "shipments.db")
	w.sqlite(database, `CREATE TABLE shipment(id INTEGER PRIMARY KEY, state TEXT, waybill TEXT);
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n WHERE i < 50000)
		INSERT INTO shipment SELECT i, 'loaded', hex(randomblob(24)) FROM n;
		CREATE INDEX by_state ON shipment(state);`)
	w.backup(origin)

	w.check(os.Rename(filepath.Join(w.source, "net", "http"), filepath.Join(w.source, "moved")))
	file, err := os.OpenFile(filepath.Join(w.source, "moved", "server.go"), os.O_WRONLY, 0)
	w.check(err)
	_, err = file.WriteAt([]byte("an edit in place"), 70_000)
	w.check(err)
	w.check(file.Close())
	w.sqlite(database, "UPDATE shipment SET state = 'delivered' WHERE id % 100 = 0; DELETE FROM shipment WHERE id <= 1000;")
	second := w.backup(origin, "--wait-for", "all")

	w.destroy(origin.Nodes...)
	w.awaitAll(w.Sites[1:]...)
	target := t.TempDir()
	w.run(w.Sites[3], "restore", second+":"+w.source, "--target", target)
	const query = "PRAGMA integrity_check; SELECT count(*) FROM shipment WHERE state = 'delivered';"
	if got := w.sqlite(filepath.Join(target, "shipments.db"), query); got != "ok\n490\n" {
		t.Errorf("the restored database says %q", got)
	}
	if result, err := origin.Run(w.ctx, nil, "snapshots"); err != nil || result.Exit != 10 {
		t.Errorf("at the destroyed site: exit %d, %v", result.Exit, err)
	}
}

// The site forgets records that it signed. If it went on from there, it would
// sign others in their place, and the sites could never agree.
func TestAWholeSiteComesBackFromOldDisks(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a, "--wait-for", "all")
	rollBack := w.copyDisks(a.Nodes...)
	w.heal(a)
	w.backup(a, "--wait-for", "all")
	w.backup(b, "--wait-for", "all")

	kill(b.Nodes...)
	rollBack()
	w.heal(a)
	w.backup(a)
	w.heal(b)
	w.awaitAll(a, b)
}

func TestADestroyedSiteIsRebuiltFromTheKit(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"in place", "elsewhere"} {
		t.Run(where, func(t *testing.T) {
			w := start(t, 2, 3)
			a, b := w.Sites[0], w.Sites[1]
			w.backup(a, "--wait-for", "all")
			w.destroy(a.Nodes...)
			w.backup(b)

			w.check(os.RemoveAll(filepath.Join(w.Kit, "nodes"))) // Only the recovery kit is needed.
			args := []string{"kit", "rebuild-site", a.Name, "--kit", w.Kit}
			if where == "elsewhere" {
				for i, old := range a.Nodes {
					a.Nodes[i] = w.newNode(a, old.Name)
					args = append(args, a.Nodes[i].Address)
				}
			}
			w.run(b, args...)
			w.heal(a)
			w.backup(a, "--wait-for", "all")
			w.backup(b, "--wait-for", "all")
			w.awaitAll(a, b)
		})
	}
}

// addSite adds a site of three nodes, and waits until it is healthy.
func (w *world) addSite(name string) *mesh.Site {
	w.t.Helper()
	added := w.sponsor(name)
	w.heal(added)
	return added
}

// sponsor adds a site of three nodes, and doesn't start them.
func (w *world) sponsor(name string) *mesh.Site {
	w.t.Helper()
	added := new(*w.Sites[0])
	added.Name, added.Nodes = name, nil
	args := []string{"site", "add", added.Name, "--kit", w.Kit}
	for i := range 3 {
		added.Nodes = append(added.Nodes, w.newNode(added, fmt.Sprintf("%s-%d", name, i+1)))
		args = append(args, added.Nodes[i].Address)
	}
	w.run(w.Sites[0], args...)
	w.Sites = append(w.Sites, added)
	return added
}

// Hosts and other sites find a site whose founders have all been replaced.
func TestASiteOutlivesAllItsFirstNodes(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a)
	for i, old := range slices.Clone(a.Nodes) {
		w.destroy(old)
		a.Nodes[i] = w.newNode(a, old.Name)
		w.run(a, "node", "replace", old.Name, a.Nodes[i].Address, "--kit", w.Kit)
		w.heal(a)
	}
	w.backup(b, "--wait-for", "all")
	w.awaitAll(a, b)
}
