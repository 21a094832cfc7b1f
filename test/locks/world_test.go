//go:build linux

// Package locks_test tries locks on snapshots on real processes.
package locks_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestMain(m *testing.M) { harness.Main(m) }

// world is a mesh whose sites have no trash period.
type world struct {
	*mesh.Mesh
	t      *testing.T
	source string
	// saved has the content of each snapshot's one file.
	saved map[string]string
}

func start(t *testing.T) (w *world, a, b *mesh.Site) {
	w = startWith(t, mesh.Config{Sites: 2})
	return w, w.Sites[0], w.Sites[1]
}

func startWith(t *testing.T, config mesh.Config) *world {
	t.Parallel()
	config.Trash = "0s"
	return &world{Mesh: harness.Start(t, config), t: t, source: t.TempDir(), saved: map[string]string{}}
}

// addNoise makes later backups so much larger.
func (w *world) addNoise(size int) {
	harness.Check(w.t, os.WriteFile(filepath.Join(w.source, "noise"), sample.Noise(0, size), 0o600))
}

// run returns what a command prints for people.
func (w *world) run(site *mesh.Site, args ...string) string {
	w.t.Helper()
	result, err := site.Place.Run(w.t.Context(), site.Command(nil, append(args, "--site", site.Name)...))
	if err != nil || result.Exit != 0 {
		w.t.Fatalf("%q exited with %d: %v %s", args, result.Exit, err, result.Stderr)
	}
	return string(result.Stdout)
}

func (w *world) says(site *mesh.Site, want string, args ...string) {
	w.t.Helper()
	if said := w.run(site, args...); !strings.Contains(said, want) {
		w.t.Fatalf("%q did not say %q: %s", args, want, said)
	}
}

func (w *world) refused(site *mesh.Site, why string, args ...string) {
	w.t.Helper()
	if said := string(harness.Exits(w.t, 1, site, nil, args...).Stderr); !strings.Contains(said, why) {
		w.t.Fatalf("%q did not say %q: %s", args, why, said)
	}
}

// eventually repeats a command until it succeeds.
func (w *world) eventually(site *mesh.Site, args ...string) {
	w.t.Helper()
	harness.Eventually(w.t, strings.Join(args, " "), func() bool { return harness.Run(w.t, site, nil, args...).Exit == 0 })
}

func (w *world) backup(site *mesh.Site, args ...string) string {
	w.t.Helper()
	content := strings.Repeat("version ", len(w.saved)+10)
	harness.Check(w.t, os.WriteFile(filepath.Join(w.source, "file"), []byte(content), 0o600))
	var saved struct{ ID string }
	harness.Check(w.t, site.Ask(w.t.Context(), &saved, append([]string{"backup", w.source, "--host", "web"}, args...)...))
	w.saved[saved.ID] = content
	return saved.ID
}

// spread is a backup that every site has.
func (w *world) spread(site *mesh.Site) string { return w.backup(site, "--wait-for", "all") }

// lockedUntil returns zero if the site does not list the snapshot, or shows no lock.
func (w *world) lockedUntil(site *mesh.Site, id string) time.Time {
	var list []struct {
		LockedUntil time.Time `json:"locked_until"`
	}
	if site.Ask(w.t.Context(), &list, "snapshots", id) != nil {
		return time.Time{}
	}
	return list[0].LockedUntil
}

// keeps waits until a site shows a lock on each snapshot, and then tries everything to get rid of it.
func (w *world) keeps(site *mesh.Site, ids ...string) {
	w.t.Helper()
	for _, id := range ids {
		harness.Eventually(w.t, "the lock at "+site.Name, func() bool { return !w.lockedUntil(site, id).IsZero() })
		w.run(site, "hold", "--remove", id)
		w.refused(site, "is locked until", "forget", id)
		w.refused(site, "trash", "trash", "empty", id, "--kit", w.Kit)
	}
	w.run(site, "gc")
	for _, id := range ids {
		if got := w.run(site, "dump", id, filepath.Join(w.source, "file")); got != w.saved[id] {
			w.t.Fatalf("snapshot %.8s has %q", id, got)
		}
	}
}

// setClock restarts a site with its clocks wrong by so much.
func (w *world) setClock(site *mesh.Site, offset string) {
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(w.t, n.Start(clock.OffsetVariable+"="+offset))
	}
	w.eventually(site, "snapshots")
}

// copyDisks stops a site, and returns a function that stops it again and puts its present disks back.
func (w *world) copyDisks(site *mesh.Site) (rollBack func()) {
	harness.Kill(site.Nodes...)
	copies := w.t.TempDir()
	for _, n := range site.Nodes {
		harness.Check(w.t, os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)))
	}
	return func() {
		w.wipe(site)
		for _, n := range site.Nodes {
			harness.Check(w.t, os.CopyFS(n.DataDir, os.DirFS(filepath.Join(copies, n.Name))))
		}
	}
}

func (w *world) wipe(site *mesh.Site) {
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes {
		harness.Check(w.t, n.Wipe(w.t.Context()))
	}
}
