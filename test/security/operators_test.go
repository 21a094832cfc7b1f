//go:build linux

package security_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/test/harness"
)

func TestRolesAndTheAuditLog(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	home, away := m.Sites[0], m.Sites[1]
	host := admin.grant("host", "add", "db")
	id, path := host.backup(secret, "--wait-for", "all")
	viewer := admin.grant("operator", "add", "vera", "--role", "viewer")
	restorer := admin.grant("operator", "add", "remo", "--role", "restorer")
	local := admin.grant("operator", "add", "ada", "--role", "admin")

	viewer.exits(0, "status")
	if listed := ask[[]struct{ ID string }](viewer, "snapshots"); len(listed) != 1 {
		t.Errorf("a viewer sees %v", listed)
	}
	viewer.exits(exitDenied, "ls", id)
	viewer.exits(exitDenied, "restore", id, "--target", viewer.newPath())
	for _, u := range []user{viewer, restorer, local.at(away)} {
		u.exits(exitDenied, "forget", id)
		u.exits(exitDenied, "backup", path, "--host", "db")
		u.exits(exitDenied, "operator", "add", "accomplice", "--role", "admin", "--out", u.newPath())
	}

	// The log would mislead if one snapshot could be read in the name of another.
	decoy, _ := host.backup("nothing of note", "--dataset", "decoy")
	site := restorer.connect()
	got, err := site.Source(restorer.resolve(decoy).ID).Get(t.Context(), []chunk.Name{chunk.Sum([]byte(secret))})
	if err != nil || got[0] != nil {
		t.Errorf("a restore operator got %q, %v", got, err)
	}

	// A site's administrator can't lock out those of the mesh or of another site.
	foreign := admin.at(away).grant("operator", "add", "bo", "--role", "admin")
	for _, target := range []user{admin, foreign} {
		local.exits(exitDenied, "credential", "revoke", "--key", string(target.load().Credentials.Identity().Key))
	}
	admin.exits(exitFailed, "credential", "revoke", "--key", string(admin.load().Credentials.Identity().Key))
	local.exits(exitDenied, "limit", "set", away.Name, "1Mbit")
	local.exits(0, "hold", id)

	// The host and its site are gone, and nothing of theirs is needed.
	harness.Eventually(t, "the other site has the entry", func() bool { return len(ask[[]api.AuditEntry](admin.at(away), "audit", "hold")) == 1 })
	harness.Check(t, os.Remove(host.profile))
	harness.Kill(home.Nodes...)
	restorer.at(away).restores(id, path, secret)

	log := ask[[]api.AuditEntry](viewer.at(away), "audit")
	for _, want := range []api.AuditEntry{
		{Site: home.Name, Who: "admin admin", Action: "access/issue", Detail: "host db"},
		{Site: home.Name, Who: "admin ada of " + home.Name, Action: "access/revoke", Error: "may not"},
		{Site: home.Name, Who: "admin ada of " + home.Name, Action: "expiry/hold", Detail: id},
		{Site: away.Name, Who: "restorer remo", Action: "snapshots/read", Detail: id + " of db/default"},
	} {
		if !slices.ContainsFunc(log, func(e api.AuditEntry) bool {
			return e.Site == want.Site && e.Who == want.Who && e.Action == want.Action && strings.Contains(e.Detail, want.Detail) && (e.Error == "") == (want.Error == "")
		}) {
			t.Errorf("no entry like %+v in %+v", want, log)
		}
	}
}

func TestSiteKeepsItsOwnTrashPeriod(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	hasty, careful := m.Sites[0], m.Sites[1]
	harness.Kill(careful.Nodes...)
	for _, node := range careful.Nodes {
		file := filepath.Join(m.Kit, "nodes", node.Name, "node.toml")
		text, err := os.ReadFile(file)
		harness.Check(t, err)
		harness.Check(t, os.WriteFile(file, []byte(strings.Replace(string(text), "trash = '0s'", "trash = '7d'", 1)), 0o600))
	}
	harness.Heal(t, careful)

	id, path := admin.backup(secret, "--host", "db", "--wait-for", "all")
	vandal := admin.at(hasty).grant("operator", "add", "vandal", "--role", "admin")
	vandal.exits(0, "forget", id)
	vandal.exits(exitDenied, "site", "retire", careful.Name)
	harness.Eventually(t, "the expiry has spread", func() bool { return len(ask[[]any](admin.at(careful), "snapshots")) == 0 })
	for _, u := range []user{vandal, admin.at(careful), vandal} {
		u.exits(0, "gc")
	}

	admin.at(careful).exits(0, "undelete", id)
	harness.Eventually(t, "it is back everywhere", func() bool { return len(ask[[]any](vandal, "snapshots")) == 1 })
	for _, site := range m.Sites {
		admin.at(site).restores(id, path, secret)
	}
}
