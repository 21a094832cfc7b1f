package consensus_test

import (
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

// laggingDisk delays the syncs of a node's log, and counts the states that the node is sent.
type laggingDisk struct{ delay, states atomic.Int64 }

func startWithLaggingDisks(t *testing.T, logEntries int) (*consensustest.Site, *[3]laggingDisk) {
	t.Helper()
	o, disks := options(t, 3), new([3]laggingDisk)
	o.LogEntries = logEntries
	o.WrapFS = func(i int, fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "incoming") {
				disks[i].states.Add(1)
			}
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(time.Duration(disks[i].delay.Load()))
			}
			return nil
		}))
	}
	return consensustest.Start(t, o), disks
}

func TestAFollowerOfABusySiteIsSentTheStateOnlyOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, disks := startWithLaggingDisks(t, 50)
		a, _, c := roles(s)
		s.Kill(c)
		for range 200 {
			write(t, s.Nodes[a], "k", "missed")
		}
		disks[c].states.Store(0)
		s.Boot(c)
		s.Eventually("the state to be sent", func() bool { return disks[c].states.Load() > 0 })
		disks[c].delay.Store(int64(500 * time.Millisecond))
		for range 3000 {
			write(t, s.Nodes[a], "k", "busy")
			time.Sleep(time.Millisecond)
		}
		disks[c].delay.Store(0)
		write(t, s.Nodes[a], "k", "last")
		s.Settle()
		expectEverywhere(t, s, "k", "last")
		if got := disks[c].states.Load(); got != 1 {
			t.Errorf("the follower was sent the state %d times", got)
		}
	})
}

func TestAStuckFollowerDoesNotMakeTheLogGrowForEver(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const logEntries = 4
		const bound = 2 * consensus.MaxLogStretch * logEntries
		s, disks := startWithLaggingDisks(t, logEntries)
		a, _, c := roles(s)
		disks[c].delay.Store(int64(10 * time.Second))
		defer disks[c].delay.Store(0)
		for range 2 * bound {
			write(t, s.Nodes[a], "k", "v")
			if got := s.Nodes[a].Group.LogLength(); got > bound {
				t.Fatalf("the leader's log has %d entries", got)
			}
		}
	})
}

// Applying a history takes as long as it took the site, and a busy one adds to it meanwhile.
func TestANodeThatLacksMostOfALongLogIsSentTheState(t *testing.T) {
	for name, c := range map[string]struct {
		had, missed int
		wiped       bool
		states      int64
	}{
		"it is empty":            {missed: 1100, wiped: true, states: 1},
		"its disk is old":        {had: 10, missed: 1100, states: 1},
		"the log is short":       {missed: 10, wiped: true},
		"it has most of the log": {had: 1200, missed: 1100},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, disks := startWithLaggingDisks(t, 0)
			a, b, joiner := roles(s)
			for i := range c.had + c.missed {
				if i == c.had {
					s.Settle()
					s.Kill(joiner)
				}
				write(t, s.Nodes[a], "k", strconv.Itoa(i))
			}
			if c.wiped {
				s.Wipe(joiner)
			}
			s.Restart(joiner)
			expectEverywhere(t, s, "k", strconv.Itoa(c.had+c.missed-1))
			if got, other := disks[joiner].states.Load(), disks[b].states.Load(); got != c.states || other > 0 {
				t.Errorf("it was sent the state %d times, and the other follower %d times", got, other)
			}
		})
	}
}

func TestNoNodeIsSentTheEntriesOfAnEarlierFormat(t *testing.T) {
	for name, c := range map[string]struct {
		format        version.Format
		misses, wiped bool
		states        int64
	}{
		"it was down":             {format: version.Latest, misses: true, states: 1},
		"it is empty":             {format: version.Latest, wiped: true, states: 1},
		"it has the entries":      {format: version.Latest},
		"format 5 truncates none": {format: 5, misses: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, disks := startWithLaggingDisks(t, 0)
			a, slow, away := roles(s)
			if c.misses {
				s.Kill(away)
				s.Settle()
			}
			if !c.misses { // The two others are a majority.
				disks[slow].delay.Store(int64(300 * time.Millisecond))
			}
			for range 300 { // more than the leader sends without an answer
				write(t, s.Nodes[a], "before", "v")
			}
			before := s.Nodes[a].Group.Applied()
			check(t, s.Nodes[a].Group.RaiseFormat(patiently(t), c.format))
			disks[slow].delay.Store(0)
			time.Sleep(time.Second) // On virtual time, that lets the slow write end.
			write(t, s.Nodes[a], "after", "v")
			time.Sleep(time.Second)
			for _, n := range s.Running() {
				if truncated := n.Group.LastIndex() - n.Group.LogLength(); (truncated > before) != (c.format > 5) {
					t.Errorf("the log of %s is truncated up to %d, and the format came on after %d", n.Name, truncated, before)
				}
			}

			if c.wiped {
				s.Wipe(away)
			}
			s.Restart(away)
			expectEverywhere(t, s, "before", "v")
			expectEverywhere(t, s, "after", "v")
			if got, other := disks[away].states.Load(), disks[slow].states.Load(); got != c.states || other > 0 {
				t.Errorf("it was sent the state %d times, and the slow follower %d times", got, other)
			}
		})
	}
}

// In an upgrade it is the last node's return that lets the format come on.
func TestTheLastNodeToBeUpgradedIsNotSentTheState(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, disks := startWithLaggingDisks(t, 0)
		a, _, last := roles(s)
		s.Kill(last)
		write(t, s.Nodes[a], "k", "missed")
		g := s.Nodes[a].Group
		joined := func() consensus.Position { return g.Members()[last].Joined }
		before := joined()
		s.Boot(last)
		for joined() == before {
			time.Sleep(10 * time.Microsecond)
		}
		check(t, g.RaiseFormat(patiently(t), version.Latest))
		s.Settle()
		expectEverywhere(t, s, "k", "missed")
		if got := disks[last].states.Load(); got > 0 {
			t.Errorf("it was sent the state %d times", got)
		}
	})
}
