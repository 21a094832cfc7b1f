//go:build linux

package security_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// Each group of callers includes the one before it. A visitor is another site's administrator.
const (
	meshAdmins = "mesh-admin "
	admins     = meshAdmins + "site-admin "
	restorers  = admins + "restorer visitor "
	operators  = restorers + "viewer "
)

// mayCall restates the table of roles in docs/security.md. A retired site refuses the paths that are marked with "!".
// A path that is not here is for nodes alone.
var mayCall = []struct{ who, paths string }{
	{operators + "scoped host token kit other-node", `/ping`},
	{operators + "scoped host token kit", `ping`},
	{operators + "scoped host token", `end-run`},
	{operators + "scoped kit", `status`},
	{operators + "scoped host", `completeness snapshots/list snapshots/resolve snapshots/latest snapshots/jobs buckets/list buckets/points
		job/list runs`},
	{operators + "scoped", `report report/evidence report/nights usage hosts expiry/trash console/link`},
	{operators + "host", `backup/await backup/verdict backup/fence`},
	{operators, `access/list audit/list job/hosts settings/begin expiry/identify expiry/preview expiry/host-holds nodes/weigh
		placement/list placement/plan policy/list policy/plan replication/limits report/expectations sites/list sites/lost quota/list`},
	{restorers + "scoped host", `snapshots/read snapshots/prepare snapshots/ahead pin/renew pin/end`},
	{restorers + "scoped", `snapshots/search replication/hurry`},
	{"host", `!agent/poll access/extend`},
	{admins + "host", `!backup/begin backup/upload backup/signatures backup/commit !backup/failed !access/bucket-key buckets/open`},
	{admins + "token", `!access/issue`},
	{admins + "kit", `!policy/set !policy/remove !hosts/retire`},
	{admins, `access/node !access/revoke gc check disks/change !disks/accept-loss nodes/admit nodes/drain nodes/remove nodes/recover
		replication/recheck replication/limit seed/key seed/note seed/trash seed/omitted test-restore/now
		buckets/make-point !buckets/revert !buckets/accept-loss !buckets/dismiss !buckets/share
		!expiry/forget !expiry/undelete !expiry/hold !expiry/unhold !expiry/hold-hosts !expiry/lock !policy/apply !policy/floor-on`},
	{meshAdmins, `!job/set !job/pause !job/resume !job/remove !job/run !policy/zone !report/expect !quota/set !quota/remove
		!test-restore/schedule !sites/add !sites/retire sites/new`},
	{"kit", `!expiry/empty !policy/floor-off !policy/longest-lock !placement/set !placement/remove`},
}

// unaudited are the calls that need leave no entry in the audit log: they change nothing that lasts, and return no file's name or content.
const unaudited = `/ping access/list agent/poll audit/list backup/await backup/begin backup/fence backup/signatures backup/upload backup/verdict
	buckets/list buckets/points console/link end-run expiry/host-holds expiry/identify expiry/preview expiry/trash hosts
	job/hosts job/list nodes/weigh pin/end pin/renew ping placement/list placement/plan policy/list policy/plan quota/list
	replication/limits report/evidence report/expectations report/nights runs settings/begin sites/list sites/lost snapshots/jobs
	snapshots/latest snapshots/list snapshots/prepare snapshots/resolve usage`

func TestOnlyTheListedCallsLeaveNoAuditEntry(t *testing.T) {
	found := callsWith(t, `[^}]*NoEntry`)
	if len(found) == 0 {
		t.Fatal("no call was found")
	}
	for _, path := range found {
		if !slices.Contains(strings.Fields(unaudited), strings.TrimPrefix(path, "/v1/")) {
			t.Errorf("%s leaves no entry", path)
		}
	}
}

// allCalls returns the path of every call that the product's source declares.
func allCalls(t *testing.T) []string { return callsWith(t, "") }

// callsWith is allCalls for the declarations that go on with a pattern.
func callsWith(t *testing.T, rest string) (paths []string) {
	declaration := regexp.MustCompile(`Method\[.*\]\{\s*Path: +"(/[^"]*)"` + rest)
	harness.Check(t, filepath.WalkDir("../../internal", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		text, err := os.ReadFile(file)
		for _, found := range declaration.FindAllSubmatch(text, -1) {
			paths = append(paths, string(found[1]))
		}
		return err
	}))
	return paths
}

