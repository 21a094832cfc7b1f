//go:build linux

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestARetiredSiteLeavesItToAMemberToSayWhatIsLost(t *testing.T) {
	w := start(t, 2, 3)
	gone, stays := w.Sites[0], w.Sites[1]
	w.run(gone, "limit", "set", gone.Name+":"+stays.Name, "64kbit")
	w.run(gone, w.folder("db", 12)...)
	if said := harness.Exits(t, 0, stays, nil, "site", "retire", gone.Name, "--force").Stderr; !strings.Contains(string(said), "whole of 1 snapshot") {
		t.Errorf("the retirement said %q", said)
	}
	w.awaitProblem(gone, "has been retired")
	var lost []api.Brief
	result := w.anywhere(gone, "site", "lost", "--json")
	if err := json.Unmarshal(result.Stdout, &lost); err != nil || len(lost) != 1 {
		t.Errorf("site lost said %s%s", result.Stdout, result.Stderr)
	}
	if held := w.anywhere(gone, "hold", lost[0].ID.String()); held.Exit != 4 || !strings.Contains(string(held.Stderr), "only a retired site") {
		t.Errorf("the hold ended with %d: %s", held.Exit, held.Stderr)
	}
	w.refused(stays, "is held", "forget", lost[0].ID.String())
	w.check(w.anywhere(gone, "site", "add", gone.Name, "--kit", w.Kit).Err())
}

func TestARetiredSiteTakesNoBackupsWhileAMemberIsDown(t *testing.T) {
	w := start(t, 3, 3)
	a, b, gone := w.Sites[0], w.Sites[1], w.Sites[2]
	w.backup(a, "--wait-for", "all")
	w.run(a, "site", "retire", gone.Name, "--force")
	w.awaitProblem(gone, "has been retired")
	kill(slices.Concat(b.Nodes, gone.Nodes)...)
	w.launch(gone)
	w.awaitStatus(gone, "a leader", func(s *api.SiteStatus) bool { return s.Leader != "" })
	w.refused(gone, "is retired, and takes no backups", "backup", w.source, "--host", "web")
}

func TestEmptiedFoundersWaitForASiteThatWasAddedLater(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	added := w.addSite("lagos")
	w.backup(a, "--wait-for", "all")
	for _, n := range slices.Concat(a.Nodes, b.Nodes) {
		w.eventually("the note of "+n.Name, func() bool { return len(w.config(n).LastRun().Peers) == 2 })
	}
	kill(added.Nodes...)
	w.destroy(slices.Concat(a.Nodes, b.Nodes)...)
	w.launch(a, b)
	w.awaitProblem(a, "has yet to get the catalog of "+added.Name)
	w.launch(added)
	w.heal(a)
	w.verify(a)
}

func TestASoleSiteDoesNotStartEmptyOnOtherFolders(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	w.eventually("the note", func() bool { return w.config(site.Nodes[0]).LastRun().Stored })
	kill(site.Nodes...)
	for _, n := range site.Nodes {
		n.DataDir += "-slip"
	}
	w.launch(site)
	w.awaitProblem(site, "to start an empty site, delete")
}

func TestDisksOfADestroyedSiteOutlastACollectionBetweenThem(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.run(a, "limit", "set", a.Name+":"+b.Name, "64kbit")
	w.change(12 << 20)
	id, disks := w.backup(a), []string{t.TempDir(), t.TempDir()}
	w.export(disks...)
	w.awaitStatus(b, "word of the snapshot", func(s *api.SiteStatus) bool { return s.Snapshots.Pending == 1 })
	w.destroy(a.Nodes...)
	w.run(b, "site", "retire", a.Name, "--force")

	// Which disk has which pack is chance. So each pack comes by itself, and one of them has the manifest.
	var volumes, packs []string
	const magic = "MVSEED\x00\x01"
	for _, disk := range disks {
		if data, err := os.ReadFile(filepath.Join(disk, "000000.packs")); err == nil {
			volumes, packs = append(volumes, filepath.Join(disk, "000000.packs")), append(packs, strings.Split(string(data), magic)[1:]...)
		}
	}
	for _, pack := range packs {
		w.check(os.WriteFile(volumes[0], []byte(magic+pack), 0o600))
		harness.Run(t, b, nil, "seed", "import", filepath.Dir(volumes[0])) // It may miss the other packs of its label.
		w.run(b, "gc")
	}
	w.eventually("the snapshot", func() bool { return slices.Contains(w.listed(b), id) })
	w.verify(b)
}

