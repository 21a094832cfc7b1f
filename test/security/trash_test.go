//go:build linux

package security_test

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestOnlyTheKitEmptiesTheTrash(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2, Trash: "7d"})
	admin, far := user{t, m.Profile, m.Sites[0]}, m.Sites[1]
	gone, _ := admin.backup("to be given up", "--host", "db", "--wait-for", "all")
	saved, path := admin.backup(secret, "--host", "web", "--wait-for", "all")
	if said := string(admin.exits(exitFailed, "trash", "empty", gone, "--kit", m.Kit).Stderr); !strings.Contains(said, "forget it first") || strings.Contains(said, "later") {
		t.Errorf("for a snapshot that has not expired it said: %s", said)
	}
	ids := &api.IDs{IDs: []record.ID{admin.resolve(gone).ID}}
	admin.exits(0, "forget", gone, saved)

	if _, err := client.Call(t.Context(), admin.connect(), api.EmptyTrash, ids); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("an administrator's profile got %v", err)
	}
	admin.exits(exitFailed, "trash", "empty", "--kit", m.Kit)
	admin.exits(exitFailed, "trash", "empty", "--all", "--host", "", "--kit", m.Kit)

	// The command pings nodes that are slow to answer, and a denial would be logged like an intruder's.
	k, err := kit.Open(m.Kit)
	harness.Check(t, err)
	deputy, err := k.Deputy(far.Name)
	harness.Check(t, err)
	asDeputy := rpc.NewClient(deputy, rpc.Options{Site: far.Name})
	defer asDeputy.Close()
	_, err = api.Ping.Call(t.Context(), asDeputy, far.Nodes[0].Address, nil)
	harness.Check(t, err)

	// One site's word frees nothing, and the other can still undelete.
	admin.exits(0, "trash", "empty", "--all", "--kit", m.Kit)
	admin.exits(exitFailed, "undelete", saved)
	admin.at(far).exits(0, "undelete", saved)
	harness.Eventually(t, "the undelete to spread", func() bool { return len(ask[[]any](admin, "snapshots")) == 1 })

	_, err = far.Place.Succeed(t.Context(), far.Command(nil, "trash", "empty", gone[:8], "--kit", m.Kit))
	harness.Check(t, err)
	for _, site := range m.Sites {
		harness.Eventually(t, "the space to come back", func() bool { return ask[api.Collection](admin.at(site), "gc").FreedBytes > 0 })
		admin.at(site).exits(exitFailed, "undelete", gone)
		admin.at(site).restores(saved, path, secret)
	}
	if log := string(admin.exits(0, "audit").Stdout); !strings.Contains(log, "expiry/empty") || !strings.Contains(log, "recovery-kit") {
		t.Errorf("the audit log has no entry for it: %s", log)
	}
}

// A copy of the call may wait at a paused node until long after the command has ended.
func TestALateCallEmptiesNothingThatWasForgottenSince(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 1, Trash: "7d"})
	site := m.Sites[0]
	admin := user{t, m.Profile, site}
	saved, path := admin.backup(secret, "--host", "web")
	admin.exits(0, "forget", saved)
	late, err := client.Call(t.Context(), admin.connect(), api.Identify, &api.IdentifyRequest{Prefixes: []string{saved}})
	harness.Check(t, err)
	admin.exits(0, "undelete", saved)
	admin.exits(0, "forget", saved)

	k, err := kit.Open(m.Kit)
	harness.Check(t, err)
	deputy, err := k.Deputy(site.Name)
	harness.Check(t, err)
	asDeputy := rpc.NewClient(deputy, rpc.Options{Site: site.Name})
	defer asDeputy.Close()
	resp, err := client.Call(t.Context(), client.New(site.Name, asDeputy, []string{site.Nodes[0].Address}), api.EmptyTrash, late)
	if err != nil || len(resp.Kept) != 1 {
		t.Errorf("the late call got %+v, %v", resp, err)
	}
	trash, err := client.Call(t.Context(), admin.connect(), api.Trash, &api.SnapshotsRequest{})
	if err != nil || len(trash.Snapshots) != 1 || len(trash.Snapshots[0].Lives) == 0 {
		t.Errorf("--all would go by %+v, %v", trash, err)
	}
	admin.exits(0, "undelete", saved)
	admin.restores(saved, path, secret)
}
