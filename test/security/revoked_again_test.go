//go:build linux

package security_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
)

// The disks are from before the credential was issued, so the site has its revocation and not its role.
func TestARevocationThatIsEnteredAgainIsNotAuditedAgain(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	home := m.Sites[0]
	harness.Kill(home.Nodes...)
	copies := t.TempDir()
	for _, n := range home.Nodes {
		harness.Check(t, os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)))
	}
	harness.Heal(t, home)
	gone := admin.grant("host", "add", "gone")
	admin.exits(0, "credential", "revoke", "host", "gone")
	for _, n := range home.Nodes {
		gone.through(n).exits(exitDenied, "snapshots")
	}

	harness.Kill(home.Nodes...)
	for _, n := range home.Nodes {
		harness.Check(t, os.RemoveAll(n.DataDir))
		harness.Check(t, os.Rename(filepath.Join(copies, n.Name), n.DataDir))
	}
	harness.Heal(t, home)
	time.Sleep(3 * time.Second) // The leader looks twice a second.
	gone.exits(exitDenied, "snapshots")
	if entries := ask[[]any](admin, "audit", "access/revoke"); len(entries) > 0 {
		t.Errorf("the audit log has revocations that nobody asked for: %v", entries)
	}
}
