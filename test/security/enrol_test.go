//go:build linux

package security_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestTokens(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	brief := admin.grant("token", "add", "brief", "--valid", "1s")
	token := admin.grant("token", "add", "rollout", "--hosts", "web-*")
	first, second := token.grant("enrol", "web-1"), token.grant("enrol", "web-2")
	id, path := first.backup(secret)
	key := first.load().Credentials.Identity().Key
	token.exits(0, "enrol", "web-1", "--out", first.profile)
	if first.load().Credentials.Identity().Key != key || !second.accepted() {
		t.Error("enrolling again changed something")
	}

	admin.backup(secret, "--host", "web-unenrolled")
	added := admin.grant("host", "add", "web-added")
	for _, name := range []string{"web-1", "web-unenrolled", "web-added", "db-1"} {
		token.exits(exitDenied, "enrol", name, "--out", token.newPath())
	}
	token.exits(exitDenied, "snapshots")
	token.exits(exitDenied, "backup", path, "--host", "web-3")
	token.exits(exitDenied, "operator", "add", "web-admin", "--role", "admin", "--out", token.newPath())
	token.exits(exitDenied, "token", "add", "web-token", "--out", token.newPath())
	time.Sleep(time.Until(brief.load().Credentials.Identity().Expires.Add(time.Millisecond)))
	brief.exits(exitDenied, "enrol", "late", "--out", brief.newPath())

	// An attempt whose reply was lost left its key behind, and can be repeated.
	out := token.newPath()
	pending, err := config.LoadOrMakeKey(out + ".key")
	harness.Check(t, err)
	public, err := pending.Public()
	harness.Check(t, err)
	_, err = client.Call(t.Context(), token.connect(), api.Issue, &api.IssueRequest{Role: trust.Host, Name: "web-3", PublicKey: public})
	harness.Check(t, err)
	token.exits(0, "enrol", "web-3", "--out", out)

	admin.exits(0, "credential", "revoke", "token", "rollout", "--enrolled")
	harness.Eventually(t, "its hosts are refused", func() bool { return first.denied() && second.denied() })
	token.exits(exitDenied, "enrol", "web-4", "--out", token.newPath())
	admin.grant("token", "add", "next").exits(exitDenied, "enrol", "web-1", "--out", token.newPath())
	if !added.accepted() {
		t.Error("a host that the token didn't enrol is refused")
	}
	admin.grant("host", "add", "web-1").restores(id, path, secret)
	admin.exits(exitFailed, "host", "add", "web-5", "--out", admin.profile)
}

func TestEnrolmentAndRevocationAcrossAPartition(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	a, b := m.Sites[0], m.Sites[1]

	// The sites never run together, so b hears nothing of what a does.
	harness.Kill(b.Nodes...)
	token, lost := admin.grant("token", "add", "rollout"), admin.grant("host", "add", "lost")
	genuine, roaming := token.grant("enrol", "web"), token.grant("enrol", "roaming")
	admin.exits(0, "credential", "revoke", "host", "lost")
	harness.Kill(a.Nodes...)
	harness.Heal(t, b)
	roaming.at(b).backup("made after failing over")
	impostor := token.at(b).grant("enrol", "web")
	lost.at(b).exits(0, "credential", "renew") // in the hope of outliving the revocation
	open := lost.at(b).connect()
	listing := func() error {
		_, err := client.Call(t.Context(), open, api.Snapshots, &api.SnapshotsRequest{})
		return err
	}
	harness.Check(t, listing())

	harness.Heal(t, a)
	harness.Eventually(t, "an open connection is refused", func() bool { return rpc.CodeOf(listing()) == rpc.Denied })
	for _, site := range m.Sites {
		harness.Eventually(t, "neither claimant is believed", func() bool { return genuine.at(site).denied() && impostor.at(site).denied() })
	}
	admin.exits(0, "credential", "revoke", "--key", string(impostor.load().Credentials.Identity().Key))
	for _, site := range m.Sites {
		harness.Eventually(t, "the remaining one is", func() bool {
			return genuine.at(site).accepted() && impostor.at(site).denied() && lost.at(site).denied()
		})
	}
}

func loadNode(t *testing.T, m *mesh.Mesh, node *mesh.Node) *trust.Credentials {
	t.Helper()
	loaded, err := config.LoadNode(filepath.Join(m.Kit, "nodes", node.Name, "node.toml"))
	harness.Check(t, err)
	return loaded.Credentials
}

