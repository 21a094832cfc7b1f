//go:build linux

package security_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func (u user) key() string { return string(u.load().Credentials.Identity().Key) }

func TestATokenTakesNoNameThatACutOffSiteHasUsed(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	a, b := m.Sites[0], m.Sites[1]
	harness.Kill(b.Nodes...)
	token := admin.grant("token", "add", "rollout")
	admin.backup(secret, "--host", "nas")
	gone := admin.grant("host", "add", "gone")
	gone.backup(secret)
	admin.exits(0, "credential", "revoke", "host", "gone")
	token.grant("enrol", "web").backup(secret)
	harness.Kill(a.Nodes...)
	harness.Heal(t, b)
	impostors := map[string]user{}
	for _, name := range []string{"nas", "gone", "web"} {
		impostors[name] = token.at(b).grant("enrol", name)
	}
	honest := token.at(b).grant("enrol", "new")
	admin.at(b).backup("imported", "--host", "new")
	harness.Kill(b.Nodes...)

	harness.Heal(t, a)
	for _, u := range impostors { // Their certificates are enough for a site that has not heard of them.
		u.at(a).exits(exitDenied, "snapshots")
		u.at(a).exits(exitDenied, "credential", "renew")
	}
	harness.Heal(t, b)
	harness.Eventually(t, "the sites have met", func() bool { return len(ask[[]any](admin, "snapshots", "--host", "new")) == 1 })
	for _, site := range m.Sites {
		for name, u := range impostors {
			harness.Eventually(t, name+" is refused", u.at(site).denied)
		}
		honest.at(site).exits(0, "snapshots")
	}
	admin.exits(0, "credential", "revoke", "--key", gone.key())
	harness.Eventually(t, "an administrator has given the name away", impostors["gone"].accepted)
}

func TestTheRegisterAndTheAuditLogFollowEveryRenewal(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	web := admin.grant("host", "add", "web")
	for i, site := range append(m.Sites[1:], m.Sites...) {
		web.at(site).exits(0, "credential", "renew")
		harness.Eventually(t, "the list names the signer, and the log the renewal", func() bool {
			listed := ask[[]api.Credential](admin, "credential", "list", "host", "web")
			return len(listed) == 1 && listed[0].Issuer == web.load().Credentials.Identity().Issuer && listed[0].Site == admin.site.Name &&
				len(ask[[]any](admin, "audit", "--hosts", "access/extend")) == i+1
		})
	}
}

func TestAForgedHostDoesNotOutliveTheStolenNodeByRenewing(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	stolen := m.Sites[0].Nodes[2]
	harness.Eventually(t, "the node has registered", func() bool { return len(ask[[]any](admin, "credential", "list", "node", stolen.Name)) == 1 })
	stolen.Kill()
	forged := forge(admin, loadNode(t, m, stolen), trust.Identity{Role: trust.Host, Name: "db", Expires: time.Now().Add(time.Hour)})
	forged.at(m.Sites[1]).exits(0, "credential", "renew")
	admin.exits(0, "credential", "revoke", "node", stolen.Name)
	for _, site := range m.Sites {
		harness.Eventually(t, "it is refused", forged.at(site).denied)
	}
}

func TestANodeThatHasNeverRunCanBeRevoked(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	admin.exits(0, "site", "add", "far", "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "--kit", m.Kit)
	admin.exits(0, "node", "add", "spare", "127.0.0.1:4", "--kit", m.Kit, "--site", admin.site.Name)
	admin.exits(0, "node", "replace", admin.site.Nodes[2].Name, "--kit", m.Kit, "--site", admin.site.Name)
	for _, name := range []string{"far-2", "spare", admin.site.Nodes[2].Name} {
		keys := loadNode(t, m, &mesh.Node{Name: name})
		signed := forge(admin, keys, trust.Identity{Role: trust.Restorer, Name: "thief", Expires: time.Now().Add(time.Hour)})
		signed.exits(0, "credential", "list")
		admin.exits(0, "credential", "revoke", "node", name)
		harness.Eventually(t, "what it signs is refused", signed.denied)
	}
}

func TestAHostWhoseEnrolmentWasLostWithItsSiteIsJudgedLikeAnyOther(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	a, b := m.Sites[0], m.Sites[1]
	harness.Kill(a.Nodes...)
	token := admin.at(b).grant("token", "add", "rollout")
	early, late := token.grant("enrol", "early").at(a), token.grant("enrol", "late").at(a)
	harness.Kill(b.Nodes...)
	harness.Heal(t, a)
	listed := func(name string, n int) {
		harness.Eventually(t, name+" is listed", func() bool { return len(ask[[]any](admin, "credential", "list", "host", name)) == n })
	}

	early.backup(secret)
	listed("early", 1)
	admin.grant("host", "add", "early")
	early.exits(0, "snapshots")

	spare := admin.grant("host", "add", "late")
	late.exits(exitDenied, "snapshots")
	listed("late", 2)
	admin.exits(0, "credential", "revoke", "--key", spare.key())
	harness.Eventually(t, "the host is accepted", late.accepted)
}
