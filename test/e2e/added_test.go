//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"strings"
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

func TestTheLatestIsAlsoSoughtAtASiteThatIsNewerThanTheProfile(t *testing.T) {
	w := start(t, 1, 3)
	first, profile := w.Sites[0], filepath.Join(t.TempDir(), "profile")
	w.run(first, "operator", "add", "rita", "--role", "restorer", "--out", profile)
	added := w.sponsor("lagos")
	w.heal(added)
	w.backup(first, "--wait-for", "all")
	kill(added.Nodes...)
	for _, args := range [][]string{{"restore-hosts", "web"}, {"restore", "latest", "--host", "web"}} {
		for _, only := range []string{"", first.Name} {
			env := []string{"MESHVAULT_PROFILE=" + profile, "XDG_CACHE_HOME=" + t.TempDir()}
			result, err := first.Place.Succeed(w.ctx, first.Command(env, append(args, "--site", only, "--target", t.TempDir())...))
			w.check(err)
			if asked := strings.Contains(string(result.Stderr), added.Name); asked != (only == "") {
				t.Errorf("%s with --site %q said %q", args[0], only, result.Stderr)
			}
		}
	}
}
