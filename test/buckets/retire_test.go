//go:build linux

package buckets

import (
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestLimitsAndRetirementsEndRestorePointsButNoObjects(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 1})
	site, clients := w.Sites[0], map[string]client{}
	for _, host := range []string{"limited", "retired"} {
		clients[host] = newKey(t, site, host).at(t, site.Nodes[0], once)
		clients[host].create("repo")
		clients[host].put("repo", "base", []byte("base"))
		pointsAt(t, site, host, "repo", "--make")
	}
	harness.Exits(t, 0, site, nil, "policy", "set", "short", "--host", "limited", "--delete-after", "1s", "--kit", w.Kit)
	harness.Exits(t, 0, site, nil, "host", "retire", "retired", "--keep", "1s", "--kit", w.Kit)
	harness.Eventually(t, "the restore points to end", func() bool {
		harness.Exits(t, 0, site, nil, "policy", "apply")
		return len(pointsAt(t, site, "limited", "repo"))+len(pointsAt(t, site, "retired", "repo")) == 0
	})
	clients["limited"].has("repo", "base", []byte("base"))
	if _, err := clients["retired"].tryGet("repo", "base"); err == nil {
		t.Error("the retired host's key still works")
	}
	newKey(t, site, "retired").at(t, site.Nodes[0]).has("repo", "base", []byte("base"))
}

func TestAScopeCoversBuckets(t *testing.T) {
	t.Parallel()
	site, desk := shared(t).Sites[0], filepath.Join(t.TempDir(), "desk")
	own, other := newHost(), newHost()
	for _, host := range []string{own, other} {
		newKey(t, site, host).at(t, site.Nodes[0]).create("repo")
	}
	harness.Exits(t, 0, site, nil, "operator", "add", "desk", "--role", "viewer", "--hosts", own, "--out", desk)
	if all := ask[[]api.Bucket](t, site, "bucket", "list", "--profile", desk); len(all) != 1 || all[0].Host != own {
		t.Errorf("the buckets are %+v", all)
	}
	harness.Exits(t, 0, site, nil, "bucket", "points", "repo", "--host", own, "--profile", desk)
	harness.Exits(t, 12, site, nil, "bucket", "points", "repo", "--host", other, "--profile", desk)
}
