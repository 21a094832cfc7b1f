//go:build linux

package security_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func (u user) identity() trust.Identity { return u.load().Credentials.Identity() }

// through returns the user with a profile that has one node of the site only.
func (u user) through(node *mesh.Node) user {
	u.t.Helper()
	profile := u.load()
	sites, err := profile.Choose(u.site.Name)
	harness.Check(u.t, err)
	profile.Sites = sites
	profile.Sites[0].Nodes = []string{node.Address}
	u.profile = u.newPath()
	harness.Check(u.t, profile.Save(u.profile))
	return u
}

// everywhere returns the user with a profile that has all the addresses of another's.
func (u user) everywhere(other user) user {
	u.t.Helper()
	profile := u.load()
	profile.Sites = other.load().Sites
	harness.Check(u.t, os.Remove(u.profile))
	harness.Check(u.t, profile.Save(u.profile))
	return u
}

func (u user) awaitRegistered(node *mesh.Node) {
	harness.Eventually(u.t, "the node has registered", func() bool { return len(ask[[]any](u, "credential", "list", "node", node.Name)) == 1 })
}

func TestAKeyServesOneCredential(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	public, err := admin.grant("host", "add", "laptop").load().Credentials.Key().Public()
	harness.Check(t, err)
	site := admin.grant("operator", "add", "ada", "--role", "admin").connect()
	request := &api.IssueRequest{Role: trust.Admin, Name: "spare", PublicKey: public, Lifetime: time.Hour}
	if _, err := client.Call(t.Context(), site, api.Issue, request); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("a host's key as an administrator's: %v", err)
	}
	request.Role, request.Name = trust.Host, "laptop"
	if _, err := client.Call(t.Context(), site, api.Issue, request); err != nil {
		t.Errorf("a retry: %v", err)
	}
}

func TestANodeIsRevokedByItsKeyWhereItIsUnknown(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	signed := admin.through(m.Sites[0].Nodes[0]).grant("operator", "add", "rita", "--role", "restorer").everywhere(admin)
	admin.awaitRegistered(m.Sites[0].Nodes[0])
	// Under another role the site finds no record of the key, like one that has never heard of the node.
	_, err := client.Call(t.Context(), admin.connect(), api.Revoke, &api.RevokeRequest{Role: trust.Viewer, Key: signed.identity().Issuer})
	harness.Check(t, err)
	harness.Eventually(t, "what it signed is refused", signed.denied)
	admin.awaitShutOut(m.Sites[0].Nodes[0], m.Sites...)
}

// awaitShutOut waits until the sites list a running node as revoked, and its own site does without it.
func (u user) awaitShutOut(node *mesh.Node, sites ...*mesh.Site) {
	u.t.Helper()
	for _, site := range sites {
		harness.Eventually(u.t, site.Name+" lists the node as revoked", func() bool {
			var listed []api.Credential
			return site.Ask(u.t.Context(), &listed, "credential", "list", "node", node.Name) == nil &&
				len(listed) == 1 && listed[0].State == api.CredentialRevoked
		})
	}
	harness.Eventually(u.t, "its site serves, and does not call it up", func() bool {
		var s api.SiteStatus
		return node.Site.Ask(u.t.Context(), &s, "status") == nil && s.Leader != "" && s.Leader != node.Name &&
			slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == node.Name && n.State != api.NodeUp })
	})
	if !node.Running() {
		u.t.Error("the node has stopped, so its state shows nothing")
	}
}

func TestANodeIsRevokedByItsKeyAtASiteThatIsCutOffFromIt(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	here, there := m.Sites[0], m.Sites[1]
	harness.Kill(here.Nodes...)
	addrs, err := there.Place.FreeAddresses(1)
	harness.Check(t, err)
	added := there.NewNode(len(there.Nodes)+1, addrs[0])
	admin.at(there).exits(0, "node", "add", added.Name, added.Address, "--kit", m.Kit)
	there.Nodes = append(there.Nodes, added)
	harness.Heal(t, there)
	admin.at(there).awaitRegistered(added)
	harness.Eventually(t, "the node has joined", func() bool { // The site is healthy before that too.
		var s api.SiteStatus
		return there.Ask(t.Context(), &s, "status") == nil && s.Healthy && len(s.Nodes) == len(there.Nodes)
	})
	signed := admin.at(there).through(added).grant("operator", "add", "rita", "--role", "restorer").everywhere(admin)

	// The sites have not run together since the node was added.
	for _, n := range there.Nodes {
		n.Pause()
	}
	harness.Heal(t, here)
	if known := ask[[]any](admin, "credential", "list", "node", added.Name); len(known) > 0 {
		t.Fatalf("the site has heard of the node: %v", known)
	}
	signed.at(here).exits(0, "snapshots")
	admin.exits(0, "credential", "revoke", "--key", string(signed.identity().Issuer))
	for _, n := range there.Nodes {
		n.Resume()
	}
	admin.awaitShutOut(added, m.Sites...)
	for _, site := range m.Sites {
		harness.Eventually(t, "what it signed is refused at "+site.Name, signed.at(site).denied)
	}
}

