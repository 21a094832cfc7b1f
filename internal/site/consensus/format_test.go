package consensus_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

const oldFormat, nextFormat = version.Latest - 1, version.Latest

type grownPair struct {
	Key, Value string
	Suffix     string `cbor:",omitzero" format:"6"`
}

// The next release has one command more, and a field more in another.
var (
	grownPut = consensus.Change(put.Kind, func(tx kv.Tx, p *grownPair) error {
		tx.Set([]byte("t"+p.Key), []byte(p.Value+p.Suffix))
		return nil
	})
	newPut = consensus.Command[grownPair, rpc.Empty]{Kind: "test.new", Format: nextFormat, Apply: grownPut.Apply}
)

// mixedSite has nodes of two releases.
type mixedSite struct {
	*consensustest.Site
	t        *testing.T
	upgraded map[int]bool
}

func startMixed(t *testing.T, nodes int) mixedSite {
	o, upgraded := options(t, nodes), map[int]bool{}
	o.Configure = func(i int, cfg *consensus.Config) {
		if cfg.Latest = oldFormat; upgraded[i] {
			cfg.Latest, cfg.Commands = nextFormat, []consensus.AnyCommand{grownPut, newPut}
		}
	}
	return mixedSite{consensustest.Start(t, o), t, upgraded}
}

func (s mixedSite) install(next bool, nodes ...int) {
	for _, i := range nodes {
		s.upgraded[i] = next
		s.Restart(i)
	}
}

// demandOff fails if node 0 can turn the next format on, or use any of it.
func (s mixedSite) demandOff(when string) {
	s.t.Helper()
	g := s.Nodes[0].Group
	if err := g.RaiseFormat(patiently(s.t), nextFormat); rpc.CodeOf(err) != rpc.Conflict {
		s.t.Fatalf("raising the format %s: %v", when, err)
	}
	if _, err := newPut.Propose(patiently(s.t), g, &grownPair{Key: "a"}); rpc.CodeOf(err) != rpc.Unsupported {
		s.t.Fatalf("a new command %s: %v", when, err)
	}
	if _, err := grownPut.Propose(patiently(s.t), g, &grownPair{Key: "a", Suffix: "!"}); rpc.CodeOf(err) != rpc.Unsupported {
		s.t.Fatalf("a new field %s: %v", when, err)
	}
	_, err := grownPut.Propose(patiently(s.t), g, &grownPair{Key: "old", Value: when})
	check(s.t, err)
	s.demandEverywhere("old", when)
}

func (s mixedSite) demandEverywhere(key, value string) {
	s.t.Helper()
	for _, n := range s.Running() {
		check(s.t, n.Group.Read(patiently(s.t), func(r kv.Reader) error {
			if got, _ := r.Get([]byte("t" + key)); string(got) != value {
				s.t.Errorf("%s has %q, not %q", n.Name, got, value)
			}
			return nil
		}))
	}
}

func (s mixedSite) turnOn() {
	s.t.Helper()
	check(s.t, s.Nodes[0].Group.RaiseFormat(patiently(s.t), nextFormat))
	_, err := newPut.Propose(patiently(s.t), s.Nodes[0].Group, &grownPair{Key: "new", Value: "on", Suffix: "!"})
	check(s.t, err)
	s.demandEverywhere("new", "on!")
}

func (s mixedSite) demandTooOld(i int) {
	s.t.Helper()
	s.Eventually("the old program to stop", func() bool { return s.Nodes[i].Group.Err() != nil })
	if err := s.Nodes[i].Group.Err(); !errors.Is(err, consensus.ErrTooOld) {
		s.t.Fatalf("the old program stopped with: %v", err)
	}
	s.Kill(i)
}

func TestAFormatWaitsForEveryNode(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startMixed(t, 4)
		s.install(true, 0, 1, 2)
		s.demandOff("beside an old node")
		s.Kill(3)
		s.Settle()
		s.demandOff("while the old node is down")
		s.Restart(3)
		s.install(false, 1)
		s.install(true, 3)
		s.demandOff("after a node was rolled back")
		s.install(true, 1)
		s.turnOn()
	})
}

