//go:build linux

package security_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// meshAdmin makes an administrator from the recovery kit.
func meshAdmin(m *mesh.Mesh, admin user, name string) user {
	return admin.grant("kit", "admin", name, "--kit", m.Kit)
}

func TestARevokedNodeThatRunsIsLeftOut(t *testing.T) {
	for _, leads := range []bool{false, true} {
		t.Run(map[bool]string{false: "follower", true: "leader"}[leads], func(t *testing.T) {
			t.Parallel()
			m, admin := start(t, 2)
			id, path := admin.backup(secret, "--host", "db", "--wait-for", "all")
			home := m.Sites[0]
			leader := harness.Leader(t, home)
			stolen := home.Nodes[slices.IndexFunc(home.Nodes, func(n *mesh.Node) bool { return (n == leader) == leads })]
			harness.Eventually(t, "the node has registered", func() bool { return len(ask[[]any](admin, "credential", "list", "node", stolen.Name)) == 1 })
			admin.exits(0, "credential", "revoke", "node", stolen.Name)

			harness.Eventually(t, "status shows it", func() bool { return !ask[api.SiteStatus](admin, "status").Healthy })
			for range 2 * len(home.Nodes) { // Each command starts at another node.
				admin.restores(id, path, secret)
				admin.backup("life goes on", "--host", "db", "--wait-for", "all")
			}
		})
	}
}

func TestRevokingAnAdministratorEndsWhatTheyIssued(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	rogue := meshAdmin(m, admin, "rogue")
	if listed := ask[[]api.Credential](admin, "credential", "list", "admin"); len(listed) != 2 {
		t.Errorf("the mesh's administrators are %+v", listed)
	}
	deputy := rogue.grant("operator", "add", "deputy", "--role", "admin")
	reader := deputy.grant("operator", "add", "reader", "--role", "restorer")
	host := deputy.grant("token", "add", "rollout").grant("enrol", "web")
	bystander := admin.grant("operator", "add", "vera", "--role", "viewer")
	if by := ask[[]api.Credential](admin, "credential", "list", "restorer")[0].IssuedBy; by == nil || by.Key != deputy.load().Credentials.Identity().Key {
		t.Errorf("the restorer was issued by %+v", by)
	}
	deputy.exits(exitDenied, "credential", "revoke", "admin", "rogue")

	if said := admin.exits(0, "credential", "revoke", "admin", "rogue").Stderr; !strings.Contains(string(said), "--enrolled") {
		t.Errorf("nothing was said of the host: %s", said)
	}
	harness.Eventually(t, "the operators are refused", func() bool { return rogue.denied() && deputy.denied() && reader.denied() })
	host.backup("still backing up")
	admin.exits(0, "credential", "revoke", "admin", "rogue", "--enrolled")
	harness.Eventually(t, "the host is refused", host.denied)
	if listed := ask[[]api.Host](admin, "host", "list"); len(listed) != 1 || !listed[0].Revoked {
		t.Errorf("the host that was revoked with its issuer is listed as %+v", listed)
	}
	// The host is expected to back up until an operator says otherwise, even if it is revoked by name.
	admin.exits(0, "expect", "web", "--within", "1s")
	late := func() bool { return ask[api.ReportResponse](admin, "report").Counts[api.Late] == 1 }
	harness.Eventually(t, "the host is late", late)
	admin.exits(0, "credential", "revoke", "host", "web")
	if row := ask[api.ReportResponse](admin, "report", "--all").Datasets[0]; !row.Revoked || !late() {
		t.Errorf("the revoked host is reported as %+v", row)
	}
	admin.exits(0, "expect", "web", "--never")
	harness.Eventually(t, "the host is no longer expected", func() bool { return !late() })

	leaver := meshAdmin(m, admin, "leaver")
	colleague := leaver.grant("operator", "add", "remo", "--role", "restorer")
	admin.exits(0, "credential", "revoke", "admin", "leaver", "--only")
	harness.Eventually(t, "the administrator is refused", leaver.denied)
	if !bystander.accepted() || !colleague.accepted() {
		t.Error("more was revoked than was asked")
	}
}

func TestWhatARevokedAdministratorIssuedAtACutOffSiteEndsToo(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	here, there := m.Sites[0], m.Sites[1]
	rogue := meshAdmin(m, admin, "rogue")
	harness.Kill(there.Nodes...)
	admin.exits(0, "credential", "revoke", "admin", "rogue")
	harness.Kill(here.Nodes...)
	harness.Heal(t, there)
	reader := rogue.at(there).grant("operator", "add", "deputy", "--role", "admin").grant("operator", "add", "reader", "--role", "restorer")
	harness.Heal(t, here)
	harness.Eventually(t, "it is refused at both", func() bool { return reader.at(here).denied() && reader.at(there).denied() })
}

// A node that is two years behind sees a credential that lasts three years, and a caller who lives in the future.
func TestANodeWhoseClockIsBehindSpoilsNoCredential(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	later := time.Now().AddDate(2, 0, 0).Truncate(time.Second)
	host := forge(admin, loadNode(t, m, admin.site.Nodes[0]), trust.Identity{Role: trust.Host, Name: "web", Issued: later, Expires: later.AddDate(1, 0, 0)})
	host.exits(0, "credential", "renew")
	if expires := host.load().Credentials.Identity().Expires; expires.Before(later.AddDate(1, 0, 0)) {
		t.Errorf("renewal moved the expiry back to %v", expires)
	}

	public, err := host.load().Credentials.Key().Public()
	harness.Check(t, err)
	site := admin.connect()
	site.Timing.Patience = time.Second
	_, err = client.Call(t.Context(), site, api.Issue, &api.IssueRequest{Role: trust.Host, Name: "db", PublicKey: public, Now: later})
	if rpc.CodeOf(err) != rpc.Unavailable || !strings.Contains(err.Error(), "clock") {
		t.Errorf("issuing got %v", err)
	}
}

func TestTheAuditLogHasOneEntryForEachRunOfACommand(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	restorer := admin.grant("operator", "add", "remo", "--role", "restorer")
	var id, path string
	for _, dataset := range []string{"a", "b", "c"} {
		id, path = admin.backup(secret, "--host", "db", "--dataset", dataset)
	}
	for range 4 {
		restorer.restores(id, path, secret)
	}
	restorer.exits(0, "find", "new", "--host", "db")
	restorer.exits(0, "hurry", id)
	admin.exits(0, "check")

	count := map[string]int{}
	for _, e := range ask[[]api.AuditEntry](admin, "audit") {
		count[e.Who+": "+e.Action+" "+e.Command]++
	}
	for what, want := range map[string]int{
		"restorer remo: snapshots/read restore": 4, "restorer remo: snapshots/search find": 1, "restorer remo: snapshots/read find": 0,
		"restorer remo: replication/hurry ": 1, "admin admin: check/result ": 1,
	} {
		if count[what] != want {
			t.Errorf("want %d entries of %q in %v", want, what, count)
		}
	}
}
