package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// rebuildOn has the kit write the site's folders for those nodes, which become the site's.
func (w *world) rebuildOn(site *mesh.Site, nodes []*mesh.Node) {
	w.t.Helper()
	args := []string{"kit", "rebuild-site", site.Name, "--kit", w.Kit}
	for _, n := range nodes {
		args = append(args, n.Address)
	}
	site.Nodes = nodes
	w.run(site, args...)
}

func TestTheOldMachinesOfARebuiltSiteHandOverAndStandDown(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a, "--wait-for", "all")
	kill(b.Nodes...)
	leftover := w.backup(a) // Only the old machines have this one.
	first := a.Nodes
	kill(first...)
	old, atOld := w.replace(a, 0)
	second := a.Nodes
	w.launch(b)
	w.heal(a)
	onNew := w.backup(a, "--wait-for", "all")
	w.contains(string(w.anywhere(a, "site", "lost").Stdout), "may have had backups that no other heard of")

	w.launch(old)
	w.awaitDismissal(old, atOld)
	w.contains(string(harness.Exits(t, 0, old, atOld, "status").Stdout), "these are its old machines") // It knows of no others.
	for _, command := range [][]string{
		{"backup", w.source, "--host", "web"}, {"forget", onNew}, {"hold", onNew}, {"ls", "latest", "--host", "web"},
		{"test-restore", "--host", "web"}, {"snapshots"}, {"trash"}, {"gc"}, {"check"}, {"usage"}, {"policy", "list"}, {"credential", "list"},
	} {
		if said := harness.Run(t, old, atOld, command...); said.Exit != 1 || !strings.Contains(string(said.Stderr), "has been rebuilt") {
			t.Errorf("to %v the old machines said %s%s, with exit %d", command, said.Stdout, said.Stderr, said.Exit)
		}
	}
	harness.Exits(t, 0, old, atOld, "restore", leftover+":"+w.source, "--target", t.TempDir())
	harness.Exits(t, 1, old, atOld, "disk", "add", old.Nodes[0].Name, filepath.Join(t.TempDir(), "disk"))
	for range 12 { // The kit's profile has the addresses of both sets of machines.
		w.run(a, "node", "drain", a.Nodes[0].Name, "--undo")
		w.run(a, "ls", onNew)
		if said := harness.Exits(t, 0, a, nil, "status").Stdout; strings.Contains(string(said), "these are its old machines") {
			t.Fatalf("the old machines gave the site's status: %s", said)
		}
	}
	w.verify(b)
	// This lasts long enough for the host to look at the addresses that the site has not named.
	dump := "for i in 1 2 3 4 5 6 7 8; do head -c 6000000 /dev/urandom; sleep 0.6; done"
	var saved struct{ ID string }
	w.check(a.Ask(w.ctx, &saved, "backup", "--host", "db", "--stdin-from-command", "--", "sh", "-c", dump))
	w.run(a, "forget", saved.ID)
	w.eventually("the forget to reach the other site", func() bool { return !slices.Contains(w.listed(b), saved.ID) })
	w.verify(b)
	kill(old.Nodes...)
	w.awaitAll(a)
	w.heal(a)

	// The operator changes their mind, and the first machines fetch what they missed.
	kill(second...)
	w.rebuildOn(a, first)
	w.heal(a)
	w.backup(a, "--wait-for", "all")
	w.awaitAll(a, b)
	w.awaitStatus(b, "nothing to be lost", func(s *api.SiteStatus) bool { return s.Healthy && s.Snapshots.Lost == 0 })
}

// replace rebuilds a site on new machines, of which the last few have the old addresses.
// It returns the old machines that remain, and the environment for a command that is meant for them.
func (w *world) replace(site *mesh.Site, reused int) (old *mesh.Site, atOld []string) {
	w.t.Helper()
	oldKit := filepath.Join(w.t.TempDir(), "kit")
	old, err := site.Twin(site.Place, oldKit)
	w.check(err)
	old.Nodes = old.Nodes[:len(old.Nodes)-reused]
	w.t.Cleanup(func() { kill(old.Nodes...) })
	var nodes []*mesh.Node
	for i, n := range site.Nodes {
		nodes = append(nodes, w.newNode(site, n.Name))
		if i >= len(old.Nodes) {
			nodes[i].Address = n.Address
		}
	}
	w.rebuildOn(site, nodes)
	return old, []string{"MESHVAULT_PROFILE=" + filepath.Join(oldKit, "admin.profile"), "XDG_CACHE_HOME=" + w.t.TempDir()}
}