func TestRevokingANodeEndsWhatItsAdministratorsIssued(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	stolen, sound := m.Sites[0].Nodes[0], m.Sites[0].Nodes[1]
	admin.awaitRegistered(stolen)
	ada := admin.through(stolen).grant("operator", "add", "ada", "--role", "admin").everywhere(admin)
	forged := forge(admin, loadNode(t, m, stolen), trust.Identity{Role: trust.Admin, Name: "thief", Expires: time.Now().Add(time.Hour)})
	var issued []user
	for _, by := range []user{ada, forged} {
		issued = append(issued, by.through(sound).grant("operator", "add", "of-"+by.identity().Name, "--role", "restorer").everywhere(admin))
	}
	host := ada.through(sound).grant("host", "add", "web").everywhere(admin)
	bystander := admin.through(sound).grant("operator", "add", "vera", "--role", "viewer").everywhere(admin)

	admin.through(sound).exits(0, "credential", "revoke", "node", stolen.Name)
	harness.Eventually(t, "the operators are refused", func() bool { return issued[0].denied() && issued[1].denied() })
	if !host.accepted() || !bystander.accepted() {
		t.Error("more was revoked than was asked")
	}
	admin.through(sound).exits(0, "credential", "revoke", "node", stolen.Name, "--enrolled")
	harness.Eventually(t, "the host is refused", host.denied)
}

func TestARenewalDoesNotOutliveTheRevocationOfItsSigner(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	here, there := m.Sites[0], m.Sites[1]
	admin.awaitRegistered(here.Nodes[0])
	harness.Kill(there.Nodes...)
	host := admin.through(here.Nodes[0]).grant("host", "add", "db").everywhere(admin)
	here.Nodes[0].Kill()
	admin.exits(0, "credential", "revoke", "node", here.Nodes[0].Name)
	for _, node := range here.Nodes[1:] {
		node.Pause()
	}
	harness.Heal(t, there)
	host.at(there).exits(0, "credential", "renew")
	for _, node := range here.Nodes[1:] {
		node.Resume()
	}
	harness.Eventually(t, "it is refused at both", func() bool { return host.at(there).denied() && host.at(here).denied() })
}

func TestALongLineOfAdministratorsIsAccepted(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	first := admin.grant("operator", "add", "ada", "--role", "admin")
	last := first
	for range 101 {
		last = last.grant("operator", "add", "ada", "--role", "admin")
	}
	if !last.accepted() {
		t.Fatal("the last is refused")
	}
	admin.exits(0, "credential", "revoke", "--key", string(first.identity().Key))
	harness.Eventually(t, "it ends with the first", last.denied)
}

func TestANodeThatMissedARevocationLetsNoChangeThrough(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	for round := range 8 {
		ada := admin.grant("operator", "add", fmt.Sprint("ada", round), "--role", "admin")
		leader := harness.Leader(t, admin.site)
		behind := admin.site.Nodes[slices.IndexFunc(admin.site.Nodes, func(n *mesh.Node) bool { return n != leader })]
		site := ada.through(behind).connect()
		_, err := client.Call(t.Context(), site, api.Credentials, &api.CredentialsRequest{})
		harness.Check(t, err)

		behind.Pause()
		admin.through(leader).exits(0, "credential", "revoke", "admin", ada.identity().Name)
		time.AfterFunc(100*time.Millisecond, behind.Resume)
		_, err = client.Call(t.Context(), site, api.Revoke, &api.RevokeRequest{Role: trust.Host, Name: "nobody"})
		if rpc.CodeOf(err) != rpc.Denied {
			t.Fatalf("in round %d the call got as far as: %v", round, err)
		}
	}
}

func TestASitesAdministratorSetsNoQuota(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	ada := admin.grant("operator", "add", "ada", "--role", "admin")
	admin.exits(0, "quota", "set", "fleet", "--host", "*", "--nightly", "20GiB")
	ada.exits(exitDenied, "quota", "set", "fleet", "--host", "*", "--nightly", "1KiB")
	ada.exits(exitDenied, "quota", "remove", "fleet")
}

func TestASitesAdministratorChangesNoSettingOfTheMesh(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	ada := admin.grant("operator", "add", "ada", "--role", "admin")
	for _, args := range [][]string{
		{"test-restore", "--every", "0s"}, {"expect", "*", "--never"}, {"expect", "*", "--remove"}, {"policy", "zone", "Asia/Tokyo"},
	} {
		ada.exits(exitDenied, args...)
		admin.exits(0, args...)
	}
	ada.exits(0, "expect")
}
