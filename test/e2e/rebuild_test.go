//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

func (w *world) launch(sites ...*mesh.Site) {
	w.t.Helper()
	for _, site := range sites {
		for _, n := range site.Nodes {
			w.check(n.Start())
		}
	}
}

// anywhere runs a command without --site, from a host at the given one.
func (w *world) anywhere(from *mesh.Site, args ...string) proc.Result {
	w.t.Helper()
	result, err := from.Place.Run(w.ctx, from.Command(nil, args...))
	w.check(err)
	return result
}

// restoresLatest demands that "latest", without --site, is the given snapshot.
func (w *world) restoresLatest(from *mesh.Site, id string) {
	w.t.Helper()
	target := w.t.TempDir()
	result := w.anywhere(from, "restore", "latest:"+w.source, "--host", "web", "--target", target)
	if result.Exit != 0 || !maps.Equal(w.list(target), w.saved[id]) {
		w.t.Fatalf("latest is not %.8s: exit %d, %s", id, result.Exit, result.Stderr)
	}
}

// holders returns, by snapshot, the sites that one site counts as copies.
func (w *world) holders(site *mesh.Site) map[string][]string {
	w.t.Helper()
	var snapshots []struct {
		ID    string
		Sites []string
	}
	w.check(site.Ask(w.ctx, &snapshots, "snapshots"))
	holders := map[string][]string{}
	for _, s := range snapshots {
		holders[s.ID] = s.Sites
	}
	return holders
}

func TestAnEmptySiteThatIsCutOffSaysSoAndTakesBackups(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	for range 3 {
		w.backup(a, "--wait-for", "all")
	}
	kill(b.Nodes...)
	w.destroy(a.Nodes...)
	w.launch(a)
	w.awaitProblem(a, "is rebuilding")

	for _, command := range []string{"snapshots", "site lost", "policy list", "trash", "credential list", "ls latest"} {
		if said := harness.Run(t, a, nil, strings.Fields(command)...).Stderr; !strings.Contains(string(said), "is rebuilding") {
			t.Errorf("%s said %q", command, said)
		}
	}
	w.refused(a, "is rebuilding", "policy", "apply")
	newest := w.backup(a)
	if s := w.awaitProblem(a, "is rebuilding"); s.Healthy || !s.Rebuilding {
		t.Errorf("the status is %+v", s)
	}

	w.launch(b)
	w.heal(a)
	w.verify(a) // at once, since it is healthy
	w.restoresLatest(a, newest)
}

// startTwoOfThree founds a mesh of three sites, and starts two of them in turn, with one backup.
func startTwoOfThree(t *testing.T) (w *world, first, second, third *mesh.Site) {
	w = start(t, 1, 3)
	dir := t.TempDir()
	addrs, err := w.Sites[0].Place.FreeAddresses(9)
	w.check(err)
	description := ""
	for i, name := range []string{"a", "b", "c"} {
		description += fmt.Sprintf("[[site]]\nname = %q\nnodes = [%q, %q, %q]\n", name, addrs[3*i], addrs[3*i+1], addrs[3*i+2])
	}
	w.check(os.WriteFile(filepath.Join(dir, "mesh.toml"), []byte(description), 0o600))
	w.Kit = filepath.Join(dir, "kit")
	w.Profile = filepath.Join(w.Kit, "admin.profile")
	w.check(w.anywhere(w.Sites[0], "init", filepath.Join(dir, "mesh.toml"), "--out", w.Kit).Err())

	founder := func(name string) *mesh.Site {
		site := new(*w.Sites[0])
		site.Name, site.Nodes = name, nil
		for i := range 3 {
			site.Nodes = append(site.Nodes, w.newNode(site, fmt.Sprintf("%s-%d", name, i+1)))
		}
		return site
	}
	first, second = founder("a"), founder("b")
	w.launch(first)
	w.awaitProblem(first, "site is-new")
	w.backup(first)
	w.run(first, "site", "is-new", first.Name)
	w.heal(first)
	w.run(first, "policy", "set", "all", "--host", "*", "--keep-last", "3")
	w.verify(first)

	w.heal(second)
	return w, first, second, founder("c")
}

func TestAFirstSiteIsHealthyOnAnOperatorsWordAndASecondOnMeetingIt(t *testing.T) {
	w, _, second, _ := startTwoOfThree(t)
	w.verify(second)
}

