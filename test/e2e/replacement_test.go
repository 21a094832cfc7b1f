//go:build linux

package e2e

import (
	"bytes"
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

// The floor keeps the first night, so the large second one goes only for the third and the fourth together.
func TestAFullSiteTakesTwoSnapshotsIfTheFloorKeepsTheOneThatWouldGo(t *testing.T) {
	w := start(t, 2, 3)
	large, small := w.Sites[0], w.Sites[1]
	w.limitCapacity(small, "80MiB") // It holds 72, and keeps 18 of those.
	w.run(large, "policy", "set", "short", "--host", "db", "--keep-last", "2", "--force")
	source := t.TempDir()
	// This takes little room, and keeps the small nights from being shrunken.
	w.check(os.WriteFile(filepath.Join(source, "steady"), bytes.Repeat([]byte("the same"), 5<<20), 0o600))
	for night, mib := range []int{8, 45, 6, 6} {
		w.check(os.WriteFile(filepath.Join(source, "dump"), sample.Noise(uint64(night+1), mib<<20), 0o600))
		args := []string{"backup", source, "--host", "db"}
		if night != 2 {
			args = append(args, "--wait-for", "all")
		}
		w.run(large, args...)
	}
	w.eventually("the second night to be freed", func() bool {
		var s api.SiteStatus
		return large.Ask(w.ctx, nil, "policy", "apply") == nil && small.Ask(w.ctx, nil, "gc") == nil &&
			small.Ask(w.ctx, &s, "status") == nil && s.Storage.Bytes < 24<<20
	})
}
