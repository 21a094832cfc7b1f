//go:build linux

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func startDisks(t *testing.T, config mesh.Config) *world {
	t.Parallel()
	config.Trash = "0s"
	return startWith(t, config)
}

func (w *world) startAll(nodes ...*mesh.Node) {
	w.t.Helper()
	for _, n := range nodes {
		w.check(n.Start())
	}
}

// stop ends nodes gracefully and together. One that outlived two others by seconds would repair their shards.
func stop(nodes ...*mesh.Node) {
	for _, n := range nodes {
		n.Pause()
	}
	var stopping sync.WaitGroup
	for _, n := range nodes {
		stopping.Go(n.Stop)
	}
	stopping.Wait()
}

// unmount moves folders aside, and leaves empty ones if asked to. Calling mount puts them back.
func (w *world) unmount(leaveEmpty bool, folders ...string) (mount func()) {
	w.t.Helper()
	for _, folder := range folders {
		w.check(os.Rename(folder, folder+".away"))
		if leaveEmpty {
			w.check(os.Mkdir(folder, 0o700))
		}
	}
	return func() {
		for _, folder := range folders {
			w.check(os.RemoveAll(folder))
			w.check(os.Rename(folder+".away", folder))
		}
	}
}

func shardFolders(nodes ...*mesh.Node) (folders []string) {
	for _, n := range nodes {
		folders = append(folders, n.ShardFolders()...)
	}
	return folders
}

func diskOf(s *api.SiteStatus, path string) (found api.DiskStatus) {
	for _, n := range s.Nodes {
		if i := slices.IndexFunc(n.Disks, func(d api.DiskStatus) bool { return d.Path == path }); i >= 0 {
			found = n.Disks[i]
		}
	}
	return found
}

func TestShardsThatWereNotMountedOnThreeNodesAreNotLost(t *testing.T) {
	for name, leaveEmpty := range map[string]bool{"missing": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1, 6)
			site := w.Sites[0]
			id := w.backup(site)
			w.heal(site)
			stop(site.Nodes...) // After a crash the index would wait for the last packs, and each command would take a minute to fail.
			mount := w.unmount(leaveEmpty, shardFolders(site.Nodes[:3]...)...)
			w.startAll(site.Nodes...)
			w.awaitProblem(site, "run: meshvault disk accept-loss --site "+site.Name)
			harness.Run(t, site, nil, "restore", id, "--target", t.TempDir()) // It fails, and so may hide the snapshot.
			harness.Run(t, site, nil, "gc")
			kill(site.Nodes...)
			mount()
			w.heal(site)
			w.awaitAll(site)
		})
	}
}

func TestARestoreSaysAtOnceThatTheDisksAreAwayAndMovesOn(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 2, Nodes: 3, Disks: 1})
	site := w.Sites[0]
	id := w.backup(site, "--wait-for", "all")
	kill(site.Nodes...)
	w.unmount(false, shardFolders(site.Nodes...)...)
	w.startAll(site.Nodes...)
	w.awaitProblem(site, "accept-loss")
	w.refused(site, "is missing", "restore", id, "--target", t.TempDir())
	w.restoresLatest(site, id)
}

func TestAPackThatWasGivenUpReturnsWithItsDisks(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 6, Disks: 1})
	site := w.Sites[0]
	w.backup(site)
	w.heal(site)
	mount := w.unmount(false, shardFolders(site.Nodes[:3]...)...)
	w.awaitProblem(site, "accept-loss")
	w.run(site, "disk", "accept-loss")
	w.eventually("the snapshot to be hidden", func() bool { return len(w.listed(site)) == 0 })
	harness.Run(t, site, nil, "gc")
	mount()
	w.awaitAll(site)
	w.heal(site)
}

func TestAnAcceptedLossIsFetchedAgainOntoNewDisks(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 2, Nodes: 3, Disks: 1})
	site := w.Sites[0]
	w.backup(site, "--wait-for", "all")
	kill(site.Nodes...)
	w.unmount(true, shardFolders(site.Nodes...)...)
	w.startAll(site.Nodes...)
	w.awaitProblem(site, "accept-loss")
	w.run(site, "disk", "accept-loss")
	w.awaitStatus(site, "the data to be back", func(s *api.SiteStatus) bool { return s.Healthy && s.Storage.Packs > 0 })
	w.awaitAll(site)
}

func TestDisksFailAndAreReplacedAddedAndRemovedWhileTheNodeRuns(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 3, Disks: 2})
	site, node := w.Sites[0], w.Sites[0].Nodes[0]
	for range 4 {
		w.backup(site)
	}
	before := w.heal(site)
	failed, kept, added := node.Disks[0], node.Disks[1], filepath.Join(t.TempDir(), "added")
	w.unmount(false, failed)
	s := w.awaitStatus(site, "the rebuild", func(s *api.SiteStatus) bool {
		return s.Healthy && diskOf(s, failed).State == "missing" && diskOf(s, kept).UsedBytes >= int64(before.Storage.Bytes)
	})
	if bad := s.Nodes[0].BadShards; bad == 0 || bad >= s.Storage.Packs || !strings.Contains(strings.Join(s.Warnings, "\n"), failed) {
		t.Fatalf("%d shards of %d packs were rebuilt, with the warnings %q", bad, s.Storage.Packs, s.Warnings)
	}
	w.check(os.Mkdir(failed, 0o700))
	w.awaitStatus(site, "the new disk", func(s *api.SiteStatus) bool { return diskOf(s, failed).State == "ok" })
	w.refused(site, "another node", "disk", "add", node.Name, site.Nodes[1].Disks[0])
	w.run(site, "disk", "add", node.Name, added)
	w.run(site, "disk", "remove", node.Name, kept)
	w.awaitStatus(site, "the disk to be emptied", func(s *api.SiteStatus) bool { return diskOf(s, kept).State == "drained" })
	w.unmount(false, kept)
	w.run(site, "check", "--read-data")
	if after := w.heal(site); after.Nodes[0].BadShards != s.Nodes[0].BadShards {
		t.Fatal("shards were lost with the disk that was removed")
	}
	w.verify(site)
}

