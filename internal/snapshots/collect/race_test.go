package collect

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

func steps() []step {
	return []step{stepMark, stepWeigh, stepCondemn, stepRemark, stepJudge, stepCopy, stepProve, stepDrop}
}

// scene is a pack that is half live, so a collection must take every step.
type scene struct {
	kept          *snapshot
	live, garbage []chunk.Chunk
}

func (s *site) scene() scene {
	s.tb.Helper()
	sc := scene{live: fresh(8), garbage: fresh(8)}
	expired := s.backup(sc.live, sc.garbage)
	sc.kept = s.backup(sc.live)
	s.forget(expired)
	return sc
}

// atEveryStep plays a scene for each step, with something happening just before
// it. That returns the snapshots that it has added.
func atEveryStep(t *testing.T, s *site, happen func(scene, step) []*snapshot) {
	t.Helper()
	var kept []*snapshot
	for _, at := range steps() {
		t.Log("before step", at)
		sc := s.scene()
		kept = append(kept, sc.kept)
		// The call fails if its node is the one that is killed.
		if _, err := s.gcAround(at, func() { kept = append(kept, happen(sc, at)...) }); err != nil && rpc.CodeOf(err) != rpc.Unavailable {
			t.Fatal(err)
		}
		s.Restore(kept...)
		s.awaitHealth()
		s.gc()
		s.expectOnly(kept...)
	}
}

func TestABackupRevivesGarbageAtEveryStep(t *testing.T) {
	virtual.Test(t, testABackupRevivesGarbageAtEveryStep)
}

func testABackupRevivesGarbageAtEveryStep(t *testing.T) {
	s := startSite(t, options{})
	// It holds no pin, as if its lease had run out.
	atEveryStep(t, s, func(sc scene, _ step) []*snapshot {
		return []*snapshot{s.backup(sc.garbage[:4], fresh(2))}
	})
}

func TestABackupBuildsOnABaseThatIsThenFreedAtEveryStep(t *testing.T) {
	virtual.Test(t, testABackupBuildsOnABaseThatIsThenFreedAtEveryStep)
}

func testABackupBuildsOnABaseThatIsThenFreedAtEveryStep(t *testing.T) {
	s := startSite(t, options{})
	for _, at := range steps() {
		sc := s.scene()
		var next *snapshot
		_, err := s.gcAround(at, func() {
			base := s.backup(sc.garbage)
			next = s.Admit(s.Upload(treeOf(sc.garbage, fresh(1))), base.ID)
			s.forget(base)
		})
		meshtest.Must(t, err)
		s.Restore(sc.kept, next)
	}
}

func TestTheGateRefusesACheckThatACondemnationOvertook(t *testing.T) {
	virtual.Test(t, testTheGateRefusesACheckThatACondemnationOvertook)
}

func testTheGateRefusesACheckThatACondemnationOvertook(t *testing.T) {
	s := startSite(t, options{})
	for _, at := range []step{stepRemark, stepCopy, stepDrop} {
		late := s.Upload(treeOf(s.scene().garbage))
		proof := s.Prove(late, record.ID{})
		_, err := s.gcAround(at, func() {
			if err := s.Present(late, proof); rpc.CodeOf(err) != rpc.Busy {
				t.Errorf("before step %q the gate answered %v", at, err)
			}
		})
		meshtest.Must(t, err)
		if s.Prove(late, record.ID{}) != nil {
			t.Error("the chunks were not freed, so the refusal showed nothing")
		}
	}
}

func TestTheGateRefusesACheckWhoseBaseWasFreed(t *testing.T) {
	virtual.Test(t, testTheGateRefusesACheckWhoseBaseWasFreed)
}

func testTheGateRefusesACheckWhoseBaseWasFreed(t *testing.T) {
	s := startSite(t, options{})
	file := fresh(4)
	base := s.backup(file)
	next := s.Upload(treeOf(file, fresh(1)))
	proof := s.Prove(next, base.ID)
	s.forget(base)
	s.Eventually("the base is freed", func() bool {
		_, known := s.Lookup(base.ID)
		return !known
	})
	if err := s.Present(next, proof); rpc.CodeOf(err) != rpc.Busy {
		t.Errorf("the gate answered %v", err)
	}
}

func TestARestoreReadsThroughEveryStep(t *testing.T) {
	virtual.Test(t, testARestoreReadsThroughEveryStep)
}

func testARestoreReadsThroughEveryStep(t *testing.T) {
	s := startSite(t, options{})
	atEveryStep(t, s, func(sc scene, _ step) []*snapshot {
		s.Restore(sc.kept)
		return nil
	})

	// One that has begun outlives the expiry of its snapshot.
	snap := s.backup(fresh(4))
	end := s.pin(snap.ID)
	s.forget(snap)
	if got := s.gc(); !slices.Equal(got.WaitingFor, []string{"a"}) {
		t.Errorf("got %+v", got)
	}
	s.Restore(snap)
	end()
	if got := s.gc(); got.FreedBytes < 3*4*chunkSize {
		t.Errorf("got %+v", got)
	}
}

