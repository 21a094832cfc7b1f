//go:build linux

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func without(site *mesh.Site, n *mesh.Node) []*mesh.Node {
	return slices.DeleteFunc(slices.Clone(site.Nodes), func(other *mesh.Node) bool { return other == n })
}

func TestASiteCarriesOnWithoutItsLeader(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*mesh.Node){"killed": (*mesh.Node).Kill, "paused": (*mesh.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1, 3)
			site := w.Sites[0]
			w.backup(site)
			leader := w.leader(site)
			stop(leader)
			w.backup(site)
			w.verify(site)
			if s := w.awaitProblem(site, leader.Name+" is down"); s.Healthy || s.SafeToStop {
				t.Errorf("with a node down: %+v", s)
			}
			leader.Resume()
			if s := w.heal(site); !s.SafeToStop {
				t.Errorf("healed, but: %v", s.StopRisks)
			}
			w.verify(site)
		})
	}
}

func TestASiteSurvivesLosingAllItsProcesses(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			w := start(t, 1, nodes)
			site := w.Sites[0]
			for range 2 {
				w.backup(site)
				kill(site.Nodes...)
				w.heal(site)
				w.verify(site)
			}
		})
	}
}

func TestTwoNodesOutliveAPowerCutWithoutADeadThird(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	kill(site.Nodes[0])
	w.awaitStatus(site, "the dead node to lose its vote", func(s *api.SiteStatus) bool { return s.Leader != "" && !s.Nodes[0].Voter })
	for _, victims := range [][]*mesh.Node{site.Nodes[2:], site.Nodes[1:]} {
		w.backup(site)
		kill(victims...)
		for _, n := range victims {
			w.check(n.Start())
		}
		w.awaitStatus(site, "a leader", func(s *api.SiteStatus) bool { return s.Leader != "" })
		w.verify(site)
	}
	w.heal(site)
}

func TestFourNodesOfFiveComeBackFromAPowerCut(t *testing.T) {
	w := start(t, 1, 5)
	site := w.Sites[0]
	w.backup(site)
	for _, n := range site.Nodes {
		n.Pause()
	}
	kill(site.Nodes...)
	w.startAll(site.Nodes[1:]...)
	w.awaitStatus(site, "a leader", func(s *api.SiteStatus) bool { return s.Leader != "" })
	w.backup(site)
	w.verify(site)
	w.heal(site)
}

func TestANodeIsRestartedWhileAnotherHasJustDied(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	kill(site.Nodes[0])
	w.awaitProblem(site, site.Nodes[0].Name+" is down")
	w.backup(site)
	site.Nodes[1].Stop()
	w.startAll(site.Nodes[1])
	w.awaitStatus(site, "the dead node to lose its vote", func(s *api.SiteStatus) bool { return s.Leader != "" && !s.Nodes[0].Voter })
	w.backup(site)
	w.verify(site)
	w.heal(site)
}

// Each node in turn loses its disk, so in the end every byte has been rebuilt.
func TestEveryNodeComesBackEmptyOrOld(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	rollBack := w.copyDisks(site.Nodes[0])
	w.heal(site)
	w.backup(site)
	rollBack()
	w.heal(site)
	for _, n := range site.Nodes[1:] {
		w.destroy(n)
		w.heal(site)
	}
	w.verify(site)
}

// The last commit is on the leader and on one follower. That follower comes back
// on an old disk, and the leader is gone.
func TestTheOnlyOtherCopyOfTheLastCommitIsRolledBack(t *testing.T) {
	t.Parallel()
	for _, leaderReturns := range []bool{true, false} {
		t.Run(fmt.Sprint("leader returns=", leaderReturns), func(t *testing.T) {
			w := start(t, 1, 3)
			site := w.Sites[0]
			w.backup(site)
			leader := w.leader(site)
			follower, absent := without(site, leader)[0], without(site, leader)[1]
			rollBack := w.copyDisks(follower)
			w.heal(site)
			absent.Kill()
			last := w.backup(site)
			kill(leader, follower)
			rollBack()
			w.check(follower.Start())
			w.check(absent.Start())

			w.awaitProblem(site, "meshvault node recover --without "+leader.Name)
			if !leaderReturns {
				w.destroy(leader)
				w.eventually("the survivors to meet", func() bool {
					return site.Ask(w.ctx, nil, "node", "recover", "--without", leader.Name) == nil
				})
				delete(w.saved, last) // It took two faults and an operator's word to lose it.
				w.backup(site)
			}
			w.heal(site)
			w.verify(site)
		})
	}
}

