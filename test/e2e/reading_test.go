//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// pinAt keeps a site's copy of a snapshot, as a reader does.
func (w *world) pinAt(site *mesh.Site, snapshot string) (release func()) {
	profile, err := config.LoadProfile(w.Profile)
	w.check(err)
	id, err := record.ParseID(snapshot)
	w.check(err)
	connections := rpc.NewClient(profile.Credentials, rpc.Options{Site: site.Name})
	w.t.Cleanup(connections.Close)
	release, err = client.New(site.Name, connections, []string{site.Nodes[0].Address}).Pin(w.ctx, id)
	w.check(err)
	return release
}

func TestACopyThatIsDueToBeDroppedGetsNewReadersOnlyIfNoKeeperAnswers(t *testing.T) {
	p := startPlaced(t, "0s")
	id := p.nights(1)[0]
	readAt := func() string {
		var result struct{ Site string }
		p.check(json.Unmarshal(p.anywhere(p.branch, "restore", id, "--target", t.TempDir(), "--json").LastLine(), &result))
		return result.Site
	}
	if site := readAt(); site != p.branch.Name {
		t.Errorf("the branch's recent copy is read at %s", site)
	}
	defer p.pinAt(p.branch, id)()
	p.backup(p.branch, "--wait-for", "all")
	if site := readAt(); site != p.a.Name {
		t.Errorf("the surplus copy is read at %s", site)
	}
	p.contains(string(p.run(p.branch, "test-restore", "--host", "web")), p.branch.Name)
	kill(slices.Concat(p.a.Nodes, p.b.Nodes)...)
	if site := readAt(); site != p.branch.Name {
		t.Errorf("without the keepers it is read at %q", site)
	}
}

func TestASitesDisksDoNotListTheCopiesThatItHasDropped(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 3, Disks: 1})
	p := placed{w, w.Sites[0], w.Sites[1], w.Sites[2]}
	p.place("default", "--sites", names(p.a, p.b))
	first := p.nights(1)[0]
	p.check(os.RemoveAll(p.source))
	p.check(os.Mkdir(p.source, 0o700))
	p.nights(1)
	p.run(p.branch, "gc")
	from := []string{"--kit", p.Kit}
	for _, node := range p.branch.Nodes {
		from = append(from, "--from", node.Disks[0])
	}
	p.eventually("the disks to record the drop", func() bool {
		said := p.anywhere(p.branch, append([]string{"snapshots", "--json"}, from...)...)
		var listed []struct{ ID string }
		return json.Unmarshal(said.LastLine(), &listed) == nil && len(listed) == 1 && listed[0].ID != first
	})
	p.roams(0, append([]string{"check"}, from...)...)
}

func TestSeedDisksFromTwoSharesAreSaidToBeComplete(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 3})
	east, west, seeded := w.Sites[0], w.Sites[1], w.Sites[2]
	w.place("default", "--sites", names(east, seeded))
	w.place("west", "--host", "west", "--sites", names(west, seeded))
	w.backup(east, "--wait-for", "all")
	w.saveAs(west, w.Profile, "--host", "west", "--wait-for", "all")
	for _, site := range []*mesh.Site{east, west} {
		w.awaitStatus(site, "news of the other's", func(s *api.SiteStatus) bool { return s.Snapshots.Elsewhere == 1 })
	}
	a, b := t.TempDir(), t.TempDir()
	omitted := func(site *mesh.Site, dirs ...string) uint64 {
		var reply seedReply
		w.check(site.Ask(w.ctx, &reply, append([]string{"seed", "export", "--for", seeded.Name, "--all", "--to"}, dirs...)...))
		return reply.Omitted.Snapshots
	}
	w.eventually("both to know who has what", func() bool { return omitted(east, t.TempDir()) == 1 && omitted(west, t.TempDir()) == 1 })
	got := []uint64{omitted(east, a, b), omitted(west, a, b), omitted(east, a, b), omitted(east, a)}
	if want := []uint64{1, 0, 0, 1}; !slices.Equal(got, want) { // The last lacks a disk.
		t.Errorf("the exports omit %v, and not %v", got, want)
	}
}

func TestAnImportWithACentralJobsPathsJoinsThatJob(t *testing.T) {
	w := start(t, 1, 3)
	site, other := w.Sites[0], t.TempDir()
	alice, bob := filepath.Join(w.source, "alice"), filepath.Join(w.source, "bob")
	for _, file := range []string{alice, bob} {
		w.check(os.WriteFile(file, nil, 0o600))
	}
	w.enrolAgent(site, "web")
	w.run(site, "job", "set", "files", "--host", "web", "--path", filepath.Join(w.source, "*"))
	w.runJob(0, site, "files", "web")
	for i, paths := range [][]string{{alice, bob}, {alice}, {other}} {
		var saved struct{ Job string }
		w.check(site.Ask(w.ctx, &saved, append([]string{"backup", "--host", "web", "--dataset", "files", "--time", "2021-12-31 23:00:00"}, paths...)...))
		if central := record.CentralJob("files"); (saved.Job == fmt.Sprintf("%x", central)) != (i == 0) {
			t.Errorf("the import of %s has the job %s", paths, saved.Job)
		}
	}
}

func TestASiteOutsideAFenceRefusesOnlyTheArchivesThatHaveTheHost(t *testing.T) {
	tw := startTwin(t, twinKind{fence: true})
	fenced, open := t.TempDir(), t.TempDir()
	tw.run(tw.a, "export", tw.ids["old"], "--to", fenced)
	tw.run(tw.a, "export", tw.saveAs(tw.a, tw.Profile, "--host", "open"), "--to", open)
	tw.refused(tw.branch, "whose fence allows only", "seed", "import", fenced)
	tw.run(tw.branch, "seed", "import", open)
	tw.run(tw.b, "seed", "import", fenced)
}

func TestAFencedHostsDeletedSourceStaysDeletedAfterAFailover(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 2})
	keeper, other := w.Sites[0], w.Sites[1]
	w.place("hr", "--host", "web", "--sites", keeper.Name, "--only", names(keeper, other), "--copies", "1")
	alice, bob, target := filepath.Join(w.source, "alice"), filepath.Join(w.source, "bob"), t.TempDir()
	for _, file := range []string{alice, bob} {
		w.check(os.WriteFile(file, []byte(file), 0o600))
	}
	w.run(keeper, "backup", alice, bob, "--host", "web")
	w.awaitStatus(other, "news of it", func(s *api.SiteStatus) bool { return s.Snapshots.Elsewhere == 1 })
	w.check(os.Remove(bob))
	w.run(other, "backup", alice, "--host", "web", "--wait-for", "all")
	said := w.anywhere(keeper, "restore-hosts", "web", "--target", target)
	restored := w.list(filepath.Join(target, "web", "default", w.source))
	if !maps.Equal(restored, w.list(w.source)) {
		t.Errorf("it has restored %v: %s", restored, said.Stderr)
	}
}
