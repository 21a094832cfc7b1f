package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

type seedReply struct {
	Snapshots, Bytes int64
	Omitted          api.Omitted
}

func (w *world) export(dirs ...string) (reply seedReply) {
	w.t.Helper()
	w.check(json.Unmarshal(w.run(w.Sites[0], append([]string{"seed", "export", "--for", w.Sites[1].Name, "--to"}, dirs...)...), &reply))
	return reply
}

// cutOff returns two sites that can't reach each other, of which the second has missed some nights.
func cutOff(t *testing.T, nights, size int) (*world, *links.Network) {
	t.Helper()
	t.Parallel()
	network, err := links.New(links.Config{Topology: links.Standard(2)})
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	}
	harness.Check(t, err)
	t.Cleanup(network.Close)
	w := startWith(t, mesh.Config{Network: network})
	w.change(size)
	w.backup(w.Sites[0], "--wait-for", "all")
	network.Partition(1)
	for range nights {
		w.change(size)
		w.backup(w.Sites[0])
	}
	// What was pushed before the cut was noticed would still arrive, if the cut ended before its connection did.
	time.Sleep(4 * wan.ProbeTimeout)
	return w, network
}

func TestShippedDisksLeaveTheLinkAlmostNothing(t *testing.T) {
	const size = 12 << 20
	w, network := cutOff(t, 2, size)
	a, b, c := t.TempDir(), t.TempDir(), t.TempDir()
	first := w.export(a, b, "--backlog")
	if first.Snapshots != 2 || first.Bytes < 2*size || first.Bytes > 3*size {
		t.Fatalf("exported %+v, of two nights of %d bytes and one that the site has", first, size)
	}

	// A volume that a stopped export left unfinished is written over. An export labels each disk before it begins one.
	if again := w.export(c, b, a, "--backlog"); again.Bytes > 0 {
		t.Fatalf("with nothing new it exported %+v", again)
	}
	w.check(os.WriteFile(filepath.Join(c, "000000.packs"), []byte("half a volume"), 0o600))
	w.write(filepath.Join(w.source, "secret.txt"), "a sentence that no disk may show")
	w.backup(w.Sites[0])
	second := w.export(c, b, a, "--backlog")
	if second.Snapshots != 3 || second.Bytes > size/4 {
		t.Fatalf("the second export wrote %+v, and one small night was new", second)
	}
	for _, dir := range []string{a, b, c} {
		files, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, file := range files {
			if data, _ := os.ReadFile(file); bytes.Contains(data, []byte("secret")) || bytes.Contains(data, []byte("sentence")) {
				t.Errorf("%s is not encrypted", file)
			}
		}
	}

	w.run(w.Sites[1], "seed", "import", c, a)
	w.run(w.Sites[1], "seed", "import", b, a)
	before := carried(network)
	network.Heal()
	w.awaitAll(w.Sites[1])
	if crossed, shipped := carried(network)-before, first.Bytes+second.Bytes; crossed > shipped/50 {
		t.Errorf("%d bytes crossed the link after %d were shipped", crossed, shipped)
	}
}

func TestADamagedOrForeignDiskIsNamedAndTheRestTaken(t *testing.T) {
	const size = 12 << 20
	w, network := cutOff(t, 1, size)
	disk, foreign, empty := t.TempDir(), t.TempDir(), t.TempDir()
	w.export(disk, "--backlog")
	other := startWith(t, mesh.Config{Sites: 2})
	other.export(foreign)
	w.refused(w.Sites[0], "another mesh", "seed", "export", "--for", w.Sites[1].Name, "--to", foreign)
	w.refused(w.Sites[0], "no site", "seed", "export", "--for", "atlantis", "--to", empty)

	volume := filepath.Join(disk, "000000.packs")
	data, err := os.ReadFile(volume)
	w.check(err)
	clear(data[len(data)/2:][:4096])
	w.check(os.WriteFile(volume, data, 0o600))
	w.refused(w.Sites[1], foreign+": it was written by another mesh", "seed", "import", foreign)
	w.refused(w.Sites[1], empty+": it has no", "seed", "import", empty)
	w.refused(w.Sites[1], disk+": 1 of its", "seed", "import", foreign, disk)

	before := carried(network)
	network.Heal()
	w.awaitAll(w.Sites[1])
	if crossed := carried(network) - before; crossed > size/4 {
		t.Errorf("%d bytes crossed the link for one bad page", crossed)
	}
}

