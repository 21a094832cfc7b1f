//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
)

func TestProfilesThatAreOlderThanASiteLearnOfIt(t *testing.T) {
	w := start(t, 1, 3)
	first, dir := w.Sites[0], t.TempDir()
	holder := func(name string, args ...string) []string {
		profile := filepath.Join(dir, name+".profile")
		w.run(first, append(args, name, "--out", profile)...)
		return []string{"MESHVAULT_PROFILE=" + profile, "XDG_CACHE_HOME=" + filepath.Join(dir, name)}
	}
	host, operator := holder("web", "host", "add"), holder("vera", "operator", "add", "--role", "viewer")
	added := w.sponsor("lagos")
	w.heal(added)
	w.change(1 << 10)
	harness.Exits(t, 0, first, host, "backup", w.source, "--wait-for", "all")
	harness.Exits(t, 0, first, operator, "status")

	kill(first.Nodes...)
	w.check(os.RemoveAll(filepath.Join(dir, "web"))) // The host's profile is enough.
	for _, args := range [][]string{{"restore", "latest", "--target", t.TempDir()}, {"backup", w.source}} {
		_, err := added.Place.Succeed(w.ctx, added.Command(host, args...))
		w.check(err)
	}
	harness.Exits(t, 0, added, operator, "snapshots")
	w.run(added, "snapshots")
}
