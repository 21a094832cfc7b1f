//go:build linux

package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestMain(m *testing.M) { harness.Main(m) }

// world is a running mesh, a host's folder, and all that was backed up from it.
type world struct {
	*mesh.Mesh
	t      testing.TB
	ctx    context.Context
	source string
	random *rand.ChaCha8
	saved  map[string]listing // by snapshot ID
}

func start(t testing.TB, sites, nodes int) *world {
	t.Helper()
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
	}
	return startWith(t, mesh.Config{Sites: sites, Nodes: nodes, Trash: "0s"})
}

func startWith(t testing.TB, config mesh.Config) *world {
	t.Helper()
	return &world{
		Mesh: harness.Start(t, config), t: t, ctx: untilTimeout(t),
		source: t.TempDir(), random: rand.NewChaCha8([32]byte{}), saved: map[string]listing{},
	}
}

// untilTimeout ends shortly before go test gives up, so that a test that hangs still shows its logs.
// How long a whole test takes depends on the machine.
func untilTimeout(tb testing.TB) context.Context {
	if t, ok := tb.(*testing.T); ok {
		if deadline, ok := t.Deadline(); ok {
			ctx, cancel := context.WithTimeout(t.Context(), time.Until(deadline)*9/10)
			t.Cleanup(cancel)
			return ctx
		}
	}
	return tb.Context()
}

func (w *world) check(err error) {
	w.t.Helper()
	harness.Check(w.t, err)
}

// run runs a command that must succeed, and returns its last line.
func (w *world) run(site *mesh.Site, args ...string) []byte {
	w.t.Helper()
	return harness.Exits(w.t, 0, site, nil, args...).LastLine()
}

// refused runs a command that must exit with 1, and say the given text.
func (w *world) refused(site *mesh.Site, text string, args ...string) {
	w.t.Helper()
	if said := harness.Exits(w.t, 1, site, nil, args...).Stderr; !strings.Contains(string(said), text) {
		w.t.Fatalf("%v said %q, want %q", args, said, text)
	}
}

func (w *world) eventually(what string, done func() bool) {
	w.t.Helper()
	harness.Eventually(w.t, what, done)
}

// awaitStatus returns the site's first status that matches.
func (w *world) awaitStatus(site *mesh.Site, what string, match func(*api.SiteStatus) bool) (s api.SiteStatus) {
	w.t.Helper()
	defer func() {
		if w.t.Failed() {
			w.t.Logf("the last status: %+v", s)
		}
	}()
	w.eventually(what, func() bool {
		var next api.SiteStatus
		if site.Ask(w.ctx, &next, "status") != nil {
			return false
		}
		s = next
		return match(&s)
	})
	return s
}

// awaitProblem waits until the site's status has a problem with the given text.
func (w *world) awaitProblem(site *mesh.Site, text string) api.SiteStatus {
	w.t.Helper()
	return w.awaitStatus(site, text, func(s *api.SiteStatus) bool { return strings.Contains(strings.Join(s.Problems, "\n"), text) })
}

// heal starts the site's stopped nodes, and waits until it is healthy with all of them.
func (w *world) heal(site *mesh.Site) api.SiteStatus {
	w.t.Helper()
	harness.Heal(w.t, site)
	return w.awaitStatus(site, site.Name+" to heal", func(s *api.SiteStatus) bool { return s.Healthy && len(s.Nodes) == len(site.Nodes) })
}

func (w *world) leader(site *mesh.Site) *mesh.Node {
	w.t.Helper()
	return harness.Leader(w.t, site)
}

func kill(nodes ...*mesh.Node) { harness.Kill(nodes...) }

// destroy kills nodes and empties their disks.
func (w *world) destroy(nodes ...*mesh.Node) {
	w.t.Helper()
	kill(nodes...)
	for _, n := range nodes {
		w.check(os.RemoveAll(n.DataDir))
	}
}

