//go:build linux

package security_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestAHostRefusesANodeOnceItHasHeardOfItsRevocation(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	admin.awaitNewestFormat()
	stolen, sound := m.Sites[0].Nodes[0], m.Sites[0].Nodes[1]
	host := admin.grant("host", "add", "web")
	harness.Eventually(t, "the node has registered", func() bool { return len(ask[[]any](admin, "credential", "list", "node", stolen.Name)) == 1 })
	if host.load().Credentials.Identity().Issuer == ask[[]struct{ Key trust.Fingerprint }](admin, "credential", "list", "node", stolen.Name)[0].Key {
		stolen, sound = sound, stolen // The host would be revoked with it.
		harness.Eventually(t, "the other has", func() bool { return len(ask[[]any](admin, "credential", "list", "node", stolen.Name)) == 1 })
	}
	admin.through(sound).exits(0, "credential", "revoke", "node", stolen.Name)
	cache := t.TempDir()
	at := func(node *mesh.Node) []string { return append(host.through(node).env(), "XDG_CACHE_HOME="+cache) }
	harness.Exits(t, 0, m.Sites[0], at(sound), "backup", host.profile)
	others, _ := filepath.Glob(cache + "/meshvault/nodes-*") // The host would go on to those.
	for _, file := range others {
		harness.Check(t, os.Remove(file))
	}
	if said := harness.Run(t, m.Sites[0], at(stolen), "snapshots"); !strings.Contains(string(said.Stderr), "which is revoked") {
		t.Errorf("at the stolen node's address the host exits %d: %s", said.Exit, said.Stderr)
	}

	// Whatever a node can issue, it can't sign a notice.
	deputy := admin.through(sound).grant("operator", "add", "deputy", "--role", "admin").load().Credentials
	forged, err := deputy.SignNotice(deputy.Identity().Issuer)
	harness.Check(t, err)
	altered, err := admin.load().Credentials.SignNotice(deputy.Identity().Key)
	harness.Check(t, err)
	altered.Node = forged.Node
	for _, n := range []trust.Notice{forged, altered, {}} {
		if err := host.load().Credentials.CheckNotice(&n); !errors.Is(err, trust.ErrForgedNotice) {
			t.Errorf("a notice that no administrator of the mesh has signed gives %v", err)
		}
	}
}
