package gate_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/test/virtual"
)

// onReviews has the next few reviews, one for each node, meet a fault instead.
func onReviews(s *meshtest.Site, count int32, fault func() error) {
	var seen atomic.Int32
	s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path == keeper.Review.Path && (seen.Add(1)-1)%3 < count {
			if err := fault(); err != nil {
				return err
			}
		}
		return handle()
	})
}

func TestNodesThatFailTheReviewAreNoSpare(t *testing.T) {
	virtual.Test(t, testNodesThatFailTheReviewAreNoSpare)
}

func testNodesThatFailTheReviewAreNoSpare(t *testing.T) {
	s := start(t)
	first, _ := save(s, "web")
	gone := func() error { return rpc.Errorf(rpc.Unavailable, "it has just lost its power") }
	for _, base := range []record.ID{first.ID, {}} {
		again := *first
		proof := s.Prove(&again, base)
		onReviews(s, 2, gone)
		if err := s.Present(&again, proof); rpc.CodeOf(err) != rpc.Busy {
			t.Errorf("a commit with one copy left: %v", err)
		}
		if err := s.Lead().Gate.List(t.Context(), first.ID, proof); rpc.CodeOf(err) != rpc.Busy {
			t.Errorf("a listing with one copy left: %v", err)
		}
		onReviews(s, 1, gone)
		meshtest.Must(t, s.Present(&again, proof))
	}
}

func TestACommitWaitsForSlowNodesThatItNeeds(t *testing.T) {
	virtual.Test(t, testACommitWaitsForSlowNodesThatItNeeds)
}

func testACommitWaitsForSlowNodesThatItNeeds(t *testing.T) {
	s := start(t)
	first, p := save(s, "web")
	_, err := packtable.MarkBad.Propose(t.Context(), s.Leader().Group, &[]shard.Name{p.Name(0)})
	meshtest.Must(t, err)
	onReviews(s, 1, func() error {
		time.Sleep(2 * roster.Patience)
		return nil
	})
	s.Admit(first, first.ID)
}