func TestAWipedSiteIsNotNewForMeetingOneThatNeverKnewIt(t *testing.T) {
	t.Parallel()
	for name, newFolders := range map[string]bool{"with its own folders": false, "with those of a rebuild": true} {
		t.Run(name, func(t *testing.T) {
			w, first, second, third := startTwoOfThree(t)
			kill(second.Nodes...)
			w.destroy(first.Nodes...)
			w.launch(third)
			w.awaitProblem(third, "site is-new")
			w.run(third, "site", "is-new", third.Name)
			w.heal(third)
			if newFolders {
				w.rebuildOn(first, first.Nodes)
			}

			w.launch(first)
			w.eventually("the site to have the other's catalog", func() bool { return harness.Run(t, first, nil, "site", "lost").Exit == 0 })
			w.contains(string(harness.Exits(t, 0, first, nil, "site", "lost").Stderr), "is rebuilding") // That waits for the silent site.
			w.awaitProblem(first, "has yet to get the catalog of b")
			w.launch(second)
			w.heal(first)
			w.verify(first)
		})
	}
}

func TestAWipedSiteIsRebuildingWhileTheOthersAreStopped(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	id := w.backup(a, "--wait-for", "all")
	kill(b.Nodes...)
	w.destroy(a.Nodes...)
	for _, n := range a.Nodes { // The folders become as an earlier release's kit had them.
		w.check(os.RemoveAll(w.config(n).LastRunFile()))
		mark := "This node's site had never run. The node removes this file. Written " + time.Now().UTC().Format(time.RFC3339)
		w.check(os.WriteFile(filepath.Join(w.config(n).Dir, "first-start"), []byte(mark), 0o600))
	}
	w.launch(a)
	w.eventually("the site to form", func() bool { return harness.Run(t, a, nil, "snapshots").Exit == 0 })
	w.refused(a, "is rebuilding", "site", "lost") // That waits for longer than a sole site would.
	for exit, commands := range [][][]string{{{"snapshots"}}, {{"trash"}, {"ls", "latest", "--host", "web"}, {"ls", id}}} {
		for _, command := range commands {
			if said := harness.Run(t, a, nil, command...); said.Exit != exit || !strings.Contains(string(said.Stderr), "is rebuilding") {
				t.Errorf("%v said %q, with exit %d", command, said.Stderr, said.Exit)
			}
		}
	}
	w.awaitProblem(a, "is rebuilding")
	w.launch(b)
	w.heal(a)
	w.verify(a)
}

func TestTheFirstSiteIsRebuiltAfterASecondWasAdded(t *testing.T) {
	t.Parallel()
	for _, folders := range []string{"as they were", "from the kit"} {
		t.Run(folders, func(t *testing.T) {
			w := start(t, 1, 3)
			first := w.Sites[0]
			w.backup(first)
			second := w.addSite("lagos")
			w.verify(second)
			for _, n := range first.Nodes {
				w.eventually("the note of "+n.Name, func() bool { return len(w.config(n).LastRun().Peers) == 1 })
			}

			w.destroy(first.Nodes...)
			if folders == "from the kit" {
				w.run(second, "kit", "rebuild-site", first.Name, "--kit", w.Kit)
			}
			kill(second.Nodes...)
			w.launch(first)
			w.awaitProblem(first, "is rebuilding")
			w.refused(first, "is rebuilding", "site", "lost") // That waits for longer than a lone site would.
			w.launch(second)
			w.heal(first)
			w.verify(first)
			w.backup(first, "--wait-for", "all")
			w.verify(second)
		})
	}
}

func TestANewcomerThatIsCutOffIsNotAllSites(t *testing.T) {
	w := start(t, 1, 3)
	added := w.sponsor("lagos")
	kill(w.Sites[0].Nodes...)
	w.launch(added)
	w.awaitProblem(added, "is rebuilding")
	w.refused(added, "is rebuilding", "site", "is-new", added.Name) // That waits for longer than a founder would.
	w.awaitProblem(added, "is rebuilding")
	w.change(1 << 20)
	harness.Exits(t, 4, added, nil, "backup", w.source, "--host", "web", "--wait-for", "all", "--wait-timeout", "1s")
}

func TestASiteIsAddedAgainIfItsSponsorLostTheRecord(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a, "--wait-for", "all")
	added := w.addSite("lagos")
	w.destroy(slices.Concat(a.Nodes, b.Nodes, added.Nodes)...)
	clear(w.saved)
	w.launch(w.Sites...)
	w.awaitProblem(added, "meshvault site add "+added.Name)
	w.heal(a)
	w.run(a, "site", "add", added.Name, "--kit", w.Kit)
	w.heal(added)
	w.backup(added, "--wait-for", "3")
	w.verify(b)
}

// The second site is far behind the first in its count of records, and has not heard of the host's last backup.
func TestLatestFollowsAHostThatFailsOverInAPartition(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	kill(b.Nodes...)
	for range 10 {
		w.backup(a)
	}
	kill(a.Nodes...)
	w.heal(b)
	newest := w.backup(b)
	w.heal(a)
	w.restoresLatest(a, newest)
}

