package statecopy_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOneCopySettlesNothingWhileTheOtherDisksRefuseTheirs(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 3)
		fill := func(nodes int) {
			s.fault.Store(new(func(node int, _ string) error {
				if node < nodes {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		s.settle(2, "none full", "")
		fill(1)
		s.settle(2, "one full", "")
		fill(2)
		s.set(2, "two full", "")
		if err := s.Store(2).Copies.Settle(t.Context()); rpc.CodeOf(err) != rpc.NodesDown {
			t.Fatalf("with %d copies, settling returns %v", s.holders("two full", ""), err)
		}
		s.Eventually("a problem", func() bool { return len(statecopy.Problems(s.Store(2).Roster.View())) == 1 })
		fill(1)
		if s.settle(2, "one full again", ""); s.holders("two full", "") != 2 {
			t.Error("the change has not reached the disk that has room again")
		}
	})
}

func TestStatusHasAProblemJustWhenFullDisksStopChanges(t *testing.T) {
	for _, c := range []struct {
		nodes, withDisks, full int
		refused                bool
	}{{4, 3, 2, true}, {4, 3, 1, false}, {4, 4, 2, false}, {5, 3, 2, true}, {3, 2, 2, true}, {3, 1, 1, false}} {
		virtual.Run(t, fmt.Sprint(c), func(t *testing.T) {
			s := startMixed(t, c.nodes, c.withDisks)
			s.settle(0, "none full", "")
			s.fault.Store(new(func(node int, _ string) error {
				if node < c.full {
					return syscall.ENOSPC
				}
				return nil
			}))
			s.set(0, "some full", "")
			refused := s.Store(0).Copies.Settle(t.Context()) != nil
			time.Sleep(5 * time.Second) // Each node tries its disks, and reports.
			if problems := statecopy.Problems(s.Store(0).Roster.View()); refused != c.refused || len(problems) > 0 != refused {
				t.Errorf("refused: %v; problems: %q", refused, problems)
			}
		})
	}
}
