package consensus_test

import (
	"errors"
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

const nextFormat = version.Base + 1

type grownPair struct {
	Key, Value string
	Suffix     string `cbor:",omitzero" format:"5"`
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
		if cfg.Latest = version.Base; upgraded[i] {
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
				cfg.Latest = version.Base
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

		_, err := consensus.Open(consensus.Config{FS: s.CopyDisk(3), Dir: "consensus", Latest: version.Base})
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