func TestLatestComesFromWhicheverSiteHasIt(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	older := w.backup(a, "--wait-for", "all")
	w.run(a, "limit", "set", a.Name, "64kbit")
	w.change(64 << 20)
	newest := w.backup(b)
	w.restoresLatest(a, newest)

	w.awaitStatus(a, "word of the newest", func(s *api.SiteStatus) bool { return s.Snapshots.Pending == 1 })
	kill(b.Nodes...)
	result := w.anywhere(a, "ls", "latest", "--host", "web")
	if said := string(result.Stderr); result.Exit != 1 || !strings.Contains(said, newest[:8]) || !strings.Contains(said, "can be had is "+older[:8]) {
		t.Errorf("with the newest out of reach: exit %d, %s", result.Exit, said)
	}

	w.destroy(b.Nodes...)
	w.run(a, "limit", "set", a.Name, "20Mbit")
	w.heal(b)
	s := w.awaitStatus(a, "word of the loss", func(s *api.SiteStatus) bool { return s.Snapshots.Lost == 1 && s.Replication != nil })
	if r := s.Replication; s.Snapshots.Pending != 0 || r.ETASeconds > 0 {
		t.Errorf("the site still expects what nobody has: %+v, %+v", s.Snapshots, r)
	}
	w.run(a, "forget", newest)
	w.restoresLatest(a, older)
}

// Behind a slow link a site spends a long time in the middle of its history, where
// a host was not yet revoked, a policy not yet replaced, and the site itself retired.
func TestHalfAHistoryHasNoEffect(t *testing.T) {
	t.Parallel()
	t.Run("empty", func(t *testing.T) { replayBehindASlowLink(t, false) })
	t.Run("rolled back", func(t *testing.T) { replayBehindASlowLink(t, true) })
}

func replayBehindASlowLink(t *testing.T, rolledBack bool) {
	t.Parallel()
	network, err := links.New(links.Config{Topology: links.Standard(2).With(func(_, _ int, s *links.Shape) { s.RoundTrip = 20 * time.Millisecond })})
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(network.Close)
	w := startWith(t, mesh.Config{Network: network, Trash: "1h"})
	a, b := w.Sites[0], w.Sites[1]
	w.run(b, "policy", "set", "web", "--host", "web", "--keep-last", "1000", "--force")
	profile := filepath.Join(t.TempDir(), "profile")
	w.run(b, "host", "add", "stolen", "--out", profile)
	forgotten := w.backup(b, "--wait-for", "all")
	loseData, stillListed := func() { w.destroy(a.Nodes...) }, 0
	if rolledBack {
		loseData, stillListed = w.copyDisks(a.Nodes...), 1
		w.heal(a)
	}
	w.run(b, "site", "retire", a.Name, "--force")
	for range 80 {
		w.run(b, "backup", w.source, "--host", "web", "--tag", strings.Repeat("x", 4000))
	}
	for _, id := range w.listed(b) {
		w.saved[id] = w.saved[forgotten]
	}
	newest := w.backup(b)
	w.run(b, "site", "add", a.Name, "--kit", w.Kit)
	w.run(b, "policy", "set", "web", "--host", "web", "--keep-last", "2000")
	w.run(b, "forget", forgotten)
	delete(w.saved, forgotten)
	w.run(b, "credential", "revoke", "host", "stolen")
	w.eventually("the copies", func() bool { return slices.Equal(w.listed(a), w.listed(b)) })

	loseData()
	w.check(network.Change(func(_, _ int, s *links.Shape) { s.Mbit = 0.1 }))
	w.launch(a)
	w.awaitProblem(a, "records to go")
	harness.Exits(t, 12, a, []string{"MESHVAULT_PROFILE=" + profile}, "backup", w.source)
	w.eventually("the other site to stop counting the copies", func() bool { return slices.Equal(w.holders(b)[newest], []string{b.Name}) })
	var policies api.Policies
	w.check(json.Unmarshal(w.run(a, "policy", "list"), &policies))
	if len(policies.Policies) != 1 || policies.Policies[0].Keep[api.Last] != 2000 {
		t.Errorf("the policies are %+v", policies)
	}
	w.refused(a, "is rebuilding", "ls", "latest", "--host", "web")
	w.restoresLatest(b, newest)
	if s := w.awaitProblem(a, "records to go"); len(s.Problems) != 1 || len(w.listed(a)) > stillListed {
		t.Errorf("half way, the site lists %.8s and has the problems %q", w.listed(a), s.Problems)
	}
	w.refused(a, "is rebuilding", "policy", "apply")

	w.check(network.Change(func(_, _ int, s *links.Shape) { s.Mbit = 20 }))
	w.heal(a)
	w.destroy(b.Nodes...) // Healthy means that the next site may be rebuilt.
	w.verify(a)
}
