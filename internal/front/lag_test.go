package front_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// startLagging returns a site of three, whose nodes have begun to apply an entry.
// That takes the follower at slow a minute, and the others as long as is given.
func startLagging(t *testing.T, others time.Duration) (m *gossiptest.Mesh, s *meshtest.Site, slow int) {
	delay := func(node int) consensus.Command[[3]time.Duration, rpc.Empty] {
		return consensus.Change("test.delay", func(_ kv.Tx, takes *[3]time.Duration) error {
			wait.Sleep(t.Context(), takes[node])
			return nil
		})
	}
	m, sites := meshtest.Start(t, meshtest.Options{
		Sites: 1, Nodes: 3,
		Configure: func(i int, cfg *consensus.Config) {
			cfg.Commands = append([]consensus.AnyCommand{delay(i)}, cfg.Commands...)
		},
		Setup: func(s *meshtest.Site, n *meshtest.Node) { serve(s, n, unmetered{}, anyName) },
	})
	s = sites[0]
	leader, takes := s.Leader(), [3]time.Duration{others, others, others}
	slow = (leader.Index + 1) % 3
	takes[slow] = time.Minute
	go func() { _, _ = delay(0).Propose(t.Context(), leader.Group, &takes) }()
	return m, s, slow
}

// serves reports whether a node tells hosts that it can serve.
func serves(t *testing.T, m *gossiptest.Mesh, s *meshtest.Site, node int) bool {
	pong, err := api.Ping.Call(t.Context(), m.Client(m.Host("web"), rpc.Options{Site: s.Catalog.Site}), s.Nodes[node].Addr, &rpc.Empty{})
	meshtest.Must(t, err)
	return pong.Ready
}

func TestHostsGoAroundANodeThatLagsUntilItHasCaughtUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, s, slow := startLagging(t, 0)
		var slowest time.Duration
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
			began := time.Now()
			hostAt(t, m, s).backup(began.String(), 1)
			slowest = max(slowest, time.Since(began))
		}
		if t.Logf("the slowest backup took %v", slowest); slowest > 3*time.Second {
			t.Fail()
		}
		time.Sleep(time.Minute)
		if !serves(t, m, s, slow) {
			t.Error("the node has caught up, and does not serve")
		}
	})
}

func TestANodeThatLagsServesOnceTheSiteNeedsIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, s, slow := startLagging(t, 0)
		if time.Sleep(5 * time.Second); serves(t, m, s, slow) {
			t.Error("it serves although the site can spare it")
		}
		s.Kill((slow + 1) % 3)
		if time.Sleep(3 * time.Second); !serves(t, m, s, slow) {
			t.Error("it does not serve although another node is down")
		}
	})
}

func TestNodesThatAreEquallySlowAllServe(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, s, _ := startLagging(t, time.Minute)
		for i := range 140 {
			if time.Sleep(time.Second / 2); !serves(t, m, s, i%3) {
				t.Fatalf("node %d does not serve after %d s", i%3, i/2)
			}
		}
	})
}