func TestADiskFromASitesEarlierLifeIsSetAside(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	w.eventually("the note", func() bool { return w.config(site.Nodes[0]).LastRun().Stored })
	node := site.Nodes[2]
	rollBack := w.copyDisks(node)
	w.destroy(site.Nodes...)
	clear(w.saved)
	w.startAll(site.Nodes...)
	w.awaitProblem(site, "to start an empty site, delete")
	w.check(os.Remove(filepath.Join(w.Kit, "nodes", site.Nodes[0].Name, "last-run.json")))
	w.heal(site)
	w.backup(site)
	rollBack()
	w.heal(site)
	w.verify(site)
	if kept, _ := filepath.Glob(filepath.Join(node.DataDir, "set-aside-*", "shards")); len(kept) != 1 {
		t.Errorf("set aside: %v", kept)
	}
}

func TestNodesAreAddedDrainedAndRemoved(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	leaver := w.leader(site)
	w.refused(site, "add a node first", "node", "drain", leaver.Name)
	w.refused(site, "already a node", "node", "add", leaver.Name, "127.0.0.1:1", "--kit", w.Kit)
	w.refused(site, "is the address of", "node", "add", "other", leaver.Address, "--kit", w.Kit)
	w.refused(site, "no node named", "node", "remove", "typo")

	added := w.newNode(site, site.Name+"-4")
	w.run(site, "node", "add", added.Name, added.Address, "--kit", w.Kit)
	site.Nodes = append(site.Nodes, added)
	w.heal(site)
	w.refused(site, "not empty", "node", "remove", leaver.Name)
	w.run(site, "node", "drain", leaver.Name, "--wait")
	w.run(site, "node", "remove", leaver.Name)
	w.eventually("the removed node to stop", func() bool { return !leaver.Running() })
	if err := leaver.Crashed(); !strings.Contains(err.Error(), "was removed from its site") {
		t.Error(err)
	}
	site.Nodes = without(site, leaver)
	w.heal(site)

	// Two of the three that remain must hold everything.
	w.destroy(site.Nodes[0])
	w.backup(site)
	w.verify(site)
}

func TestADeadNodeIsRemovedAndRebuiltElsewhere(t *testing.T) {
	w := start(t, 1, 4)
	site := w.Sites[0]
	for range 3 {
		w.backup(site)
	}
	dead := site.Nodes[1]
	w.destroy(dead)
	w.awaitStatus(site, "the dead node to lose its vote", func(s *api.SiteStatus) bool { return s.Leader != "" && !s.Nodes[1].Voter })
	w.run(site, "node", "remove", dead.Name, "--force")
	site.Nodes = without(site, dead)
	if s := w.heal(site); !s.SafeToStop {
		t.Errorf("rebuilt, but: %v", s.StopRisks)
	}
	w.verify(site)
}

func TestServeRefusesAFolderThatIsNotItsOwn(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	first, second := site.Nodes[0], site.Nodes[1]
	serve := func(kit, node, text string) {
		t.Helper()
		w.refused(site, text, "serve", "--config", filepath.Join(kit, "nodes", node, "node.toml"), "--data", first.DataDir)
	}
	serve(w.Kit, first.Name, "another meshvault process")
	first.Stop()
	serve(w.Kit, second.Name, `belongs to node "`+first.Name)

	otherKit := filepath.Join(t.TempDir(), "kit")
	w.run(site, "init", filepath.Join(w.Kit, "recovery", "mesh.toml"), "--out", otherKit)
	serve(otherKit, first.Name, "of another mesh")

	owner := filepath.Join(first.DataDir, "owner.json")
	text, err := os.ReadFile(owner)
	w.check(err)
	for content, refusal := range map[string]string{`{"format":99}`: "has format 99", "{": "is damaged"} {
		w.check(os.WriteFile(owner, []byte(content), 0o600))
		serve(w.Kit, first.Name, refusal)
	}
	w.check(os.Remove(owner))
	serve(w.Kit, first.Name, "not a whole data folder")
	w.check(os.WriteFile(owner, text, 0o600))
	w.heal(site)
}
