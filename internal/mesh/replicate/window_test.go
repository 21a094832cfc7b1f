package replicate_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

const smallWindow, windowHosts, windowNights = 8, 10, 8

// longBacklog is a site that has heard of ten windows of snapshots, and gets no plans until it is released.
type longBacklog struct {
	mesh     *gossiptest.Mesh
	from, to *meshtest.Site
	// all are by night, and then by host.
	all      []*meshtest.Snapshot
	ids      []record.ID
	released atomic.Bool
}

func startLongBacklog(t *testing.T) *longBacklog {
	m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(_ *meshtest.Site, n *meshtest.Node) { n.Replicator.SetWindow(smallWindow) }})
	l := &longBacklog{mesh: m, from: sites[0], to: sites[1]}
	l.from.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		for call.Path == planPath && !l.released.Load() && ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		return handle()
	})
	for i := range windowHosts * windowNights {
		snap := l.from.Save(ofHost(fmt.Sprint("host", i%windowHosts), noise(uint64(i), 1)))
		l.all, l.ids = append(l.all, snap), append(l.ids, snap.ID)
	}
	hears(l.to, l.all[len(l.all)-1], 1)
	return l
}

func (l *longBacklog) newest() []record.ID { return l.ids[len(l.ids)-windowHosts:] }

func (l *longBacklog) expectWindow(t *testing.T, lacking int) {
	t.Helper()
	l.to.Eventually("the leader to count all, and hold the newest and little else", func() bool {
		r, leader := report(t, l.to), l.to.Lead().Replicator
		return r.Fresh+r.Backlog == lacking && leader.Holds(l.newest()) == windowHosts && leader.Holds(l.ids) <= 2*windowHosts+3*smallWindow
	})
}

func TestALeaderHoldsAWindowOfTheBacklogAndFetchesAllOfIt(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("new leader ", newLeader), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				l := startLongBacklog(t)
				if newLeader {
					l.to.Restart(0, 1, 2)
				}
				l.expectWindow(t, len(l.all))
				l.released.Store(true)
				arrives(l.to, l.all...)
				l.to.Eventually("the backlog to be struck off", func() bool {
					r := report(t, l.to)
					return r.Fresh+r.Backlog == 0 && !r.Night.Ended.IsZero()
				})
			})
		})
	}
}

func TestASnapshotOutsideTheWindowCanBeHurriedOrForgotten(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		l := startLongBacklog(t)
		l.to.Restart(0, 1, 2)
		l.expectWindow(t, len(l.all))
		var outside []record.ID
		for _, id := range l.ids {
			if l.to.Lead().Replicator.Holds([]record.ID{id}) == 0 {
				outside = append(outside, id)
			}
		}
		meshtest.Ask(l.to, api.Hurry, api.HurryRequest{Spec: outside[0].String()})
		if r := report(t, l.to); r.Fresh != 1 {
			t.Errorf("after hurry, %d snapshots go first", r.Fresh)
		}
		meshtest.Ask(l.from, api.Forget, api.IDs{IDs: outside[len(outside)-5:]})
		l.expectWindow(t, len(l.all)-5)
		l.to.Restart(0, 1, 2)
		l.to.Eventually("the next leader to hurry it too", func() bool { return report(t, l.to).Fresh == 1 })
	})
}

func TestANewLeaderFindsTheNewestOfEachJobInALongBacklog(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		l := startLongBacklog(t)
		var jobs []record.ID
		for i := range 3 {
			snap := meshtest.Build(manifesttest.Tree{"/file": noise(uint64(1000+i), 1)})
			snap.Host, snap.Paths = "many-jobs", [][]byte{fmt.Append(nil, "/job", i)}
			jobs = append(jobs, l.from.Save(snap).ID)
			hears(l.to, snap, 1)
		}
		l.to.Restart(0, 1, 2)
		l.to.Eventually("each job's newest to be held", func() bool { return l.to.Lead().Replicator.Holds(jobs) == len(jobs) })
	})
}

func TestHistoryThatWasOutOfReachComesOnceItsSiteIsBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		l := startLongBacklog(t)
		l.mesh.Cut(l.from.Site, l.to.Site)
		l.to.Restart(0, 1, 2)
		time.Sleep(time.Minute)
		l.expectWindow(t, len(l.all))
		l.released.Store(true)
		l.mesh.Heal()
		healed := time.Now()
		arrives(l.to, l.all...)
		if took := time.Since(healed); took > 8*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