func (w *world) awaitDismissal(old *mesh.Site, atOld []string) {
	w.t.Helper()
	var last []byte
	defer func() {
		if w.t.Failed() {
			w.t.Logf("the last status: %s", last)
		}
	}()
	w.eventually("the old machines to say that they are no longer needed", func() bool {
		said, err := old.Run(w.ctx, atOld, "status", "--old-machines")
		last = said.Stdout
		return err == nil && strings.Contains(string(last), "stop them for good")
	})
}

func TestOldMachinesHandOverAlthoughTheNewOnesHaveOneOfTheirAddresses(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			w := start(t, 2, nodes)
			a, b := w.Sites[0], w.Sites[1]
			w.backup(a, "--wait-for", "all")
			kill(b.Nodes...)
			w.backup(a) // Only the old machines have this one.
			kill(a.Nodes...)
			old, atOld := w.replace(a, 1)
			w.launch(b)
			w.heal(a)

			kill(a.Nodes[0]) // Its name is not for an old machine to take.
			w.launch(old)
			w.awaitAll(b)
			w.launch(a)
			w.awaitDismissal(old, atOld)
			for range 12 { // The old profile has the address of one new machine.
				w.contains(string(harness.Exits(t, 0, old, atOld, "status", "--old-machines").Stdout), "these are its old machines")
			}
			kill(old.Nodes...)
			w.heal(a)
			w.backup(a, "--wait-for", "all")
			w.awaitAll(a)
			w.verify(a)
		})
	}
}

// withLoneTrash returns two sites, and a snapshot that only the first has, in its trash. Both are down.
func withLoneTrash(t *testing.T) (w *world, id string) {
	t.Parallel()
	w = startWith(t, mesh.Config{Sites: 2, Nodes: 3, Trash: "168h"})
	w.backup(w.Sites[0], "--wait-for", "all")
	kill(w.Sites[1].Nodes...)
	id = w.backup(w.Sites[0])
	w.run(w.Sites[0], "forget", id)
	kill(w.Sites[0].Nodes...)
	return w, id
}

func TestOldMachinesHandOverTheirTrash(t *testing.T) {
	w, id := withLoneTrash(t)
	a, b := w.Sites[0], w.Sites[1]
	old, atOld := w.replace(a, 0)
	w.launch(b)
	w.heal(a)

	w.launch(old)
	w.awaitDismissal(old, atOld)
	for _, command := range [][]string{{"forget"}, {"hold", "--remove"}} {
		if said := harness.Exits(t, 1, old, atOld, append(command, w.listed(b)[0])...).Stderr; !strings.Contains(string(said), "has been rebuilt") {
			t.Errorf("to %v the old machines said %s", command, said)
		}
	}
	kill(old.Nodes...)
	w.undelete(id)
}

func TestTheTrashCountsAsOnlyThereAndARetiredSiteHandsItOver(t *testing.T) {
	w, id := withLoneTrash(t)
	a, b := w.Sites[0], w.Sites[1]
	w.launch(a)
	w.heal(b)
	w.awaitStatus(b, "the trash to count", func(s *api.SiteStatus) bool {
		return len(s.Peers) == 1 && s.Peers[0].OnlyThere == 1 && s.Peers[0].InTrash == 1 && s.Peers[0].Unread == 0
	})
	kill(a.Nodes...)
	w.eventually("the retirement", func() bool { return b.Ask(w.ctx, nil, "site", "retire", a.Name) == nil })
	if said := harness.Exits(t, 0, b, nil, "site", "lost").Stderr; !strings.Contains(string(said), "1 snapshot in the trash") {
		t.Errorf("site lost said %q", said)
	}
	w.awaitStatus(b, "nothing to be awaited", func(s *api.SiteStatus) bool {
		return s.Healthy && s.Snapshots.TrashLost == 1 && s.Replication != nil && s.Replication.Fresh+s.Replication.Backlog == 0
	})

	w.launch(a)
	w.awaitStatus(b, "the retired site to be heard", func(s *api.SiteStatus) bool { return len(s.Peers) == 1 && s.Peers[0].InContact })
	w.eventually("the list to be empty", func() bool {
		said := harness.Run(t, b, nil, "site", "lost")
		return said.Exit == 0 && string(said.LastLine()) == "[]" && len(said.Stderr) == 0
	})
	kill(a.Nodes...)
	w.run(b, "undelete", id)
	w.verify(b)
}