// knock says how a site answers a call. The request is malformed, so it changes nothing even if the caller is let in.
func knock(t *testing.T, client *rpc.Client, site *mesh.Site, path string) string {
	_, err := rpc.Method[bool, any]{Path: path}.Call(t.Context(), client, site.Nodes[0].Address, new(true))
	switch code := rpc.CodeOf(err); {
	case err == nil:
		return "served"
	case code == rpc.Invalid && strings.Contains(err.Error(), "malformed request"):
		return "let in"
	case code == rpc.Denied, code == rpc.Unavailable && strings.Contains(err.Error(), "doesn't serve"):
		return "refused"
	case code == rpc.Retired:
		return "sent away"
	}
	return err.Error()
}

func TestEachCredentialCanMakeOnlyItsCalls(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	site, other := m.Sites[0], m.Sites[1]
	admin.awaitNewestFormat()
	recovery, err := kit.Open(m.Kit)
	harness.Check(t, err)
	grant := func(by user, args string) *trust.Credentials {
		return by.grant(strings.Fields(args)...).load().Credentials
	}
	deputy := func(of *mesh.Site) *trust.Credentials {
		creds, err := recovery.Deputy(of.Name)
		harness.Check(t, err)
		return creds
	}
	clients := map[string]*rpc.Client{}
	for name, creds := range map[string]*trust.Credentials{
		"mesh-admin": admin.load().Credentials,
		"site-admin": grant(admin, "operator add ada --role admin"),
		"visitor":    grant(admin.at(other), "operator add bo --role admin"),
		"restorer":   grant(admin, "operator add remo --role restorer"),
		"scoped":     grant(admin, "operator add desk --role restorer --hosts files-*"),
		"viewer":     grant(admin, "operator add vera --role viewer"),
		"host":       grant(admin, "host add db"),
		"token":      grant(admin, "token add web --hosts web-*"),
		"kit":        deputy(site),
		"other-node": deputy(other),
	} {
		clients[name] = rpc.NewClient(creds, rpc.Options{Site: site.Name})
		t.Cleanup(clients[name].Close)
	}

	callers, forMembers := map[string][]string{}, map[string]bool{}
	for _, row := range mayCall {
		for _, path := range strings.Fields(row.paths) {
			path, marked := strings.CutPrefix(path, "!")
			if path[0] != '/' {
				path = "/v1/" + path
			}
			callers[path], forMembers[path] = strings.Fields(row.who), marked
		}
	}
	paths := allCalls(t)
	for path := range callers {
		if !slices.Contains(paths, path) {
			t.Errorf("the source declares no %s", path)
		}
	}
	check := func(retired bool) {
		for _, path := range paths {
			for name, client := range clients {
				want := "refused"
				switch may := slices.Contains(callers[path], name); {
				case may && retired && forMembers[path]:
					want = "sent away"
				case may:
					want = "let in"
				case callers[path] == nil && (name == "kit" || name == "other-node"):
					continue
				}
				if got := knock(t, client, site, path); got != want {
					t.Errorf("%s by %s, retired %t: %s, want %s", path, name, retired, got, want)
				}
			}
		}
	}
	check(false)

	admin.at(other).exits(0, "site", "retire", site.Name, "--force")
	harness.Eventually(t, "the site to know that it is retired", func() bool {
		return knock(t, clients["host"], site, "/v1/backup/begin") == "sent away"
	})
	check(true)

	// It takes no revocation itself, so it must hear of the members'.
	admin.at(other).exits(0, "credential", "revoke", "admin", "ada", "--only")
	harness.Eventually(t, "the retired site to hear of a revocation", func() bool {
		return knock(t, clients["site-admin"], site, "/v1/status") == "refused"
	})
}

func TestASitesAdministratorRetiresOnlyItsHosts(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	away, local := admin.at(m.Sites[1]), admin.grant("operator", "add", "ada", "--role", "admin")
	admin.grant("host", "add", "enrolled-here").backup(secret, "--wait-for", "all")
	admin.backup(secret, "--host", "saved-here", "--wait-for", "all")
	away.backup(secret, "--host", "saved-away", "--wait-for", "all")

	admin.awaitNewestFormat()
	local.exits(exitDenied, "host", "retire", "saved-away", "--keep", "2y")
	local.exits(0, "host", "retire", "enrolled-here", "saved-here", "--keep", "2y")
	admin.exits(0, "host", "retire", "saved-away", "--keep", "2y")
}
