//go:build linux

package security_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
)

func TestASitesAdministratorRevokesItsOwnHostsByAWiderPattern(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	local, own := admin.grant("operator", "add", "ada", "--role", "admin"), admin.grant("host", "add", "web-own")
	var foreign user
	for i := range 40 { // They sort first, and are more than are revoked at once.
		foreign = admin.at(m.Sites[1]).grant("host", "add", fmt.Sprint("web-", i))
	}
	harness.Eventually(t, "the hosts to be known", func() bool { return len(ask[[]any](admin, "credential", "list", "host")) == 41 })
	said := string(local.exits(exitDenied, "credential", "revoke", "host", "web-*", "--yes").Stderr)
	if !own.denied() || !foreign.at(m.Sites[0]).accepted() || !strings.Contains(said, "revoked 1 host, but not 40 hosts") {
		t.Errorf("the command said: %s", said)
	}
}

func TestASiteWithoutItsCatalogDoesNotCallAHostRevoked(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	empty, other := m.Sites[0], m.Sites[1]
	host := admin.at(other).grant("token", "add", "rollout").grant("enrol", "web-1")
	host.backup(secret, "--wait-for", "all")
	harness.Kill(empty.Nodes...)
	harness.Kill(other.Nodes...)
	for _, n := range empty.Nodes {
		harness.Check(t, os.RemoveAll(n.DataDir))
		harness.Check(t, n.Start())
	}
	// The site learns of the one credential that calls, and can't know whether there are more.
	harness.Eventually(t, "the empty site to answer", func() bool { return host.at(empty).run("snapshots").Exit == 0 })
	if result := admin.run("credential", "revoke", "host", "web-1"); result.Exit == 0 || !strings.Contains(string(result.Stderr), "rebuilding") {
		t.Errorf("the revocation exited with %d: %s", result.Exit, result.Stderr)
	}
	if result := host.at(empty).run("snapshots"); result.Exit != exitDenied {
		t.Errorf("the credential that the site knows gets exit code %d there: %s", result.Exit, result.Stderr)
	}
}

func TestATokenDoesNotEnrolAHostThatWasRetiredSince(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	admin.grant("host", "add", "web-1")
	admin.grant("host", "add", "web-2")
	admin.exits(0, "credential", "revoke", "host", "web-*", "--yes")
	admin.awaitNewestFormat()
	token := admin.grant("token", "add", "clean", "--reenrol")
	admin.exits(0, "host", "retire", "web-2", "--keep", "2y")
	token.exits(exitDenied, "enrol", "web-2", "--out", token.newPath())
	token.exits(0, "enrol", "web-1", "--out", token.newPath())
}
