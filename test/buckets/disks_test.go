//go:build linux

package buckets

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/snapshots/ondisks"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func (w world) hasUnsealedWrites(t *testing.T, disks []string) bool {
	t.Helper()
	keys, err := kit.Open(w.Kit)
	harness.Check(t, err)
	secrets, err := keys.Deputy("reader")
	harness.Check(t, err)
	found, err := ondisks.Read(t.Context(), vfs.Default, disks, secrets.Secret("pack"))
	harness.Check(t, err)
	return len(found.Journals(secrets.Sealer())) > 0
}

func TestASitesDisksGiveBackTheWritesThatItHadNotSealed(t *testing.T) {
	t.Parallel()
	w, host := start(t, mesh.Config{Sites: 2, Disks: 1}), newHost()
	site, other := w.Sites[0], w.Sites[1]
	var disks, from []string
	for _, n := range site.Nodes {
		disks, from = append(disks, n.Disks[0]), append(from, "--from", n.Disks[0])
	}
	clients := w.atEachSite(t, host)
	c, want := clients[0], map[string]string{"copied": "copied"}
	c.create("repo")
	c.put("repo", "copied", []byte("copied"))
	clients[1].await("repo", "copied", []byte("copied"))
	harness.Kill(other.Nodes...)
	for turn := 0; ; turn++ { // A seal may come just before the kill.
		harness.Eventually(t, "a write", func() bool { return c.tryPut("repo", "deleted", nil) == nil })
		last := fmt.Sprint("last-", turn)
		want[last] = string(noise(last, 300_000))
		c.put("repo", last, []byte(want[last]))
		c.remove("repo", "deleted")
		harness.Kill(site.Nodes...)
		if w.hasUnsealedWrites(t, disks) {
			break
		}
		for _, n := range site.Nodes {
			harness.Check(t, n.Start())
		}
	}
	restores := func(from ...string) (id string) {
		t.Helper()
		from = append([]string{"--kit", w.Kit}, from...)
		seals := ask[[]struct{ ID string }](t, site, append([]string{"snapshots", "--host", host, "--tag", "unsealed", "--dataset", "repo+seals"}, from...)...)
		if len(seals) != 1 {
			t.Fatalf("the seals with the tag are %v", seals)
		}
		id, target := seals[0].ID, t.TempDir()
		harness.Exits(t, 0, site, nil, append([]string{"restore", id, "--target", target}, from...)...)
		if got := filesIn(t, target); !maps.Equal(got, want) {
			t.Errorf("the seal has %q", slices.Sorted(maps.Keys(got)))
		}
		harness.Exits(t, 0, site, nil, append([]string{"check"}, from...)...)
		return id
	}
	restores(from...)

	// The site is rebuilt before its disks turn up.
	old := map[string]string{}
	for _, disk := range disks {
		folder := filepath.Dir(shard.StateDirs(vfs.Default, []string{disk}, "")[0])
		old[folder] = disk + ".away"
		harness.Check(t, os.Rename(folder, old[folder]))
	}
	for _, n := range site.Nodes {
		harness.Check(t, os.RemoveAll(n.DataDir))
	}
	harness.Heal(t, other)
	harness.Heal(t, site)
	harness.Eventually(t, "a write", func() bool { return c.tryPut("repo", "later", nil) == nil })
	harness.Exits(t, 0, site, nil, "bucket", "points", "repo", "--host", host, "--make") // This seals it.
	harness.Kill(site.Nodes...)
	for folder, away := range old {
		harness.Check(t, os.Rename(away, folder))
	}
	for _, n := range site.Nodes {
		harness.Check(t, n.Start())
	}
	harness.Eventually(t, "the site to name the bucket", func() bool {
		status := string(harness.Run(t, site, nil, "status").Stdout)
		return strings.Contains(status, "the last writes to bucket repo of host "+host) && strings.Contains(status, "the tag unsealed")
	})
	harness.Kill(site.Nodes...)
	archive := t.TempDir()
	harness.Exits(t, 0, site, nil, append([]string{"export", restores(from...), "--to", archive, "--kit", w.Kit}, from...)...)
	restores("--from", archive)
}
