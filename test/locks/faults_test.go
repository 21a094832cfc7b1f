//go:build linux

package locks_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func (w *world) awaitLost(site *mesh.Site, id string, meanwhile ...string) {
	w.t.Helper()
	harness.Eventually(w.t, "the snapshot to count as lost", func() bool {
		harness.Run(w.t, site, nil, meanwhile...)
		return strings.Contains(string(harness.Run(w.t, site, nil, "site", "lost").Stdout), id)
	})
}

func TestGivingUpDisksEndsNoLock(t *testing.T) {
	w := startWith(t, mesh.Config{Sites: 1, Nodes: 6, Disks: 1})
	site := w.Sites[0]
	w.addNoise(20 << 20)
	id := w.backup(site)
	w.run(site, "lock", id, "--for", "1d")
	moveDisks := func(from, to string) {
		harness.Kill(site.Nodes...)
		for _, n := range site.Nodes[3:] {
			harness.Check(t, errors.Join(os.RemoveAll(n.Disks[0]+to), os.Rename(n.Disks[0]+from, n.Disks[0]+to)))
		}
		for _, n := range site.Nodes {
			harness.Check(t, n.Start())
		}
	}
	moveDisks("", ".away")
	w.awaitLost(site, id, "disk", "accept-loss")
	w.refused(site, "is locked until", "forget", id)
	w.refused(site, "is locked until", "forget", "--dry-run", id)
	moveDisks(".away", "")
	harness.Heal(t, site)
	w.keeps(site, id)
}

func TestLocksWinOverWhatIsDoneBeyondARealCut(t *testing.T) {
	network, err := links.New(links.Config{Topology: links.Standard(2).With(func(_, _ int, s *links.Shape) { s.RoundTrip = 10 * time.Millisecond })})
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	}
	harness.Check(t, err)
	t.Cleanup(network.Close)
	w := startWith(t, mesh.Config{Network: network})
	a, b := w.Sites[0], w.Sites[1]
	forgotten, thinned := w.spread(a), w.spread(a)
	w.eventually(a, "policy", "floor", "--host", "*", "--off", "--kit", w.Kit)
	w.spread(a)
	network.Cut(a.Index, b.Index)
	harness.Exits(t, 4, a, nil, "lock", forgotten, thinned, "--for", "1d")
	w.run(b, "forget", forgotten)
	w.run(b, "trash", "empty", forgotten, "--kit", w.Kit)
	w.run(b, "policy", "set", "thin", "--host", "*", "--keep-last", "1", "--force")
	harness.Eventually(t, "the policy to expire one", func() bool {
		harness.Run(t, b, nil, "policy", "apply")
		return harness.Run(t, b, nil, "snapshots", thinned).Exit == 1
	})
	w.run(b, "gc")
	network.Heal()
	w.keeps(b, forgotten, thinned)
	w.keeps(a, forgotten, thinned)
}
