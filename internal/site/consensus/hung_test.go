package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASiteWhoseDisksAllHangSaysThatItCannotServe(t *testing.T) {
	virtual.Test(t, testASiteWhoseDisksAllHangSaysThatItCannotServe)
}

func testASiteWhoseDisksAllHangSaysThatItCannotServe(t *testing.T) {
	var disks stall
	o := options(t, 3)
	o.WrapFS = func(_ int, fs vfs.FS) vfs.FS { return disks.wrap(fs) }
	s := consensustest.Start(t, o)
	func() {
		disks.begin()
		defer disks.end()
		s.Eventually("every node to say so", func() bool {
			_, _ = put.Propose(within(t, time.Second), s.Nodes[1].Group, &pair{"k", "unsynced"})
			return !slices.ContainsFunc(s.Nodes, func(n *consensustest.Node) bool { return !strings.Contains(n.Group.Blocked(), "does not answer") })
		})
	}()
	s.Eventually("every node to serve again", func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *consensustest.Node) bool { return n.Group.Blocked() != "" })
	})
}
