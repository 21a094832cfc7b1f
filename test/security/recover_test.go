//go:build linux

package security_test

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// startAndAwait starts some nodes of a site that is down, and waits until it asks for a recovery.
func startAndAwait(t *testing.T, admin user, advice string, nodes ...*mesh.Node) {
	t.Helper()
	for _, n := range nodes {
		harness.Check(t, n.Start())
	}
	harness.Eventually(t, "the site asks for "+advice, func() bool {
		var s api.SiteStatus
		return admin.site.Ask(t.Context(), &s, "status") == nil && len(s.Problems) > 0 && strings.HasSuffix(s.Problems[0], advice)
	})
}

func TestARevokedAdministratorCannotRecoverASiteFromANodeThatMissedIt(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	a, b, behind := admin.site.Nodes[0], admin.site.Nodes[1], admin.site.Nodes[2]
	ada := admin.grant("operator", "add", "ada", "--role", "admin")
	harness.Kill(behind)
	admin.exits(0, "credential", "revoke", "admin", "ada")
	id, path := admin.backup(secret, "--host", "db")
	harness.Kill(a, b)

	gone := a.Name + "," + b.Name
	startAndAwait(t, admin, "--without "+gone+" --kit KIT", behind)
	ada.exits(exitDenied, "node", "recover", "--without", gone)

	harness.Heal(t, admin.site)
	admin.restores(id, path, secret)
	ada.exits(exitDenied, "snapshots")
}

func TestALoneNodeIsRecoveredWithTheKit(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	nodes := admin.site.Nodes
	ada := admin.grant("operator", "add", "ada", "--role", "admin")
	harness.Kill(nodes...)

	gone := nodes[0].Name + "," + nodes[1].Name
	startAndAwait(t, admin, "--without "+gone+" --kit KIT", nodes[2])
	if said := string(ada.exits(exitDenied, "node", "recover", "--without", gone).Stderr); !strings.Contains(said, "--kit") {
		t.Errorf("without the kit it said: %s", said)
	}
	ada.exits(0, "node", "recover", "--without", gone, "--kit", m.Kit)
	harness.Heal(t, admin.site)
}
