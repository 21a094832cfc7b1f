//go:build linux

package security_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// A site added with the wrong kit could never start, and every expiry would wait for it.
func TestAnotherMeshsKitChangesNothing(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 1})
	admin, other := user{t, m.Profile, m.Sites[0]}, filepath.Join(t.TempDir(), "kit")
	admin.exits(0, "init", filepath.Join(m.Kit, "recovery", "mesh.toml"), "--out", other)
	for _, args := range [][]string{
		{"site", "add", "lagos", "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"},
		{"node", "add", "extra", "127.0.0.1:4"},
		{"trash", "empty", "--all"},
		{"policy", "floor", "--host", "*", "--off"},
	} {
		if said := string(admin.exits(exitFailed, append(args, "--kit", other)...).Stderr); !strings.Contains(said, "kit of another mesh") {
			t.Errorf("%v said: %s", args, said)
		}
	}
	if sites := string(admin.exits(0, "site", "list").Stdout); strings.Contains(sites, "lagos") {
		t.Errorf("the mesh took the site:\n%s", sites)
	}
}
