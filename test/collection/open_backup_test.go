//go:build linux

package collection

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestMain(m *testing.M) { harness.Main(m) }

const size = 4 << 20

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// leaveAsGarbage saves data, and forgets the snapshot.
func leaveAsGarbage(t *testing.T, site *mesh.Site, host string, data []byte) {
	t.Helper()
	dir := t.TempDir()
	harness.Check(t, os.WriteFile(filepath.Join(dir, "file"), data, 0o600))
	var saved struct{ ID string }
	harness.Check(t, site.Ask(t.Context(), &saved, "backup", "--host", host, dir))
	harness.Exits(t, 0, site, nil, "forget", saved.ID)
}

// A stream can't be read again, so it is saved only if the site keeps the garbage that it has reused.
func TestGarbageGoesWhileANodeIsAwayAndAStreamStaysOpen(t *testing.T) {
	for name, fault := range map[string]func(*mesh.Node){"killed": (*mesh.Node).Kill, "paused": (*mesh.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := harness.Start(t, mesh.Config{Sites: 1, Nodes: 4, Trash: "0s"}).Sites[0]
			reused := noise(1, size)
			leaveAsGarbage(t, site, "reused", reused)
			leaveAsGarbage(t, site, "other", noise(2, size))

			var said bytes.Buffer
			backup := site.Command(nil, "backup", "--host", "db", "--stdin", "--stdin-filename", "dump")
			backup.Stdout, backup.Stderr = &said, &said
			stream, err := backup.StdinPipe()
			harness.Check(t, err)
			harness.Check(t, backup.Start())
			t.Cleanup(func() { _ = backup.Process.Kill() })
			dump := slices.Concat(reused, noise(3, 12*size))
			_, err = stream.Write(dump)
			harness.Check(t, err)
			harness.Eventually(t, "the stream's uploads", func() bool {
				var hosts []api.HostUsage
				harness.Check(t, site.Ask(t.Context(), &hosts, "usage"))
				return slices.ContainsFunc(hosts, func(u api.HostUsage) bool { return u.UnsavedBytes > 4*size })
			})

			away := site.Nodes[(slices.Index(site.Nodes, harness.Leader(t, site))+1)%len(site.Nodes)]
			fault(away)
			var freed uint64
			harness.Eventually(t, "the other garbage to go", func() bool {
				var report api.Collection
				err := site.Ask(t.Context(), &report, "gc")
				t.Logf("gc freed %d bytes and deferred %d: %v", report.FreedBytes, report.DeferredBytes, err)
				freed += report.FreedBytes
				return freed >= size
			})

			harness.Check(t, stream.Close())
			if err := backup.Wait(); err != nil {
				t.Fatalf("the backup: %v: %s", err, &said)
			}
			got, err := site.Command(nil, "dump", "--host", "db", "latest", "/dump").Output()
			if err != nil || !bytes.Equal(got, dump) {
				t.Errorf("%d bytes of %d came back: %v", len(got), len(dump), err)
			}
		})
	}
}
