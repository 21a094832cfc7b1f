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
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// rot harms the nodes' volumes through links in another folder, of which no node hears.
func (w *world) rot(h harm, nodes ...*mesh.Node) {
	w.t.Helper()
	for _, n := range nodes {
		volumes, err := filepath.Glob(filepath.Join(n.DataDir, "shards", "*", "*", "*.vol"))
		if len(volumes) == 0 {
			w.t.Fatalf("%s has no volumes (%v)", n.Name, err)
		}
		for _, volume := range volumes {
			link := filepath.Join(n.DataDir, filepath.Base(volume))
			w.check(os.Link(volume, link))
			w.check(h(link))
		}
	}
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
			w.rot(edit(0xff), site.Nodes[1:]...)
			id := w.save(site)
			w.destroy(site.Nodes[0])
			w.expectSource(site, id)
		})
	}
}

// startCopied returns two sites that have a snapshot of the source, and a link that is too slow to copy another.
// rot ruins that snapshot's data on two nodes of the first site.
func startCopied(t *testing.T, text []byte) (w *world, rot func()) {
	w = start(t, 2, 3)
	site, other := w.Sites[0], w.Sites[1]
	w.check(os.WriteFile(filepath.Join(w.source, "text"), text, 0o600))
	w.enlarge()
	w.backup(site, "--wait-for", "all")
	w.heal(site)
	w.run(site, "limit", "set", site.Name, "64kbit")
	w.eventually("the cap to reach the other site", func() bool { return bytes.Contains(w.run(other, "limit", "list"), []byte("64000")) })
	w.change(16 << 20)
	return w, func() {
		w.rot(rewrite(func(volume []byte) { clear(volume[min(len(volume), 2<<20):min(len(volume), 6<<20)]) }), site.Nodes[1:]...)
	}
}

// hexText returns 16 MiB that compress to half.
func hexText() []byte {
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return hex.AppendEncode(nil, data)
}

// loseGoodCopy destroys the first site's node that has no rot, and lifts the cap.
func (w *world) loseGoodCopy() {
	w.t.Helper()
	site, other := w.Sites[0], w.Sites[1]
	if len(w.listed(other)) != 1 {
		w.t.Fatal("the other site has the new snapshot already")
	}
	for _, n := range w.heal(site).Nodes {
		if n.BadShards > 0 {
			w.t.Fatalf("the old data on %s has been read", n.Name)
		}
	}
	w.destroy(site.Nodes[0])
	w.eventually("the cap to be lifted", func() bool { return site.Ask(w.ctx, nil, "limit", "set", site.Name, "10Gbit") == nil })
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
	rot()
	w.backup(w.Sites[0])
	w.loseGoodCopy()
	w.awaitAll(w.Sites[1])
	w.replaceGoodCopy()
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
