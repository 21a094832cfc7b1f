package replicate_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// obstacles make a site hold back the segment with one chunk for good, and refuse one snapshot's plan for a while.
type obstacles struct {
	hung, refused chan struct{}
	cleared       atomic.Bool
}

func obstruct(s *meshtest.Site, hanging, root chunk.Name) *obstacles {
	o := &obstacles{hung: make(chan struct{}, 1), refused: make(chan struct{}, 1)}
	s.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		switch {
		case call.Path == segmentPath && bytes.Contains(kv.Encode(call.Body), hanging[:]):
			wait.Wake(o.hung)
			<-ctx.Done()
		case call.Path == planPath && bytes.Contains(kv.Encode(call.Body), root[:]) && !o.cleared.Load():
			wait.Wake(o.refused)
			return rpc.Errorf(rpc.NotFound, "the test refuses this plan")
		}
		return handle()
	})
	return o
}

func TestANewestThatFailedOnceDoesNotWaitForAnOlderOne(t *testing.T) {
	virtual.Test(t, testANewestThatFailedOnceDoesNotWaitForAnOlderOne)
}

func testANewestThatFailedOnceDoesNotWaitForAnOlderOne(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	newest := ofHost("h", noise(2, 2))
	o := obstruct(a, storetest.Chunks(1, 2, chunkSize)[0].Name, newest.Root)
	a.Save(ofHost("h", noise(1, 2)))
	<-o.hung
	a.Save(newest)
	<-o.refused
	o.cleared.Store(true)
	arrives(b, newest)
}

func TestHurryStartsASnapshotThatHasFailedOnce(t *testing.T) {
	virtual.Test(t, testHurryStartsASnapshotThatHasFailedOnce)
}

func testHurryStartsASnapshotThatHasFailedOnce(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	m.Cut(a.Site, b.Site)
	a.Save(ofHost("h", noise(1, 2)))
	middle := a.Save(ofHost("h", noise(2, 2)))
	a.Save(ofHost("h", noise(3, 2)))
	o := obstruct(a, storetest.Chunks(1, 2, chunkSize)[0].Name, middle.Root)
	m.Heal()
	<-o.refused
	<-o.hung
	o.cleared.Store(true)
	meshtest.Ask(b, api.Hurry, api.HurryRequest{Spec: middle.ID.Short()})
	arrives(b, middle)
}

func TestHurryOutlastsTheLeader(t *testing.T) {
	virtual.Test(t, testHurryOutlastsTheLeader)
}

func testHurryOutlastsTheLeader(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	m.Cut(a.Site, b.Site)
	oldest := a.Save(ofHost("h", noise(1, 2)))
	a.Save(ofHost("h", noise(2, 2)))
	o := obstruct(a, storetest.Chunks(2, 2, chunkSize)[0].Name, oldest.Root)
	m.Heal()
	<-o.hung
	meshtest.Ask(b, api.Hurry, api.HurryRequest{Spec: oldest.ID.Short()})
	b.Restart(0, 1, 2)
	o.cleared.Store(true)
	arrives(b, oldest)
}

// pause makes a call hang, as it does on a node that is stopped or behind a silent cut.
func pause(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestALinkTurnsFromASenderThatAnswersButCannotServe(t *testing.T) {
	virtual.Test(t, testALinkTurnsFromASenderThatAnswersButCannotServe)
}

func testALinkTurnsFromASenderThatAnswersButCannotServe(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	var broken, refusals atomic.Int64
	for i, n := range a.Nodes {
		n.Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == segmentPath && (broken.CompareAndSwap(0, int64(i+1)) || broken.Load() == int64(i+1)) {
				refusals.Add(1)
				return rpc.Errorf(rpc.Internal, "the test has broken this node")
			}
			return handle()
		})
	}
	for i := range uint64(8) {
		arrives(b, a.Save(ofHost("h", noise(i, 1))))
	}
	if n := refusals.Load(); n > 3 {
		t.Errorf("the broken node was asked %d times for 8 segments", n)
	}
}

func TestALinkTurnsFromAGatewayThatCannotReachTheOtherSite(t *testing.T) {
	virtual.Test(t, testALinkTurnsFromAGatewayThatCannotReachTheOtherSite)
}

func testALinkTurnsFromAGatewayThatCannotReachTheOtherSite(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	b.Settle()
	var gateway atomic.Pointer[string]
	var cut atomic.Bool
	a.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		name := rpc.Caller(ctx).Name
		if cut.Load() && name == *gateway.Load() {
			return pause(ctx)
		}
		if call.Path == segmentPath && !cut.Load() {
			gateway.Store(&name)
		}
		return handle()
	})
	arrives(b, a.Save(ofHost("h", noise(1, 1))))
	for i, n := range b.Nodes {
		for n.Name == *gateway.Load() && b.Leader().Name == n.Name {
			b.Restart(i)
		}
	}
	cut.Store(true)
	for i := range uint64(3) {
		arrives(b, a.Save(ofHost("h", noise(i+2, 1))))
	}
}

func TestASecondTryIsNotLeftWaitingOnAPausedNode(t *testing.T) {
	virtual.Test(t, testASecondTryIsNotLeftWaitingOnAPausedNode)
}

func testASecondTryIsNotLeftWaitingOnAPausedNode(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	var plans, paused atomic.Int64
	for i, n := range a.Nodes {
		n.Mux.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			if call.Path == planPath {
				switch plans.Add(1) {
				case 1:
					return rpc.Errorf(rpc.NotFound, "the test refuses the first try")
				case 2:
					paused.Store(int64(i + 1))
				}
			}
			if paused.Load() == int64(i+1) && rpc.Caller(ctx).Site == "b" {
				return pause(ctx)
			}
			return handle()
		})
	}
	arrives(b, a.Save(ofHost("h", noise(1, 1))))
}

func TestALeaderThatAloneCannotReachTheOtherSiteGivesWay(t *testing.T) {
	virtual.Test(t, testALeaderThatAloneCannotReachTheOtherSiteGivesWay)
}

func testALeaderThatAloneCannotReachTheOtherSiteGivesWay(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	arrives(b, a.Save(ofHost("first", noise(1, 1))))
	cutOff := b.Lead().Replicator.Group.Self().Name
	a.Intercept(func(ctx context.Context, _ rpc.Request, handle func() error) error {
		if rpc.Caller(ctx).Name == cutOff {
			return rpc.Errorf(rpc.Unavailable, "no route")
		}
		return handle()
	})
	b.Eventually("another node to lead", func() bool { return b.Leader().Name != cutOff })
	arrives(b, a.Save(ofHost("second", noise(2, 1))))
}

func TestARequestThatHangsMovesToAnotherHolder(t *testing.T) {
	virtual.Test(t, testARequestThatHangsMovesToAnotherHolder)
}

func testARequestThatHangsMovesToAnotherHolder(t *testing.T) {
	m, sites := start(t, 3)
	a, b, c := sites[0], sites[1], sites[2]
	hung := make(chan struct{}, 1)
	a.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		if (call.Path == planPath || call.Path == segmentPath) && rpc.Caller(ctx).Site == "c" {
			wait.Wake(hung)
			return pause(ctx)
		}
		return handle()
	})
	m.Cut(b.Site, a.Site, c.Site)
	snap := a.Save(ofHost("h", noise(1, 4)))
	<-hung
	m.Heal()
	arrives(c, snap)
}
