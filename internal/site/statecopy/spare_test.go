package statecopy_test

import (
	"syscall"
	"testing"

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
