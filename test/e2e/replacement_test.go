//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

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
		})
	}
}