// copyDisks kills the nodes and copies their disks. Calling rollBack kills them
// again, and puts those copies back.
func (w *world) copyDisks(nodes ...*mesh.Node) (rollBack func()) {
	w.t.Helper()
	kill(nodes...)
	copies := w.t.TempDir()
	for _, n := range nodes {
		w.check(os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)))
	}
	return func() {
		w.destroy(nodes...)
		for _, n := range nodes {
			w.check(os.Rename(filepath.Join(copies, n.Name), n.DataDir))
		}
	}
}

// newNode lays out a node at a free address, without telling the site.
func (w *world) newNode(site *mesh.Site, name string) *mesh.Node {
	w.t.Helper()
	addrs, err := site.Place.FreeAddresses(1)
	w.check(err)
	dir := w.t.TempDir()
	n := &mesh.Node{Site: site, Name: name, Address: addrs[0], DataDir: filepath.Join(dir, "data"), LogFile: filepath.Join(dir, "log")}
	w.t.Cleanup(n.Kill)
	return n
}

// change adds a file of incompressible bytes to the host's folder.
func (w *world) change(size int) {
	w.t.Helper()
	data := make([]byte, size)
	_, _ = w.random.Read(data) // It never fails.
	w.check(os.WriteFile(filepath.Join(w.source, fmt.Sprintf("%x.bin", data[:4])), data, 0o600))
}

// backup changes the host's folder, saves it, and returns the snapshot's ID.
func (w *world) backup(site *mesh.Site, flags ...string) string {
	w.t.Helper()
	w.change(1 << 20)
	var reply struct{ ID string }
	w.check(json.Unmarshal(w.run(site, append([]string{"backup", w.source, "--host", "web"}, flags...)...), &reply))
	w.saved[reply.ID] = w.list(w.source)
	return reply.ID
}

func (w *world) listed(site *mesh.Site) []string {
	w.t.Helper()
	var snapshots []struct{ ID string }
	w.check(site.Ask(w.ctx, &snapshots, "snapshots"))
	var ids []string
	for _, s := range snapshots {
		ids = append(ids, s.ID)
	}
	return slices.Sorted(slices.Values(ids))
}

// awaitAll waits until the sites list every snapshot, and verifies them there.
func (w *world) awaitAll(sites ...*mesh.Site) {
	w.t.Helper()
	for _, site := range sites {
		w.eventually(site.Name+" to list every snapshot", func() bool { return len(w.listed(site)) >= len(w.saved) })
		w.verify(site)
	}
}

// verify demands that the site lists exactly the snapshots that were saved, and
// restores each as it was.
func (w *world) verify(site *mesh.Site) {
	w.t.Helper()
	if got, want := w.listed(site), slices.Sorted(maps.Keys(w.saved)); !slices.Equal(got, want) {
		w.t.Fatalf("%s lists %.8s, want %.8s", site.Name, got, want)
	}
	for id, want := range w.saved {
		target := w.t.TempDir()
		w.run(site, "restore", id+":"+w.source, "--target", target)
		if got := w.list(target); !maps.Equal(got, want) {
			w.t.Fatalf("%s restored %.8s as\n%v\nwant\n%v", site.Name, id, got, want)
		}
		w.check(os.RemoveAll(target))
	}
}

// listing describes each entry of a folder, by its path.
type listing map[string]string

func (w *world) list(dir string) listing {
	w.t.Helper()
	entries := listing{}
	w.check(fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		info, err := d.Info()
		if err != nil {
			return err
		}
		var content []byte
		if info.Size() == hugeHole {
			content, err = dataIn(filepath.Join(dir, path))
		} else if d.Type().IsRegular() {
			content, err = os.ReadFile(filepath.Join(dir, path))
		}
		entries[path] = fmt.Sprintf("%v %d %.8x", info.Mode(), info.ModTime().UnixNano(), sha256.Sum256(content))
		return err
	}))
	return entries
}
