//go:build linux

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/sample"
)

// The floor keeps the first night, and the small site fills up with the second. The first site is the one that applies the policies.
func TestAFullSiteEndsUpWithWhatThePolicyKeeps(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		small  int
		nights []int
	}{
		"two large nights":  {1, []int{26, 26, 14, 14, 14, 14}},
		"at the first site": {0, []int{26, 26, 14, 14, 14, 14}},
		"one large night":   {1, []int{19, 34, 18, 18}},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 2, 3)
			large, small := w.Sites[1-c.small], w.Sites[c.small]
			w.limitCapacity(small, "80MiB") // It holds 72, and keeps 18 of those.
			w.run(large, "policy", "set", "short", "--host", "db", "--keep-last", "2", "--force")
			source := t.TempDir()
			var all []string
			for night, mb := range c.nights {
				w.check(os.WriteFile(filepath.Join(source, "dump"), sample.Noise(uint64(night+1), mb*1e6), 0o600))
				args := []string{"backup", source, "--host", "db"}
				if night < 2 {
					args = append(args, "--wait-for", "all")
				}
				var saved struct{ ID string }
				w.check(large.Ask(w.ctx, &saved, args...))
				all = append(all, saved.ID)
			}
			want := slices.Sorted(slices.Values(slices.Delete(all, 1, len(all)-2)))
			w.eventually("both sites to have the first night and the last two", func() bool {
				return w.Sites[0].Ask(w.ctx, nil, "policy", "apply") == nil && small.Ask(w.ctx, nil, "gc") == nil &&
					slices.Equal(w.listed(small), want) && slices.Equal(w.listed(large), want)
			})
			kept := c.nights[0] + c.nights[len(c.nights)-2] + c.nights[len(c.nights)-1]
			w.eventually("the other nights to be freed", func() bool {
				var s api.SiteStatus
				return small.Ask(w.ctx, nil, "gc") == nil && small.Ask(w.ctx, &s, "status") == nil && s.Storage.Bytes < uint64(kept)*11e5
			})
		})
	}
}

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