func TestALostSnapshotHoldsNothingBackOnceAllDisksHaveCome(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.run(a, "limit", "set", a.Name+":"+b.Name, "64kbit")
	disks := []string{t.TempDir(), t.TempDir()}
	w.export(disks...)
	w.run(a, w.folder("db", 12)...)
	w.awaitStatus(b, "word of the snapshot", func(s *api.SiteStatus) bool { return s.Snapshots.Pending == 1 })
	w.destroy(a.Nodes...)
	w.run(b, "site", "retire", a.Name, "--force")
	w.run(b, "seed", "import", disks[0])
	w.run(b, "seed", "import", disks[1])
	var collected api.Collection
	if w.check(b.Ask(w.ctx, &collected, "gc")); len(collected.Blocked) > 0 {
		t.Errorf("the collection says %+v", collected)
	}
}

func TestAnExportForASiteThatIsOutOfContactLeavesNothingOut(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a, "--wait-for", "all")
	w.destroy(b.Nodes...)
	w.awaitStatus(a, "the loss of contact", func(s *api.SiteStatus) bool { return len(s.Peers) == 1 && !s.Peers[0].InContact })
	disk := t.TempDir()
	if said := harness.Exits(t, 0, a, nil, "seed", "export", "--for", b.Name, "--to", disk, "--backlog").Stdout; !strings.Contains(string(said), `"backlog_only"`) {
		t.Errorf("the export of the backlog said %q", said)
	}
	for _, args := range [][]string{{disk}, {t.TempDir(), "--all"}} {
		if all := w.export(args...); all.Snapshots != 1 || all.Bytes < 1<<20 {
			t.Errorf("with %v it wrote %+v", args, all)
		}
	}
}

func TestAWipedSiteThatIsCutOffIsRebuilding(t *testing.T) {
	w, _ := cutOff(t, 0, 1<<10)
	site := w.Sites[1]
	w.destroy(site.Nodes...)
	w.launch(site)
	w.eventually("the site to form", func() bool { return harness.Run(t, site, nil, "snapshots").Exit == 0 })
	w.refused(site, "is rebuilding", "site", "lost") // That waits for longer than a new site would.
}

func TestAnExportPassesOverASiteThatIsRebuilding(t *testing.T) {
	w := start(t, 3, 3)
	a, b, c := w.Sites[0], w.Sites[1], w.Sites[2]
	kill(c.Nodes...)
	w.backup(b)
	w.destroy(a.Nodes...)
	w.launch(a)
	w.awaitProblem(a, "is rebuilding") // It stays so until it hears from the third.
	disk := t.TempDir()
	w.refused(a, "is rebuilding", "seed", "export", "--for", c.Name, "--to", disk)
	if result := w.anywhere(a, "seed", "export", "--for", c.Name, "--to", disk); !strings.Contains(string(result.Stdout), "1 snapshot at "+b.Name) {
		t.Fatalf("the export said %s%s", result.Stdout, result.Stderr)
	}

	volume := filepath.Join(disk, "000000.packs")
	info, err := os.Stat(volume)
	w.check(err)
	w.check(os.Truncate(volume, info.Size()-1))
	w.refused(b, "has lost the end of 000000.packs", "seed", "export", "--for", c.Name, "--to", disk)
}

func TestTheKitFollowsANodeThatWasAdded(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	added := w.grow(a, "--rack", "cellar")
	w.run(a, "node", "replace", added.Name, "--kit", w.Kit)
	if rack := w.config(added).Rack; rack != "cellar" {
		t.Errorf("its replacement is in rack %q", rack)
	}
	path := filepath.Join(t.TempDir(), "profile")
	w.run(a, "kit", "admin", "bo", "--kit", w.Kit, "--out", path)
	profile, err := config.LoadProfile(path)
	w.check(err)
	w.run(b, "kit", "rebuild-site", b.Name, "--kit", w.Kit)
	for _, addrs := range [][]string{profile.Sites[0].Nodes, w.config(b.Nodes[0]).Peers[0].Nodes} {
		if !slices.Contains(addrs, added.Address) {
			t.Errorf("%s is not among %v", added.Address, addrs)
		}
	}
}

func TestTwoSitesThatHaveBothMovedFindEachOther(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a, "--wait-for", "all")
	w.backup(b, "--wait-for", "all")
	move := func(site *mesh.Site) []string {
		kill(site.Nodes...)
		args := []string{"kit", "rebuild-site", site.Name, "--kit", w.Kit}
		for _, n := range site.Nodes {
			n.Address = w.newNode(site, n.Name).Address
			args = append(args, n.Address)
		}
		return args
	}
	first, second := move(a), move(b)
	for _, args := range [][]string{first, second, first} {
		w.run(a, args...)
	}
	w.heal(a)
	w.heal(b)
	w.backup(a, "--wait-for", "all")
	w.awaitAll(a, b)
}
