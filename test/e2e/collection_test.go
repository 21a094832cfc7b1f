//go:build linux

package e2e

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// TestTheRaceOnShapedLinks is package collect's TestExpiryRacesACutOffSite with real processes,
// the command line, and links that count what crosses them.
func TestTheRaceOnShapedLinks(t *testing.T) {
	t.Parallel()
	const size = 16 << 20
	ctx := t.Context()
	network, err := links.New(links.Config{Topology: links.Standard(3)})
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	}
	harness.Check(t, err)
	t.Cleanup(network.Close)
	w := startWith(t, mesh.Config{Network: network, Trash: "0s"})
	a, b := w.Sites[0], w.Sites[1]

	source, data := t.TempDir(), sample.Noise(0, size)
	w.check(os.WriteFile(filepath.Join(source, "file"), data, 0o600))
	var first, second struct{ ID string }
	w.check(a.Ask(ctx, &first, "backup", source, "--host", "one", "--wait-for", "all"))
	collectUntil := func(s *mesh.Site, done func(api.Collection) bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			var got api.Collection
			w.check(s.Ask(ctx, &got, "gc"))
			if done(got) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("gc at %s: %+v", s.Name, got)
			}
		}
	}

	network.Partition(b.Index)
	w.check(a.Ask(ctx, nil, "forget", first.ID))
	collectUntil(a, func(c api.Collection) bool { return slices.Equal(c.WaitingFor, []string{b.Name}) })
	w.check(b.Ask(ctx, &second, "backup", source, "--host", "two"))
	before := carried(network)
	network.Heal()
	for _, s := range w.Sites {
		collectUntil(s, func(c api.Collection) bool {
			var listed []struct{ ID string }
			w.check(s.Ask(ctx, &listed, "snapshots"))
			return len(c.WaitingFor) == 0 && len(listed) == 1 && listed[0].ID == second.ID
		})
		target := t.TempDir()
		w.check(s.Ask(ctx, nil, "restore", second.ID+":"+source, "--target", target))
		restored, err := os.ReadFile(filepath.Join(target, "file"))
		w.check(err)
		if !bytes.Equal(restored, data) {
			t.Errorf("%s restored other bytes", s.Name)
		}
		w.check(s.Ask(ctx, nil, "check", "--read-data"))
	}
	crossed := carried(network) - before
	t.Logf("%d bytes crossed the links after the heal, for a snapshot of %d", crossed, size)
	if crossed > size/10 {
		t.Error("the chunks were sent again")
	}

	w.check(b.Ask(ctx, nil, "forget", second.ID))
	for _, s := range w.Sites {
		collectUntil(s, func(api.Collection) bool {
			return !slices.ContainsFunc(s.Nodes, func(n *mesh.Node) bool { return hasFiles(filepath.Join(n.DataDir, "shards")) })
		})
	}
}

func carried(network *links.Network) (total int64) {
	for _, c := range slices.Concat(network.Counters()...) {
		total += c.Bytes
	}
	return total
}

func hasFiles(dir string) (found bool) {
	_ = filepath.WalkDir(dir, func(_ string, d fs.DirEntry, err error) error {
		found = found || err == nil && d.Type().IsRegular()
		return nil
	})
	return found
}
