package collect

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/test/virtual"
)

// countCalls returns a function that says how often the site has served a path since.
func (s *site) countCalls() func(path string) int {
	var mu sync.Mutex
	calls := map[string]int{}
	s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		mu.Lock()
		calls[call.Path]++
		mu.Unlock()
		return handle()
	})
	return func(path string) int {
		mu.Lock()
		defer mu.Unlock()
		return calls[path]
	}
}

func TestMarksOutlastAnyOneNode(t *testing.T) {
	t.Parallel()
	for name, victim := range map[string]func(*site) *consensustest.Node{
		"the leader":   (*site).Leader,
		"another node": func(s *site) *consensustest.Node { return s.Follower().Node },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s := startSite(t, options{nodes: 6})
			sc := s.scene()
			var calls func(string) int
			_, err := s.gcAround(stepWeigh, func() {
				calls = s.countCalls()
				s.Kill(victim(s).Index)
			})
			if rpc.CodeOf(err) == rpc.Unavailable { // The call went through the victim.
				s.Eventually("the collection", func() bool { return s.leader().Last() != nil })
			} else {
				meshtest.Must(t, err)
			}
			if walks := calls(doWalk.Path); walks > 0 || s.stored(sc.garbage) > 0 {
				t.Errorf("it walked %d more times, and left %d chunks of garbage", walks, s.stored(sc.garbage))
			}
			s.Restore(sc.kept)
		})
	}
}

func TestTheChoiceOutlastsANode(t *testing.T) { virtual.Test(t, testTheChoiceOutlastsANode) }

func testTheChoiceOutlastsANode(t *testing.T) {
	s := startSite(t, options{nodes: 6})
	sc := s.scene()
	var calls func(string) int
	var late *snapshot
	_, err := s.gcAround(stepRemark, func() {
		late, calls = s.backup(fresh(8)), s.countCalls()
		s.Kill(s.bystander())
	})
	meshtest.Must(t, err)
	if calls(doTakeOver.Path) == 0 || calls(doScan.Path) > 0 || s.stored(sc.garbage) > 0 {
		t.Errorf("%d sessions were taken over, %d nodes weighed again, and %d chunks of garbage are left", calls(doTakeOver.Path), calls(doScan.Path), s.stored(sc.garbage))
	}
	s.Restore(sc.kept)
	s.Restore(late)
}

func TestANodeThatMissedSomeMarksIsNeverAskedAgain(t *testing.T) {
	virtual.Test(t, testANodeThatMissedSomeMarksIsNeverAskedAgain)
}

func testANodeThatMissedSomeMarksIsNeverAskedAgain(t *testing.T) {
	s := startSite(t, options{})
	k, err := s.leader().openSessions(t.Context())
	meshtest.Must(t, err)
	meshtest.Must(t, newMarker(k, nil).tellAll(t.Context(), newProgress()))
	k.Workers[0].Lost = true
	_, err = send(t.Context(), k, k.Workers[2], doNote, newProgress()) // Only that one hears of it.
	meshtest.Must(t, err)

	next := s.node(s.Follower().Node).takeOver(t.Context())
	if next == nil || !next.Workers[0].Lost || len(next.active()) != 2 {
		t.Fatalf("the next leader has %+v", next)
	}
	if _, err := send(t.Context(), k, k.Workers[1], doNote, newProgress()); err == nil {
		t.Error("the earlier leader can still give orders")
	}
}

func TestAnOperatorGetsNoMarksThatKeepAFreedSnapshot(t *testing.T) {
	virtual.Test(t, testAnOperatorGetsNoMarksThatKeepAFreedSnapshot)
}

func testAnOperatorGetsNoMarksThatKeepAFreedSnapshot(t *testing.T) {
	s := startSite(t, options{})
	file := fresh(8)
	snap := s.backup(file)
	k, err := s.leader().openSessions(t.Context())
	meshtest.Must(t, err)
	meshtest.Must(t, newMarker(k, new(stopwatch)).mark(t.Context(), func(kv.Reader, uint64) {}))
	s.forget(snap)
	s.gc()
	if s.stored(file) > 0 {
		t.Error("the snapshot's chunks were kept")
	}
}

func TestWeighingReadsNoPackAndLooksNothingUp(t *testing.T) {
	virtual.Test(t, testWeighingReadsNoPackAndLooksNothingUp)
}

