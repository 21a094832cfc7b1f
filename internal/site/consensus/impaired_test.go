package consensus_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

// startWithSlowSyncs returns a site of three, and how long each node's syncs take. Some are always under way.
func startWithSlowSyncs(t *testing.T) (s *consensustest.Site, syncs *[3]atomic.Int64, rest context.CancelFunc) {
	t.Helper()
	o := options(t, 3)
	syncs = new([3]atomic.Int64)
	o.WrapFS = func(i int, fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
				time.Sleep(time.Duration(syncs[i].Load()))
			}
			return nil
		}))
	}
	s = consensustest.Start(t, o)
	ctx, rest := context.WithCancel(t.Context())
	for _, n := range s.Nodes {
		n.Go(func(life context.Context) {
			for ; ctx.Err() == nil && life.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_ = n.Group.RequestChecksum(life)
			}
		})
	}
	return s, syncs, rest
}

// expectImpaired checks for some time that every running node finds just that node impaired, or none if it is negative.
func expectImpaired(t *testing.T, s *consensustest.Site, impaired int, d time.Duration) {
	t.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(50 * time.Millisecond) {
		for _, n := range s.Running() {
			for i, m := range n.Group.Members() {
				if why := n.Group.Impaired(m); strings.Contains(why, "disk") != (i == impaired) {
					t.Fatalf("after %v, %s says of %s: %q", time.Since(began), n.Name, m.Name, why)
				}
			}
		}
	}
}

func TestALeaderWhoseDiskCrawlsStaysAsideUntilItIsWellOrNeeded(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, syncs, rest := startWithSlowSyncs(t)
		a, b, c := roles(s)
		slow, began := s.Nodes[a].Group.Self(), time.Now()
		syncs[a].Store(int64(600 * time.Millisecond))
		s.Eventually("the others to go on without it", func() bool {
			leader, led := s.Nodes[b].Group.Leader()
			return led && leader.Name != slow.Name && !s.Nodes[a].Group.Ready() && s.Nodes[b].Group.Impaired(slow) != "" && s.Nodes[c].Group.Impaired(slow) != ""
		})
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("that took %v", took)
		}
		rest()
		expectImpaired(t, s, a, 20*time.Second)

		s.Kill(c)
		write(t, s.Nodes[a], "k", "needed")
		s.Eventually("it to count as up", func() bool { return s.Nodes[b].Group.Up(slow.ID) })
		syncs[a].Store(0)
		s.Restart(c)
		s.Eventually("it to be well", func() bool { return s.Nodes[b].Group.Impaired(slow) == "" })
		expectEverywhere(t, s, "k", "needed")
	})
}

func TestNoNodeIsImpairedWhereAllDisksAreSlow(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, syncs, _ := startWithSlowSyncs(t)
		a, b, c := roles(s)
		for i, ms := range map[int]int64{a: 900, b: 300, c: 150} {
			syncs[i].Store(ms * int64(time.Millisecond))
			defer syncs[i].Store(0)
		}
		expectImpaired(t, s, -1, 20*time.Second)
	})
}

func TestNoNodeServesInASiteThatLosesAllPacketsOverTenKiB(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 3)
		for _, n := range s.Nodes {
			n.Group.SetEchoPatience(time.Second)
			n.Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if body, ok := call.Body.(*[]byte); ok && len(*body) > 11_000 {
					return rpc.Errorf(rpc.Unavailable, "timed out")
				}
				return handle()
			})
		}
		for i := range s.Nodes {
			expectBlocked(s, i, "large packets")
		}
		for _, n := range s.Nodes {
			n.Mux.Intercept(nil)
		}
		s.Settle()
	})
}
