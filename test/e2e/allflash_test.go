//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// deleteStateCopies leaves only shards on the nodes' disks, as releases up to 0.3 did.
func (w *world) deleteStateCopies(nodes ...*mesh.Node) {
	for _, dir := range shard.StateDirs(vfs.Default, shardFolders(nodes...), "") {
		w.check(os.RemoveAll(dir))
	}
}

func TestShardsThatNoCatalogExplainsAreKeptAndReported(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 2, Nodes: 3, Disks: 1})
	a, b := w.Sites[0], w.Sites[1]
	w.change(20 << 20)
	w.backup(a, "--wait-for", "all")
	var volumes []string
	w.eventually("the shards to reach the disks", func() bool {
		volumes, _ = filepath.Glob(filepath.Join(a.Nodes[0].Disks[0], "*", "*", "*.vol"))
		return len(volumes) > 0
	})

	// While another site knows what was in them, they are no problem.
	w.destroy(a.Nodes...)
	w.deleteStateCopies(a.Nodes...)
	w.heal(a)
	w.verify(a)

	w.destroy(slices.Concat(a.Nodes, b.Nodes)...)
	w.deleteStateCopies(a.Nodes...)
	var folders []string
	for _, n := range a.Nodes {
		found, _ := filepath.Glob(filepath.Join(n.Disks[0], "*", strings.Repeat("[0-9a-f]", 16)))
		folders = append(folders, found...)
	}
	for _, n := range b.Nodes { // This site keeps no shards, so it has to ask the other.
		found, _ := filepath.Glob(filepath.Join(n.Disks[0], "*"))
		for _, folder := range found {
			w.check(os.RemoveAll(folder))
		}
	}
	w.launch(a, b)
	w.awaitProblem(a, "no site has the catalog")
	w.heal(b)
	for _, choice := range [][]string{{"--site", a.Name}, {"--site", b.Name}, nil} {
		said := w.anywhere(a, append([]string{"site", "lost"}, choice...)...)
		if !strings.HasPrefix(string(said.Stdout), "It is not known") || !strings.Contains(string(said.Stderr), "no site has the catalog") {
			t.Errorf("site lost %v said %q and %q", choice, said.Stdout, said.Stderr)
		}
	}
	w.run(a, "gc")
	for _, volume := range volumes {
		if _, err := os.Stat(volume); err != nil {
			t.Error(err)
		}
	}

	for _, folder := range folders {
		w.check(os.RemoveAll(folder))
	}
	w.heal(a)
}