// This runs on the real clock. Its reader never rests, so virtual time would stand still.
func TestReadsFollowChunksThatAreMoving(t *testing.T) {
	t.Parallel()
	s := startSite(t, options{})
	kept, reader := s.backup(fresh(8)), s.node(s.Follower().Node)
	_, err := reader.Group.Barrier(t.Context()) // Get is exact only as of the reader's position.
	meshtest.Must(t, err)
	stop, failure := make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(failure)
		for {
			found, err := reader.Store.Lenient.Get(t.Context(), []chunk.Name{kept.Root})
			if err != nil || found[0] == nil {
				failure <- rpc.Errorf(rpc.NotFound, "a read failed: %v", err)
				return
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	}()
	s.Restore(kept)
	for range 10 {
		s.backup(fresh(1))
		if s.gc().CopiedBytes < 8*chunkSize {
			t.Error("the chunks did not move")
		}
	}
	close(stop)
	meshtest.Must(t, <-failure)
}

func TestRepairMovesAPackAtEveryStep(t *testing.T) {
	virtual.Test(t, testRepairMovesAPackAtEveryStep)
}

func testRepairMovesAPackAtEveryStep(t *testing.T) {
	s := startSite(t, options{})
	atEveryStep(t, s, func(sc scene, _ step) []*snapshot {
		s.awaitHealth()
		old, leader := s.packOf(sc.garbage[0].Name), s.leader()
		s.destroy(sc.garbage[0].Name, 1)
		// A read may find the loss before the scrub does, so it is the table that must know.
		scrubbed, err := leader.Repair.Scrub(t.Context())
		meshtest.Must(t, err)
		if p := leader.Store.Table.Pack(old.Number); p.Shards[0] == old.Shards[0] {
			t.Errorf("the scrub found %+v, and left %+v", scrubbed, p)
		}
		s.Eventually("one new shard", func() bool {
			p := leader.Store.Table.Pack(old.Number)
			return p.Find(old.Name(0)) < 0 && len(p.Shape().Holders) == len(old.Shards) && slices.Equal(p.Shards[1:], old.Shards[1:])
		})
		return nil
	})
}

func TestNodesLosePowerAtEveryStep(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string]func(*site) []*consensustest.Node{
		"the leader":     func(s *site) []*consensustest.Node { return []*consensustest.Node{s.Leader()} },
		"another node":   func(s *site) []*consensustest.Node { return []*consensustest.Node{s.Follower().Node} },
		"the whole site": func(s *site) []*consensustest.Node { return s.Nodes },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s := startSite(t, options{})
			atEveryStep(t, s, func(scene, step) []*snapshot {
				var killed []int
				for _, n := range victims(s) {
					killed = append(killed, n.Index)
				}
				s.Restart(killed...)
				return nil
			})
		})
	}
}

// A deposed leader may carry on for a while, so two collections can overlap.
func TestASecondCollectionRunsAtEveryStep(t *testing.T) {
	virtual.Test(t, testASecondCollectionRunsAtEveryStep)
}

func testASecondCollectionRunsAtEveryStep(t *testing.T) {
	s := startSite(t, options{})
	atEveryStep(t, s, func(sc scene, _ step) []*snapshot {
		revived := s.backup(sc.garbage[:2])
		// The rival has sessions of its own, so that it can't spoil the first's.
		var firsts []*session
		swap := func(n *consensustest.Node, with *session) (was *session) {
			ss := &s.node(n).sessions
			ss.mu.Lock()
			defer ss.mu.Unlock()
			was, ss.open = ss.open, with
			return was
		}
		for _, n := range s.Nodes {
			firsts = append(firsts, swap(n, nil))
		}
		k, err := s.node(s.Follower().Node).openSessions(t.Context())
		meshtest.Must(t, err)
		meshtest.Must(t, (&run{marker: newMarker(k, new(stopwatch)), horizon: 1 << 62, covered: new(coverage)}).fillQueue(t.Context()))
		meshtest.Must(t, (&sweeper{Collector: k.Collector, stopwatch: new(stopwatch)}).drain(t.Context()))
		for i, n := range s.Nodes {
			swap(n, firsts[i])
		}
		return []*snapshot{revived}
	})
}

func TestTheLeaderResignsAtEveryStep(t *testing.T) {
	virtual.Test(t, testTheLeaderResignsAtEveryStep)
}

func testTheLeaderResignsAtEveryStep(t *testing.T) {
	s := startSite(t, options{})
	atEveryStep(t, s, func(scene, step) []*snapshot {
		s.Leader().Group.Resign(t.Context())
		return nil
	})
}
