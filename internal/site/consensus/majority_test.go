package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

// startFive returns a site of five voters that soon go on without a silent one, and its followers.
func startFive(t *testing.T) (s *consensustest.Site, leader int, followers []int) {
	t.Helper()
	o := options(t, 5)
	o.ColdPatience = 100 * time.Millisecond
	o.VoterAbsence = time.Hour
	s = consensustest.Start(t, o)
	leader = s.Leader().Index
	return s, leader, slices.Delete([]int{0, 1, 2, 3, 4}, leader, leader+1)
}

// The last commit is on the dead leader, on a disk that goes back in time, and on just one other.
func TestFourVotersOfFiveRestartASiteWithItsLastCommit(t *testing.T) {
	virtual.Test(t, testFourVotersOfFiveRestartASiteWithItsLastCommit)
}

func testFourVotersOfFiveRestartASiteWithItsLastCommit(t *testing.T) {
	s, leader, f := startFive(t)
	old := s.CopyDisk(f[0])
	s.Kill(f[2], f[3])
	write(t, s.Nodes[leader], "k", "last")
	s.Kill(leader, f[0], f[1])
	s.SetDisk(f[0], old)
	for _, i := range []int{f[0], f[2], f[3]} {
		s.Boot(i)
	}
	expectStuck(t, s)
	s.Boot(f[1])
	expectEverywhere(t, s, "k", "last")
	write(t, s.Nodes[f[0]], "k", "later")
	s.Restart(leader)
	expectEverywhere(t, s, "k", "later")
}

func TestTwoVotersOfFiveRestartWhileAThirdIsDown(t *testing.T) {
	virtual.Test(t, testTwoVotersOfFiveRestartWhileAThirdIsDown)
}

func testTwoVotersOfFiveRestartWhileAThirdIsDown(t *testing.T) {
	s, leader, f := startFive(t)
	write(t, s.Nodes[leader], "k", "v")
	s.Kill(leader, f[0], f[1])
	s.Boot(f[0])
	s.Boot(f[1])
	expectEverywhere(t, s, "k", "v")
}

// startThree returns a site in which a node that is down keeps its vote.
func startThree(t *testing.T) (s *consensustest.Site, a, b, c int) {
	t.Helper()
	o := options(t, 3)
	o.ColdPatience = 100 * time.Millisecond
	o.VoterAbsence = time.Hour
	s = consensustest.Start(t, o)
	a, b, c = roles(s)
	return s, a, b, c
}

func leave(t *testing.T, s *consensustest.Site, i int) {
	t.Helper()
	s.Nodes[i].Group.Leave(t.Context())
	s.Kill(i)
}

func awaitDown(s *consensustest.Site, at, down int) {
	g := s.Nodes[at].Group
	s.Eventually("a node to count as down", func() bool { return !g.Up(g.Members()[down].ID) })
}

func TestAVoterThatLeavesRestartsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("leader=", leads), func(t *testing.T) {
			s, a, b, c := startThree(t)
			if leads {
				b = a
			}
			s.Kill(c)
			awaitDown(s, b, c)
			write(t, s.Nodes[b], "k", "v")
			leave(t, s, b)
			s.Boot(b)
			expectEverywhere(t, s, "k", "v")
		})
	}
}

// Were both others to hold b's ending, each could restart the site with b, and the second would undo what the first confirmed.
func TestAnEndingRestartsASiteOnlyOnce(t *testing.T) {
	virtual.Test(t, testAnEndingRestartsASiteOnlyOnce)
}

func testAnEndingRestartsASiteOnlyOnce(t *testing.T) {
	s, a, b, c := startThree(t)
	run := s.Nodes[b].Group.Self().Run
	leave(t, s, b)
	if !s.Nodes[a].Group.HoldsEnding(run) {
		a, c = c, a
	}
	s.Cut(c)
	old := s.CopyDisk(b)
	s.Boot(b)
	write(t, s.Nodes[b], "k", "last")
	s.Kill(a)
	s.SetDisk(b, old)
	s.Cut()
	s.Boot(b)
	expectStuck(t, s)
	s.Restart(a)
	expectEverywhere(t, s, "k", "last")
}

