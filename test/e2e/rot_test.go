//go:build linux

package e2e

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// volumes returns the files that hold the nodes' shards.
func (w *world) volumes(nodes ...*mesh.Node) (paths []string) {
	w.t.Helper()
	for _, n := range nodes {
		found, err := filepath.Glob(filepath.Join(n.DataDir, "shards", "*", "*", "*.vol"))
		if len(found) == 0 {
			w.t.Fatalf("%s has no volumes (%v)", n.Name, err)
		}
		paths = append(paths, found...)
	}
	return paths
}

// rot harms a volume through a link in another folder, of which no node hears.
// The volume's node is paused meanwhile, since it would notice a file that is newer for a moment.
func (w *world) rot(volume string, h harm) {
	w.t.Helper()
	link := filepath.Join(w.t.TempDir(), "link")
	w.check(os.Link(volume, link))
	nodes := w.Nodes()
	n := nodes[slices.IndexFunc(nodes, func(n *mesh.Node) bool { return strings.HasPrefix(volume, n.DataDir+"/") })]
	n.Pause()
	defer n.Resume()
	w.eventually("the node to stand still", n.Paused)
	w.check(h(link))
}

func TestABackupIsNotConfirmedOnSilentRotInTwoCopies(t *testing.T) {
	for name, size := range map[string]int{"small": 1 << 20, "large": 100 << 20} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1, 3)
			site := w.Sites[0]
			w.change(size)
			w.enlarge()
			w.backup(site)
			w.heal(site) // so that no shard lands later, unharmed
			for _, volume := range w.volumes(site.Nodes[1:]...) {
				w.rot(volume, edit(0xff))
			}
			id := w.save(site)
			w.destroy(site.Nodes[0])
			w.expectSource(site, id)
		})
	}
}

// startCopied returns two sites that have two snapshots of the source.
// rot ruins data of both on two nodes of the first site, and spares the folders' lists that the next backup builds on.
func startCopied(t *testing.T, text []byte) (w *world, rot func()) {
	w = start(t, 2, 3)
	site := w.Sites[0]
	w.check(os.WriteFile(filepath.Join(w.source, "text"), text, 0o600))
	w.enlarge()
	w.backup(site, "--wait-for", "all")
	w.heal(site)
	sizes := map[string]int64{}
	for _, volume := range w.volumes(site.Nodes[1:]...) {
		info, err := os.Stat(volume)
		w.check(err)
		sizes[volume] = info.Size()
	}
	w.backup(site, "--wait-for", "all") // The first backup's lists may lie anywhere among its data. These lie beyond it.
	w.heal(site)
	return w, func() {
		for volume, size := range sizes {
			if size >= 1<<20 {
				w.rot(volume, rewrite(func(data []byte) { clear(data[size/4 : size/2]) }))
			}
		}
	}
}

// hexText returns 16 MiB that compress to half.
func hexText() []byte {
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return hex.AppendEncode(nil, data)
}

// loseGoodCopy destroys the first site's node that has no rot.
func (w *world) loseGoodCopy() {
	w.t.Helper()
	site := w.Sites[0]
	for _, n := range w.heal(site).Nodes {
		if n.BadShards > 0 {
			w.t.Fatalf("the old data on %s has been read", n.Name)
		}
	}
	w.destroy(site.Nodes[0])
}

// replaceGoodCopy starts that node empty, and expects both sites to come to restore every snapshot.
func (w *world) replaceGoodCopy() {
	w.t.Helper()
	site := w.Sites[0]
	w.check(site.Nodes[0].Start())
	w.eventually("the site to find the rot and mend it", func() bool {
		var found api.CheckResponse
		return site.Ask(w.ctx, &found, "check", "--read-data") == nil && len(found.SkippedNodes) == 0
	})
	if !slices.ContainsFunc(w.heal(site).Nodes, func(n api.NodeStatus) bool { return n.BadShards > 0 }) {
		w.t.Fatal("there was no rot")
	}
	w.awaitAll(w.Sites...)
}