func TestASiteThatLostAFounderMovesWithItsData(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	w.grow(site)
	founder := site.Nodes[0]
	w.run(site, "node", "drain", founder.Name, "--wait")
	kill(founder)
	site.Nodes = without(site, founder)
	w.eventually("the removal", func() bool { return site.Ask(w.ctx, nil, "node", "remove", founder.Name) == nil })
	w.heal(site)

	kill(site.Nodes...)
	for _, n := range site.Nodes {
		n.Address = w.newNode(site, n.Name).Address
	}
	w.rebuildOn(site, site.Nodes)
	w.heal(site)
	w.verify(site)
}

func TestNodesThatHaveMovedAreNotCalledDownWhileTheyWait(t *testing.T) {
	w := start(t, 1, 5)
	site := w.Sites[0]
	kill(site.Nodes...)
	survivors := site.Nodes[:3]
	for _, n := range survivors {
		n.Address = w.newNode(site, n.Name).Address
	}
	w.rebuildOn(site, survivors)
	w.launch(site)
	w.awaitStatus(site, "the survivors to be shown where they are", func(s *api.SiteStatus) bool {
		shown := 0
		for i, n := range s.Nodes {
			if i < len(survivors) && n.State == api.NodeWaiting && n.Addr == survivors[i].Address || i >= len(survivors) && n.State == api.NodeDown {
				shown++
			}
		}
		return shown == 5
	})
}

func TestANodeFromAnOlderCopyOfTheKitJoinsARebuiltSite(t *testing.T) {
	w := start(t, 1, 3)
	site, spare := w.Sites[0], t.TempDir()
	w.backup(site)
	w.check(os.CopyFS(filepath.Join(spare, "recovery"), os.DirFS(filepath.Join(w.Kit, "recovery"))))
	stop(site.Nodes...)
	w.run(site, "kit", "rebuild-site", site.Name, "--kit", w.Kit)
	w.heal(site)

	old := site.Nodes[2]
	w.destroy(old)
	site.Nodes[2] = w.newNode(site, old.Name)
	w.run(site, "node", "replace", old.Name, site.Nodes[2].Address, "--kit", spare)
	folder := filepath.Join(w.Kit, "nodes", old.Name)
	w.check(errors.Join(os.RemoveAll(folder), os.Rename(filepath.Join(spare, "nodes", old.Name), folder)))
	if got, want := w.config(site.Nodes[2]).Installation, w.config(site.Nodes[0]).Installation; got != want {
		t.Fatalf("the replacement is of rebuild %d, and the site of %d", got, want)
	}
	w.heal(site)
	w.verify(site)
}

func TestAReplacementTakesNoPartInARebuildThatWasNeverUsed(t *testing.T) {
	w := start(t, 1, 3)
	site, other := w.Sites[0], t.TempDir()
	w.backup(site)
	w.check(os.CopyFS(filepath.Join(other, "recovery"), os.DirFS(filepath.Join(w.Kit, "recovery"))))
	w.run(site, "kit", "rebuild-site", site.Name, "--kit", other)

	// With two of three gone, no replacement can wait for most of the nodes that its folder names.
	w.destroy(site.Nodes[1:]...)
	w.eventually("the site to be recovered", func() bool {
		return site.Ask(w.ctx, nil, "node", "recover", "--without", site.Nodes[1].Name+","+site.Nodes[2].Name, "--kit", other) == nil
	})
	for i := 1; i < len(site.Nodes); i++ {
		n := w.newNode(site, site.Nodes[i].Name)
		site.Nodes[i] = n
		w.run(site, "node", "replace", n.Name, n.Address, "--kit", other)
		folder := filepath.Join(w.Kit, "nodes", n.Name)
		w.check(errors.Join(os.RemoveAll(folder), os.Rename(filepath.Join(other, "nodes", n.Name), folder)))
		if got := w.config(n).Installation; got != 0 {
			t.Fatalf("the replacement is of rebuild %d, so it would keep away from a site that has few nodes left", got)
		}
	}
	w.heal(site)
	w.verify(site)
}
