package collect

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// delay has one node take that long over an entry of the log.
type delay struct {
	Node int
	For  time.Duration
}

func delayCommand(ctx context.Context, node int) consensus.Command[delay, rpc.Empty] {
	return consensus.Change("test.delay", func(_ kv.Tx, d *delay) error {
		if d.Node == node {
			wait.Sleep(ctx, d.For)
		}
		return nil
	})
}

// lag has a node apply nothing for a while, although it stays up.
func (s *site) lag(node int, d time.Duration) {
	s.tb.Helper()
	_, err := delayCommand(s.tb.Context(), 0).Propose(s.tb.Context(), s.Leader().Group, &delay{node, d})
	meshtest.Must(s.tb, err)
}

func TestACollectionGoesOnWithoutANodeThatBeginsToLagAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, at := range steps() {
		virtual.Run(t, string(at), func(t *testing.T) {
			s, live := startSite(t, options{nodes: 5}), fresh(4)
			for range 12 {
				s.forget(s.backup(live, fresh(8)))
			}
			kept := s.backup(live)
			laggard := s.bystander()
			began := time.Now()
			_, err := s.gcAround(at, func() { s.lag(laggard, time.Hour) })
			meshtest.Must(t, err)
			if took := time.Since(began); took > 6*lagPatience || !s.Leader().Group.Up(s.Nodes[laggard].Group.Self().ID) {
				t.Errorf("it took %v, or the laggard came to count as down", took)
			}
			s.expectOnly(kept)
		})
	}
}

// bystander returns the last node that neither leads nor takes the test's requests.
func (s *site) bystander() int {
	for i := len(s.Nodes) - 1; ; i-- {
		if i != s.Leader().Index && i != s.Follower().Index {
			return i
		}
	}
}

func TestAMarkWaitsAWhileForALaggardThatHasTheLastCopyOfSomeMarks(t *testing.T) {
	t.Parallel()
	for lag, again := range map[time.Duration]bool{lastOwnerPatience / 5: false, time.Hour: true} {
		virtual.Run(t, lag.String(), func(t *testing.T) {
			s, garbage := startSite(t, options{nodes: 5}), fresh(8)
			s.forget(s.backup(garbage))
			s.backup(fresh(1))
			var calls func(string) int
			began := time.Now()
			_, err := s.gcAround(stepWeigh, func() {
				laggard := s.bystander()
				s.partnerOf(laggard).sessions.drop(func(*session) bool { return true })
				s.lag(laggard, lag)
				calls = s.countCalls()
			})
			meshtest.Must(t, err)
			if took := time.Since(began); (calls(doOpen.Path) > 0) != again || took > 2*lastOwnerPatience || s.stored(garbage) > 0 {
				t.Errorf("after %v, %d sessions were opened anew, and %d chunks are left", took, calls(doOpen.Path), s.stored(garbage))
			}
		})
	}
}

// partnerOf returns a node that has the other copy of some of a node's marks.
func (s *site) partnerOf(i int) *node {
	found, err := s.leader().sessions.get(s.leader().sessions.open.token, nil)
	meshtest.Must(s.tb, err)
	for p := 0; ; p++ { // The workers are in the order of the nodes.
		if owners := found.workerSet.ownersOf(p); slices.Contains(owners, uint8(i)) {
			return s.node(s.Nodes[int(owners[0]+owners[1])-i])
		}
	}
}

func TestALaggardsOrderGoesToAnotherNodeAndTheSweepGoesOn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, live := startSite(t, options{nodes: 5}), fresh(4)
		s.forget(s.backup(live, fresh(8)))
		s.backup(live)
		if s.Leader().Index == 0 { // The first node gets the first order, and the leader can't lag.
			s.Leader().Group.Resign(t.Context())
			s.Eventually("another leader", func() bool { return s.Leader().Index != 0 })
		}
		var calls func(string) int
		_, err := s.gcAround(stepProve, func() {
			s.lag(0, time.Hour)
			calls = s.countCalls()
		})
		meshtest.Must(t, err)
		if calls(doProve.Path) < 2 || calls(doCopy.Path) > 0 {
			t.Errorf("the laggard's order was given %d times, and the packs were copied %d times more", calls(doProve.Path), calls(doCopy.Path))
		}
	})
}