// forge signs a profile with a node's credentials, behind the register's back.
func forge(admin user, node *trust.Credentials, id trust.Identity) user {
	t := admin.t
	t.Helper()
	key, err := trust.NewKey()
	harness.Check(t, err)
	public, err := key.Public()
	harness.Check(t, err)
	chain, err := node.Issue(id, public)
	harness.Check(t, err)
	profile := admin.load()
	profile.Credentials, err = node.Adopt(key, chain)
	harness.Check(t, err)
	forged := user{t, admin.newPath(), admin.site}
	harness.Check(t, profile.Save(forged.profile))
	return forged
}

func TestHostCredentialsRenewThemselves(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	node := loadNode(t, m, admin.site.Nodes[0])
	ageing := forge(admin, node, trust.Identity{Role: trust.Host, Name: "web", Expires: time.Now().Add(time.Hour)})
	harness.Check(t, os.Chmod(ageing.profile, 0o640))
	ageing.backup("any night")
	info, err := os.Stat(ageing.profile)
	harness.Check(t, err)
	if left := time.Until(ageing.load().Credentials.Identity().Expires); left < 360*24*time.Hour || info.Mode() != 0o640 || !ageing.accepted() {
		t.Errorf("after a backup it has %s left, and mode %s", left, info.Mode())
	}

	expired := forge(admin, node, trust.Identity{Role: trust.Host, Name: "old", Expires: time.Now().Add(-time.Hour)})
	expired.exits(exitDenied, "credential", "renew")

	other, err := expired.load().Credentials.Key().Public()
	harness.Check(t, err)
	if _, err := client.Call(t.Context(), ageing.connect(), api.Extend, &api.ExtendRequest{PublicKey: other}); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("renewing for another key gave %v", err)
	}
}

func TestStolenNodeCanBeShutOut(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	stolen := m.Sites[0].Nodes[2]
	harness.Eventually(t, "the node has registered", func() bool { return len(ask[[]any](admin, "credential", "list", "node", stolen.Name)) == 1 })
	stolen.Kill()
	keys := loadNode(t, m, stolen)
	minted := forge(admin, keys, trust.Identity{Role: trust.Restorer, Name: "thief", Expires: time.Now().Add(time.Hour)})
	if !minted.accepted() {
		t.Fatal("a node's signature counts for nothing even before it is revoked")
	}

	admin.exits(0, "credential", "revoke", "node", stolen.Name)
	asNode := rpc.NewClient(keys, rpc.Options{})
	defer asNode.Close()
	for _, site := range m.Sites {
		harness.Eventually(t, "the node and all that it signed are refused", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := rpc.Ping.Call(ctx, asNode, site.Nodes[0].Address, nil)
			return rpc.CodeOf(err) == rpc.Denied && minted.at(site).denied()
		})
	}
	admin.grant("host", "add", "web").backup("life goes on", "--wait-for", "all")
}

func TestAHostThatIsLockedOutWithItsSignerIsStillExpected(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	signers := m.Sites[1]
	web := admin.at(signers).grant("host", "add", "web").at(admin.site)
	harness.Eventually(t, "the other site knows the host", func() bool { return len(ask[[]any](admin, "credential", "list", "host", "web")) == 1 })
	expected := func() bool { return ask[api.ReportResponse](admin, "report").Counts[api.NeverSeen] == 1 }
	for _, n := range signers.Nodes {
		harness.Eventually(t, "the node has registered", func() bool { return len(ask[[]any](admin, "credential", "list", "node", n.Name)) == 1 })
	}
	for _, n := range signers.Nodes {
		admin.exits(0, "credential", "revoke", "node", n.Name)
	}
	harness.Eventually(t, "the host is refused", web.denied)
	harness.Eventually(t, "the report still waits for its backup", expected)
}

func TestAProfileOfAnotherMeshIsNeitherKeptNorReplaced(t *testing.T) {
	t.Parallel()
	_, trial := start(t, 1)
	_, admin := start(t, 1)
	old := trial.grant("host", "add", "web-1")
	admin.grant("token", "add", "rollout").exits(1, "enrol", "web-1", "--out", old.profile)
	admin.exits(1, "host", "add", "web-1", "--out", old.profile)
	if !old.accepted() {
		t.Error("the other mesh's profile is gone")
	}
}
