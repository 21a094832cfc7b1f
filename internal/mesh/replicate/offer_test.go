package replicate_test

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

// Otherwise a node that serves a backlog would drop, and stop making, the bodies of tonight's offers.
func TestABodyThatWasEncodedOnRequestDoesNotWaitToBeRead(t *testing.T) {
	virtual.Test(t, testABodyThatWasEncodedOnRequestDoesNotWaitToBeRead)
}

func testABodyThatWasEncodedOnRequestDoesNotWaitToBeRead(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	m.Cut(a.Site, b.Site)
	missed := a.Save(ofHost("h", noise(1, 64)))
	m.Heal()
	arrives(b, missed)
	for i, n := range a.Nodes {
		if unread := a.Parts(n).Replicator.Unread(); unread > 0 {
			t.Errorf("node %d keeps %d bytes for a site that has them", i, unread)
		}
	}
}

// An upload returns only when its offers have been encoded.
func TestAnOfferDoesNotQueueBehindTheBacklogsDeltas(t *testing.T) {
	virtual.Test(t, testAnOfferDoesNotQueueBehindTheBacklogsDeltas)
}

func testAnOfferDoesNotQueueBehindTheBacklogsDeltas(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	file := noise(1, 8)
	arrives(b, a.Save(ofHost("h", file)))
	m.Cut(a.Site, b.Site)
	missed := a.Save(ofHost("h", edited(file)))
	defer arrives(b, missed)
	for _, n := range a.Nodes {
		defer a.Parts(n).Replicator.OccupyOldEncoders()()
	}
	m.Heal()
	var busy *replicate.Replicator
	a.Eventually("the backlog to queue for its own encoders", func() bool {
		return slices.ContainsFunc(a.Nodes, func(n *consensustest.Node) bool {
			busy = a.Parts(n).Replicator
			return busy.OldEncodersAwaited()
		})
	})
	old := storetest.Chunks(1, 1, chunkSize)[0]
	tonight := chunk.New(slices.Concat(old.Data, []byte("more")))
	busy.Offer(t.Context(), "h", record.NewKey(), block.Build([]chunk.Chunk{tonight}), map[chunk.Name][]chunk.Name{tonight.Name: {old.Name}})
}

// runs keeps a backup's pin, as its host does, until the test ends.
func runs(t *testing.T, s *meshtest.Site, snap *meshtest.Snapshot) {
	t.Helper()
	snap.Key = record.NewKey()
	_, err := s.Lead().Gate.Begin(t.Context(), gate.Opening{Host: snap.Host, Dataset: "d", Key: snap.Key})
	meshtest.Must(t, err)
	s.Follower().Replicator.Offer(t.Context(), "h", snap.Key, s.Upload(snap).Blocks(), nil)
}

func TestARunningBackupsOffersOutlastACutAndEveryLeader(t *testing.T) {
	virtual.Test(t, testARunningBackupsOffersOutlastACutAndEveryLeader)
}

func testARunningBackupsOffersOutlastACutAndEveryLeader(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	m.Cut(a.Site, b.Site)
	snap := ofHost("h", noise(1, 128))
	runs(t, a, snap)
	asked, release := hang(a, slices.Collect(maps.Keys(snap.Chunks))...)
	m.Heal()
	<-asked
	b.Restart(0, 1, 2)
	close(release)
	b.Eventually("all to be fetched before the commit", func() bool { return received(t, b) >= 128*chunkSize })
	a.Intercept(meshtest.Refuse(planPath, segmentPath))
	arrives(b, a.Admit(snap, record.ID{}))
}

func TestWhatALeaderLeftInOpenPacksIsNotFetchedAgain(t *testing.T) {
	virtual.Test(t, testWhatALeaderLeftInOpenPacksIsNotFetchedAgain)
}

func testWhatALeaderLeftInOpenPacksIsNotFetchedAgain(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	var unpacked atomic.Int64
	b.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		err := handle()
		if err == nil && replicate.HasStaged(call) {
			unpacked.Add(1)
		}
		return err
	})
	snap := ofHost("h", noise(1, 16))
	runs(t, a, snap)
	b.Eventually("the segment to be unpacked", func() bool { return unpacked.Load() > 0 })
	a.Intercept(meshtest.Refuse(planPath, segmentPath))
	first := b.Lead()
	b.Eventually("another leader", func() bool {
		first.Replicator.Group.Resign(t.Context())
		return b.Lead() != first
	})
	arrives(b, a.Admit(snap, record.ID{}))
}

func TestAnIdleLinkBringsANewSegmentUnasked(t *testing.T) {
	virtual.Test(t, testAnIdleLinkBringsANewSegmentUnasked)
}

func testAnIdleLinkBringsANewSegmentUnasked(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	var losing atomic.Bool
	var pushed, lost, asked, staged atomic.Int64
	a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		err := handle()
		switch {
		case call.Path == segmentPath:
			asked.Add(1)
		case call.Path != "/v1/mesh/push" || err != nil:
		case losing.Load():
			lost.Add(1)
			return rpc.Errorf(rpc.Unavailable, "lost")
		default:
			pushed.Add(1)
		}
		return err
	})
	b.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		replicate.AllowPushes(call.Body)
		err := handle()
		if err == nil && replicate.HasStaged(call) {
			staged.Add(1) // A leader's count of bytes would start again with the next leader.
		}
		return err
	})
	var seed uint64
	backUp := func() (requests int64) {
		seed++
		snap, before, stagedBefore := ofHost("h", noise(seed, 4)), asked.Load(), staged.Load()
		runs(t, a, snap)
		b.Eventually("the offered chunks", func() bool { return staged.Load() > stagedBefore })
		arrives(b, a.Admit(snap, record.ID{}))
		return asked.Load() - before
	}
	b.Eventually("a snapshot to need no request", func() bool { return backUp() == 0 && pushed.Load() > 0 })
	losing.Store(true)
	b.Eventually("a lost push to be asked for", func() bool { return backUp() > 0 && lost.Load() > 0 })
}

func TestASegmentThatHasWaitedForMinutesIsNotAskedForByItsID(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, 2)
		a, b := sites[0], sites[1]
		meshtest.Ask(a, api.SetLimit, api.Limit{Site: "a", Peer: "b", BitsPerSecond: 100_000})
		var found, vain atomic.Int64
		a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			err := handle()
			if replicate.AsksByID(call) && call.Path == segmentPath && err == nil {
				found.Add(1)
			} else if replicate.AsksByID(call) && call.Path == segmentPath {
				vain.Add(1)
			}
			return err
		})
		file := manifesttest.File()
		for _, c := range storetest.Chunks(1, 256, 8<<10) {
			file.Parts = append(file.Parts, string(c.Data))
		}
		snap := ofHost("h", file)
		runs(t, a, snap)
		time.Sleep(time.Second)
		a.Admit(snap, record.ID{})
		time.Sleep(90 * time.Second)
		if arrives(b, snap); found.Load() == 0 || vain.Load() > 0 {
			t.Errorf("%d requests by ID found their bodies, and %d did not", found.Load(), vain.Load())
		}
	})
}