func TestABackupOnRotInDataThatAnotherSiteHasSurvivesTheLossOfANode(t *testing.T) {
	w, rot := startCopied(t, hexText())
	site, other := w.Sites[0], w.Sites[1]
	w.run(site, "limit", "set", site.Name, "64kbit")
	w.eventually("the cap to reach the other site", func() bool { return bytes.Contains(w.run(other, "limit", "list"), []byte("64000")) })
	rot()
	w.change(16 << 20)
	w.backup(site)
	w.loseGoodCopy()
	if len(w.listed(other)) != 2 {
		t.Fatal("the other site has the new snapshot already")
	}
	w.eventually("the cap to be lifted", func() bool { return site.Ask(w.ctx, nil, "limit", "set", site.Name, "10Gbit") == nil })
	w.awaitAll(other)
	w.replaceGoodCopy()
}

// The site stores edits as patches on the old data. Their upload reads one copy of that, and would
// find the rot by chance. So here the rot comes afterwards, which leaves the disks in the same state.
func startPatchedOnRot(t *testing.T) *world {
	text := hexText()
	w, rot := startCopied(t, text)
	for at := 0; at < len(text); at += 64 << 10 {
		text[at] = '!'
	}
	w.check(os.WriteFile(filepath.Join(w.source, "text"), text, 0o600))
	kill(w.Sites[1].Nodes...) // so that it copies none of the edits
	w.backup(w.Sites[0])
	w.heal(w.Sites[0])
	rot()
	return w
}

func TestPatchesOnRotInDataThatAnotherSiteHasSurviveTheLossOfANode(t *testing.T) {
	w := startPatchedOnRot(t)
	w.loseGoodCopy()
	w.restart(w.Sites[1])
	w.awaitAll(w.Sites[1], w.Sites[0])
	w.replaceGoodCopy()
}

func TestPatchesOnRotReachAnotherSiteWhileADiskIsAway(t *testing.T) {
	w := startPatchedOnRot(t)
	site := w.Sites[0]
	stop(site.Nodes...) // so that no node can send the edits from its memory
	mount := w.unmount(false, shardFolders(site.Nodes[0])...)
	w.startAll(site.Nodes...)
	w.awaitProblem(site, "is missing")
	w.restart(w.Sites[1])
	w.awaitAll(w.Sites[1])
	mount()
	w.heal(site)
	w.awaitAll(site)
}

func TestTheAgeOfTheOldestUncheckedPageOutlastsRestartsAndWrongClocks(t *testing.T) {
	const day = 24 * time.Hour
	w := start(t, 1, 3)
	site := w.Sites[0]
	n := site.Nodes[0]
	w.backup(site)
	ranFor := func(age time.Duration) {
		n.Stop()
		w.check(os.WriteFile(filepath.Join(n.DataDir, "scrub.json"), fmt.Appendf(nil, `{"ran_ns": %d}`, age), 0o600))
	}
	ranFor(29 * day)
	least := (29 * day).Seconds()
	for _, offset := range []string{"9000h", "-9000h"} {
		w.check(n.Start(clock.OffsetVariable + "=" + offset))
		if age := w.heal(site).Storage.OldestUncheckedSeconds; age < least || age > least+time.Hour.Seconds() {
			t.Fatalf("with the clock off by %s, the age is %.0f s, and was %.0f s", offset, age, least)
		}
		least = w.awaitStatus(site, "the age to grow", func(s *api.SiteStatus) bool { return s.Storage.OldestUncheckedSeconds > least+5 }).Storage.OldestUncheckedSeconds
		n.Stop()
	}
	ranFor(31 * day)
	w.check(n.Start())
	w.awaitProblem(site, "the scrub of "+n.Name+" is late")
	w.run(site, "check", "--read-data")
	if age := w.heal(site).Storage.OldestUncheckedSeconds; age > time.Hour.Seconds() {
		t.Errorf("after a check, the age is %.0f s", age)
	}
}
