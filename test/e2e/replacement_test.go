//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/sample"
)

func TestAFullSiteTakesTheSnapshotThatLetsAPolicyMakeRoom(t *testing.T) {
	w := start(t, 2, 3)
	large, small := w.Sites[0], w.Sites[1]
	w.limitCapacity(small, "40MiB") // It holds 36, and keeps 9 of those.
	w.floorOff(large)
	w.run(large, "policy", "set", "short", "--host", "db", "--keep-last", "2", "--force")
	source := t.TempDir()
	for night, mib := range []int{12, 12, 8} {
		w.check(os.WriteFile(filepath.Join(source, "dump"), sample.Noise(uint64(night+1), mib<<20), 0o600))
		w.run(large, "backup", source, "--host", "db", "--wait-for", "all")
	}
	w.eventually("the first night to be freed", func() bool {
		var s api.SiteStatus
		return large.Ask(w.ctx, nil, "policy", "apply") == nil && small.Ask(w.ctx, nil, "gc") == nil &&
			small.Ask(w.ctx, &s, "status") == nil && s.Storage.Bytes < 22<<20
	})
}