func TestShippedDisksCountAgainstNoHost(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.run(a, "limit", "set", a.Name+":"+b.Name, "64kbit")
	w.run(a, w.folder("db", 12)...)
	disk := t.TempDir()
	w.export(disk)
	w.awaitStatus(b, "word of the snapshot", func(s *api.SiteStatus) bool { return s.Snapshots.Pending == 1 })
	w.run(b, "quota", "set", "fleet", "--host", "*", "--nightly", "1MiB")
	w.run(b, "seed", "import", disk)
	w.eventually("the snapshot to be listed", func() bool { return len(w.listed(b)) == 1 })
	if all := w.usage(b); len(all) != 1 || all[0].Host != "db" {
		t.Errorf("the usage is %+v", all)
	}
}

func TestShippedDisksLeaveRoomForTheSitesOwnHosts(t *testing.T) {
	w := start(t, 2, 3)
	large, small := w.Sites[0], w.Sites[1]
	w.limitCapacity(small, "200MiB")
	w.run(large, "limit", "set", large.Name+":"+small.Name, "64kbit")
	w.run(large, w.folder("db", 220)...)
	disk := t.TempDir()
	w.export(disk)
	w.refused(small, "for its own hosts", "seed", "import", disk)
	w.run(small, w.folder("web", 8)...)
}

func TestALimitSetWhileASiteIsDownHoldsFromItsStart(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	kill(b.Nodes...)
	w.run(a, "limit", "set", a.Name+":"+b.Name, "64kbit")
	w.run(a, w.folder("db", 30)...)
	w.heal(b)
	w.awaitStatus(b, "the snapshot to wait behind the cap", func(s *api.SiteStatus) bool {
		return s.Replication != nil && s.Replication.QueuedBytes > 20<<20 && s.Replication.Links[0].Limit > 0
	})
}

func TestShippedDisksHoldTheTrashOfADestroyedSite(t *testing.T) {
	t.Parallel()
	const size = 4 << 20
	w := startWith(t, mesh.Config{Sites: 2, Trash: "7d"})
	a, b := w.Sites[0], w.Sites[1]
	var ids []string
	for range 3 {
		w.source = t.TempDir()
		w.change(size)
		ids = append(ids, w.backup(a, "--wait-for", "all"))
	}
	w.destroy(b.Nodes...)
	w.source = t.TempDir()
	w.change(size)
	neverHad := w.backup(a)
	w.run(a, "forget", ids[0], ids[1], neverHad)
	disk := t.TempDir()
	if wrote := w.export(disk, "--all"); wrote.Snapshots != 3 || wrote.Bytes < 3*size || wrote.Bytes >= 4*size {
		t.Fatalf("exported %+v, for a site that had one snapshot of %d bytes and two that are now in the trash", wrote, size)
	}
}

func TestAnExportCountsWhatItsSiteHasYetToFetch(t *testing.T) {
	w := start(t, 3, 3)
	from, third := w.Sites[0], w.Sites[2]
	kill(w.Sites[1].Nodes...)
	w.limitCapacity(from, "1MiB")
	w.change(8 << 20)
	w.backup(third)
	w.awaitStatus(from, "word of the snapshot", func(s *api.SiteStatus) bool { return s.Snapshots.Pending == 1 })
	disk := t.TempDir()
	if got := w.export(disk).Omitted; got.Snapshots != 1 || !slices.Equal(got.Sites, []string{third.Name}) {
		t.Errorf("the export says that it left out %+v", got)
	}
	var rest, own seedReply
	w.check(third.Ask(w.ctx, &rest, "seed", "export", "--for", w.Sites[1].Name, "--to", disk))
	if rest.Omitted.Snapshots != 0 || rest.Bytes < 8<<20 {
		t.Errorf("at the site that has the snapshot, the export gives %+v", rest)
	}
	w.check(from.Ask(w.ctx, &own, "seed", "export", "--for", third.Name, "--to", t.TempDir()))
	if own.Omitted.Snapshots != 0 {
		t.Errorf("for the site that has the snapshot, the export gives %+v", own)
	}
}