// With two other nodes' disks gone, the site has the data only if this one keeps its shards.
func TestANodeThatLosesItsDataFolderKeepsWhatItsDisksHold(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 6, Disks: 2})
	site := w.Sites[0]
	w.backup(site)
	w.heal(site)
	w.destroy(site.Nodes[0])
	w.unmount(false, shardFolders(site.Nodes[1:3]...)...)
	w.startAll(site.Nodes[0])
	w.awaitStatus(site, "the shards to be claimed", func(s *api.SiteStatus) bool {
		return s.Leader != "" && s.Nodes[0].UsedBytes > 0 && diskOf(s, site.Nodes[1].Disks[0]).State == "missing" && s.Storage.Spares >= 1
	})
	w.verify(site)
}

func TestASiteWithNoOtherDoesNotFormAfreshOnEmptyFolders(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 3, Disks: 1})
	site := w.Sites[0]
	w.backup(site)
	stop(site.Nodes...)
	w.deleteStateCopies(site.Nodes...)
	mount := w.unmount(true, site.Nodes[0].DataDir, site.Nodes[1].DataDir, site.Nodes[2].DataDir)
	w.startAll(site.Nodes...)
	w.awaitProblem(site, "the site has run before")
	kill(site.Nodes...)
	mount()
	w.heal(site)
	w.verify(site)
}

func TestASiteComesBackFromItsDisksAtNewAddresses(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 3, Disks: 2})
	site := w.Sites[0]
	w.backup(site)
	kill(site.Nodes...)
	addrs, err := site.Place.FreeAddresses(3)
	w.check(err)
	w.run(site, append([]string{"kit", "rebuild-site", site.Name, "--kit", w.Kit}, addrs...)...)
	for i, n := range site.Nodes {
		n.Address = addrs[i]
		slices.Reverse(n.Disks)
	}
	w.heal(site)
	w.verify(site)
}

func TestASiteOutlastsARack(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 9, Racks: 3})
	site := w.Sites[0]
	for range 4 {
		w.backup(site)
	}
	w.awaitStatus(site, "the promise", func(s *api.SiteStatus) bool {
		return s.Healthy && strings.Contains(s.Storage.Survives, "survives the loss of any one rack")
	})
	kill(slices.DeleteFunc(slices.Clone(site.Nodes), func(n *mesh.Node) bool { return n.Rack != site.Nodes[0].Rack })...)
	w.verify(site)
	w.backup(site)
}

// The three nodes that stop are voters, and those that hold the most.
func TestThreeOfTwelveNodesDownStopNoReadOfPacksThatHaveTheirShards(t *testing.T) {
	w := start(t, 1, 12)
	site := w.Sites[0]
	for i := range 400 {
		w.check(os.WriteFile(filepath.Join(w.source, fmt.Sprint(i)), fmt.Append(nil, i), 0o600))
	}
	id := w.save(site)
	w.saved[id] = w.list(w.source)
	s := w.heal(site)
	var down []*mesh.Node
	slices.SortFunc(s.Nodes, func(a, b api.NodeStatus) int { return int(b.UsedBytes - a.UsedBytes) })
	for _, n := range s.Nodes {
		if !n.Voter || len(down) == 3 {
			continue
		}
		down = append(down, site.Nodes[slices.IndexFunc(site.Nodes, func(m *mesh.Node) bool { return m.Name == n.Name })])
	}
	if len(down) < 3 {
		t.Fatalf("too few voters: %+v", s.Nodes)
	}
	kill(down...)
	w.verify(site)
}

func TestTheFirstReleasesShardsMoveOntoNewDisks(t *testing.T) {
	w, note := startSample(t, "testdata/site-ab4c962.zip")
	for _, n := range w.Nodes() {
		n.Disks = []string{filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")}
	}
	w.startAll(w.Nodes()...)
	w.eventually("the old folders to go", func() bool {
		return !slices.ContainsFunc(w.Nodes(), func(n *mesh.Node) bool {
			_, err := os.Stat(filepath.Join(n.DataDir, "shards"))
			return err == nil
		})
	})
	kill(w.Nodes()...)
	w.source, w.saved = note.Source, note.Saved
	delete(w.saved, note.Trashed)
	for _, site := range w.Sites {
		for _, n := range w.heal(site).Nodes {
			if n.BadShards > 0 {
				t.Errorf("%s has lost %d shards", n.Name, n.BadShards)
			}
		}
		w.verify(site)
		w.run(site, "check", "--read-data")
	}
}