// The old node loses its power with the refused entry in its log, and not yet applied.
func TestARefusedFormatKeepsNoOldProgramFromStarting(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const old = 3
		resume := make(chan struct{})
		stall := func(stalls bool) consensus.Command[rpc.Empty, rpc.Empty] {
			return consensus.Change("test.stall", func(kv.Tx, *rpc.Empty) error {
				if stalls {
					<-resume
				}
				return nil
			})
		}
		o := options(t, 4)
		o.Configure = func(i int, cfg *consensus.Config) {
			if cfg.Latest, cfg.Commands = nextFormat, []consensus.AnyCommand{put, stall(i == old)}; i == old {
				cfg.Latest = oldFormat
			}
		}
		s := consensustest.Start(t, o)
		s.Restart(old) // So it does not lead.
		g := s.Nodes[0].Group
		_, err := stall(false).Propose(patiently(t), g, &rpc.Empty{})
		check(t, err)
		if err := g.RaiseFormat(patiently(t), nextFormat); rpc.CodeOf(err) != rpc.Conflict {
			t.Fatalf("raising the format beside an old node: %v", err)
		}
		s.Eventually("the old node to have the log", func() bool { return s.Nodes[old].Group.LastIndex() >= g.LastIndex() })
		disk := s.CopyDisk(old)
		close(resume)
		s.SetDisk(old, disk)
		s.Restart(old)
		write(t, s.Nodes[old], "k", "v")
		expectEverywhere(t, s, "k", "v")
	})
}

func TestAnOldProgramIsRefusedOnceAFormatIsOn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startMixed(t, 4)
		oldDisk := s.CopyDisk(3)
		s.install(true, 0, 1, 2, 3)
		s.turnOn()

		_, err := consensus.Open(consensus.Config{FS: s.CopyDisk(3), Dir: "consensus", Latest: oldFormat})
		if !errors.Is(err, consensus.ErrTooOld) {
			t.Fatalf("the old program opened what a power cut had left: %v", err)
		}
		s.upgraded[3] = false
		s.SetDisk(3, oldDisk)
		s.Boot(3)
		s.demandTooOld(3)
		s.Wipe(3)
		s.Boot(3)
		s.demandTooOld(3)

		s.install(true, 3)
		s.Kill(0, 1, 2, 3)
		s.upgraded[3] = false
		s.Wipe(3)
		for i := range s.Nodes {
			s.Boot(i)
		}
		s.demandTooOld(3)
		s.install(true, 3)
		s.demandEverywhere("new", "on!")
	})
}

// startTooOld starts a site whose program is two formats behind. install restarts nodes with one that reads a format.
func startTooOld(t *testing.T, nodes int) (s *consensustest.Site, install func(version.Format, ...int)) {
	o, reads := options(t, nodes), map[int]version.Format{}
	o.Configure = func(i int, cfg *consensus.Config) { cfg.Latest = max(reads[i], oldFormat-1) }
	s = consensustest.Start(t, o)
	return s, func(format version.Format, nodes ...int) {
		s.Kill(nodes...)
		for _, i := range nodes {
			reads[i] = format
			s.Boot(i)
		}
		time.Sleep(time.Minute) // On virtual time, that is far longer than a node takes to join.
	}
}

func demandUpgradeStep(t *testing.T, n *consensustest.Node, old *consensustest.Node) {
	t.Helper()
	if why := n.Group.Blocked(); !strings.Contains(why, "node "+old.Name+" runs release "+(oldFormat-1).Release()) || !strings.Contains(why, "to release "+oldFormat.Release()+" first") {
		t.Errorf("%s says %q", n.Name, why)
	}
}

func TestANodeThatSkipsAReleaseWaitsForTheOthers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, install := startTooOld(t, 3)
		install(nextFormat, 2)
		demandUpgradeStep(t, s.Nodes[2], s.Nodes[0])
		write(t, s.Nodes[0], "k", "without it")

		install(oldFormat, 2) // It can go back, and take the release between.
		write(t, s.Nodes[2], "k", "with it")

		for _, later := range [][]int{{0}, {2}, {0, 2}} { // The node that is first by name founds the epoch.
			s.Kill(0, 1, 2)
			install(oldFormat-1, 0, 1, 2)
			s.Kill(0, 1, 2)
			install(nextFormat, later...)
			for i := range s.Nodes {
				if !slices.Contains(later, i) {
					install(oldFormat-1, i)
				}
			}
			for _, n := range s.Nodes {
				if n.Group.Ready() {
					t.Errorf("%s serves after a cold start in which nodes %v are two releases ahead", n.Name, later)
				}
			}
		}
		demandUpgradeStep(t, s.Nodes[0], s.Nodes[1])
		install(nextFormat, 1)
		expectEverywhere(t, s, "k", "with it")
	})
}

func TestANodeThatIsTwoReleasesBehindIsToldTheUpgradeStep(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, install := startTooOld(t, 5)
		s.Kill(4)
		install(nextFormat, 0, 1, 2, 3)
		install(oldFormat-1, 4)
		demandUpgradeStep(t, s.Nodes[4], s.Nodes[4])
		install(nextFormat, 3) // The old node keeps no other from joining.
		write(t, s.Nodes[3], "k", "v")
		install(nextFormat, 4)
		expectEverywhere(t, s, "k", "v")
	})
}