// As in TestRandomFaultsLoseNoConfirmedWrite, but nodes also leave and stay away, and nobody waits for them.
func TestRestartsWithoutSomeVotersLoseNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5, 7} {
		for seed := range *seeds {
			virtual.Run(t, fmt.Sprintf("nodes=%d/seed=%d", nodes, seed), func(t *testing.T) {
				l := &ledger{t: t, keys: map[consensus.Position]string{}}
				o := options(t, nodes)
				o.ColdPatience = time.Millisecond
				o.Setup = func(n *consensustest.Node) { n.Go(func(ctx context.Context) { l.work(ctx, n) }) }
				s := consensustest.Start(t, o)
				rng := rand.New(rand.NewPCG(seed, uint64(nodes)))
				for range 3 {
					strikeAndStayAway(t, s, rng)
					s.Cut()
					s.Eventually("all nodes to serve", func() bool { return bringBack(s) })
					s.Settle()
				}
				l.audit(s)
			})
		}
	}
}

func strikeAndStayAway(t *testing.T, s *consensustest.Site, rng *rand.Rand) {
	t.Helper()
	unlucky := rng.IntN(len(s.Nodes))
	var old *vfs.MemFS
	copyAt, backAt := rng.IntN(3), 3+rng.IntN(3)
	for step := range 6 {
		victims := rng.Perm(len(s.Nodes))[:1+rng.IntN(len(s.Nodes))]
		switch rng.IntN(4) {
		case 0:
			s.Cut(victims[0])
		case 1:
			s.Kill(victims...)
		default:
			for _, i := range victims[:(len(victims)+1)/2] {
				if s.Nodes[i].Running() {
					leave(t, s, i)
				}
			}
		}
		switch step {
		case copyAt:
			old = s.CopyDisk(unlucky)
		case backAt:
			s.SetDisk(unlucky, old)
		}
		away := rng.IntN(len(s.Nodes))
		for i, n := range s.Nodes {
			if i != away && !n.Running() {
				s.Boot(i)
			}
		}
		time.Sleep(time.Duration(rng.ExpFloat64() * float64(500*time.Millisecond)))
	}
}

// bringBack starts the nodes that are down, and reports whether all serve. One that founded
// an epoch which the site went on without starts empty, as it does in a real site.
func bringBack(s *consensustest.Site) (serving bool) {
	serving = true
	for i, n := range s.Nodes {
		if n.Running() && errors.Is(n.Group.Err(), consensus.ErrDiverged) {
			s.Wipe(i)
		}
		if !n.Running() {
			s.Boot(i)
		}
		serving = serving && s.Nodes[i].Group.Blocked() == "" && s.Nodes[i].Group.Err() == nil
	}
	return serving
}

func TestFourNodesOfFiveRestartASiteAlthoughOneHadLostItsVote(t *testing.T) {
	virtual.Test(t, testFourNodesOfFiveRestartASiteAlthoughOneHadLostItsVote)
}

func testFourNodesOfFiveRestartASiteAlthoughOneHadLostItsVote(t *testing.T) {
	o := options(t, 5)
	o.ColdPatience, o.VoterAbsence = 100*time.Millisecond, 300*time.Millisecond
	s := consensustest.Start(t, o)
	old := s.CopyDisk(1)
	s.Kill(4)
	awaitVoters(s, 4, s.Nodes[4].Name)
	write(t, s.Nodes[0], "k", "last")
	s.Kill(0, 1, 2, 3)
	s.SetDisk(1, old)
	s.Restart(1, 2, 3, 4)
	expectEverywhere(t, s, "k", "last")
}

func TestASiteThatRestartedWithFourVotersRestartsWithoutAnyOneOfThem(t *testing.T) {
	t.Parallel()
	for silent := range 4 {
		virtual.Run(t, fmt.Sprint("without=", silent), func(t *testing.T) {
			s, _, _ := startFive(t)
			s.Kill(0, 1, 2, 3, 4)
			s.Restart(0, 1, 2, 3)
			unlucky := (silent + 1) % 4
			old := s.CopyDisk(unlucky)
			s.Kill((silent + 2) % 4)
			write(t, s.Nodes[silent], "k", "last")
			s.Kill(0, 1, 2, 3)
			s.SetDisk(unlucky, old)
			s.Restart(slices.Delete([]int{0, 1, 2, 3, 4}, silent, silent+1)...)
			expectEverywhere(t, s, "k", "last")
		})
	}
}