func testWeighingReadsNoPackAndLooksNothingUp(t *testing.T) {
	s := startSite(t, options{})
	sc := s.scene()
	s.gc()
	s.write(sc.live) // a duplicate
	k, err := s.leader().openSessions(t.Context())
	meshtest.Must(t, err)
	meshtest.Must(t, newMarker(k, new(stopwatch)).mark(t.Context(), func(kv.Reader, uint64) {}))

	s.Intercept(meshtest.Refuse("/index/lookup", keeper.Read.Path))
	found, err := k.weigh(t.Context(), terms{Last: k.Store.Table.Summary().Last, Horizon: k.Group.Applied()})
	meshtest.Must(t, err)
	got, err := found.candidates(t.Context(), 0)
	meshtest.Must(t, err)
	slices.SortFunc(got, byNumber) // Both are small enough to merge.
	if len(got) != 2 || got[1].Dead < got[1].Size*99/100 || got[1].has(isUnused) || got[0].Dead != 0 {
		t.Errorf("got %+v", got)
	}
}

func TestWhatAnInterruptedBackupStoredOutlastsAChangeOfLeader(t *testing.T) {
	virtual.Test(t, testWhatAnInterruptedBackupStoredOutlastsAChangeOfLeader)
}

func testWhatAnInterruptedBackupStoredOutlastsAChangeOfLeader(t *testing.T) {
	s := startSite(t, options{timing: Timing{Retry: time.Millisecond, AfterFree: time.Millisecond, Period: 100 * time.Millisecond, Resume: time.Hour}})
	old := fresh(2 * smallPack / chunkSize)
	// Without a pin of its own, a collection could move this backup's chunks to a pack that is then spared.
	expired := treeOf(old)
	expired.Key = record.NewKey()
	_, err := pin.Renew.Propose(t.Context(), s.Leader().Group, &pin.Pin{Key: expired.Key})
	meshtest.Must(t, err)
	s.Save(expired)
	end := s.pin(record.ID{})
	sent := s.Upload(treeOf(fresh(5)))
	s.Eventually("a collection that sees the pin", func() bool { last := s.leader().Last(); return last != nil && last.DeferredBytes > 0 })
	end()
	s.Eventually("the interruption to be on record", func() (recorded bool) {
		s.View(func(r kv.Reader) { recorded = len(recordedInterruptions(r)) > 0 })
		return recorded
	})
	s.Restart(s.Leader().Index)
	s.forget(expired)
	s.Eventually("the next collection", func() bool { return s.stored(old) == 0 })
	s.Restore(s.Admit(sent, record.ID{}))
}

func TestTheTrashIsSaidToHoldOnlyWhatItsReleaseFrees(t *testing.T) {
	virtual.Test(t, testTheTrashIsSaidToHoldOnlyWhatItsReleaseFrees)
}

func testTheTrashIsSaidToHoldOnlyWhatItsReleaseFrees(t *testing.T) {
	s := startSite(t, options{})
	bases, first := s.original(40)
	s.backup(s.edit(bases)) // Its patches keep the bases, which only the first snapshot names.
	second := s.backup(fresh(20))
	unpin := []func(){s.pin(first.ID), s.pin(second.ID)}
	s.forget(first, second)
	held := s.gc().HeldBack
	for _, end := range unpin {
		end()
	}
	freed := s.gc().FreedBytes
	if len(held) != 1 || held[0].UniqueBytes < freed*9/10 || held[0].UniqueBytes > freed*11/10 {
		t.Errorf("%+v was held back, and %d bytes were freed", held, freed)
	}
}

func TestAnAutomaticCollectionGivesWayToAnOperatorWhileItMarks(t *testing.T) {
	virtual.Test(t, testAnAutomaticCollectionGivesWayToAnOperatorWhileItMarks)
}

func testAnAutomaticCollectionGivesWayToAnOperatorWhileItMarks(t *testing.T) {
	s := startSite(t, options{timing: Timing{Retry: time.Hour, AfterFree: time.Millisecond, Period: 100 * time.Millisecond}})
	p := &pause{step: stepMark, reached: make(chan struct{}), resume: make(chan struct{})}
	s.pause.Store(p)
	file := fresh(8)
	snap := s.backup(file)
	<-p.reached // and is never resumed
	s.forget(snap)
	s.gc()
	if s.stored(file) > 0 {
		t.Error("the snapshot's chunks were kept")
	}
}

func TestABackupTooBriefForTheLeaderToSeeIsSpared(t *testing.T) {
	virtual.Test(t, testABackupTooBriefForTheLeaderToSeeIsSpared)
}

func testABackupTooBriefForTheLeaderToSeeIsSpared(t *testing.T) {
	s := startSite(t, options{timing: Timing{Retry: time.Millisecond, AfterFree: time.Millisecond, Period: 100 * time.Millisecond, Resume: time.Hour}})
	s.pin(record.ID{})()
	sent := s.Upload(treeOf(fresh(5))) // It was on its way when the backup ended.
	s.Eventually("a collection that weighs it", func() bool {
		last := s.leader().Last()
		return last != nil && last.DeferredBytes+last.FreedBytes > 0
	})
	s.Restore(s.Admit(sent, record.ID{}))
}
