//go:build linux

package security_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestANodeThatMissedARevocationLetsNoReadThrough(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	id, _ := admin.backup(secret, "--host", "db")
	snapshot := admin.resolve(id).ID
	reads := []func(*client.Site) error{
		func(site *client.Site) error {
			_, err := site.Source(snapshot).Get(t.Context(), []chunk.Name{chunk.Sum([]byte(secret))})
			return err
		},
		func(site *client.Site) error {
			_, err := client.Call(t.Context(), site, api.Snapshots, &api.SnapshotsRequest{})
			return err
		},
	}
	for round := range 8 {
		reader, read := admin.grant("host", "add", "db"), reads[round%2]
		if round >= 4 {
			reader = admin.grant("operator", "add", fmt.Sprint("remo", round), "--role", "restorer")
		}
		leader := harness.Leader(t, admin.site)
		behind := admin.site.Nodes[slices.IndexFunc(admin.site.Nodes, func(n *mesh.Node) bool { return n != leader })]
		site := reader.through(behind).connect()
		harness.Check(t, read(site))

		behind.Pause()
		admin.through(leader).exits(0, "credential", "revoke", "--key", reader.key())
		time.AfterFunc(100*time.Millisecond, behind.Resume)
		if err := read(site); rpc.CodeOf(err) != rpc.Denied {
			t.Fatalf("in round %d the read gave %v", round, err)
		}
	}
}

func TestARevocationOutlastsOlderDataDisks(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	home, away := m.Sites[0], m.Sites[1]
	id, path := admin.backup(secret, "--host", "db", "--wait-for", "all")
	gone, stays := admin.grant("operator", "add", "gone", "--role", "restorer"), admin.grant("operator", "add", "stays", "--role", "restorer")
	harness.Kill(m.Nodes()...)
	copies := t.TempDir()
	for _, n := range home.Nodes {
		harness.Check(t, os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)))
	}
	harness.Heal(t, home)
	admin.exits(0, "credential", "revoke", "restorer", "gone")
	for _, n := range home.Nodes {
		gone.through(n).exits(exitDenied, "snapshots")
	}

	harness.Kill(home.Nodes...)
	for _, n := range home.Nodes {
		harness.Check(t, os.RemoveAll(n.DataDir))
		harness.Check(t, os.Rename(filepath.Join(copies, n.Name), n.DataDir))
	}
	harness.Heal(t, home)
	gone.exits(exitDenied, "restore", id, "--target", gone.newPath())
	stays.restores(id, path, secret)
	harness.Heal(t, away)
	harness.Eventually(t, "a site that never heard of it does so now", gone.at(away).denied)
}
