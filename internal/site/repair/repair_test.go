package repair_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

const big = 64 << 10

// site is a site whose nodes all repair.
type site struct {
	*storetest.Site
	tb      testing.TB
	repairs sync.Map // node index → *repair.Repair
}

type options struct {
	nodes              int
	grace, scrubPeriod time.Duration
	configure          func(*consensustest.Node, *store.Config)
}

func start(tb testing.TB, o options) *site {
	tb.Helper()
	s := &site{tb: tb}
	s.Site = storetest.Start(tb, storetest.Options{
		Options: consensustest.Options{Nodes: o.nodes},
		Configure: func(n *consensustest.Node, cfg *store.Config) {
			cfg.Grace = o.grace
			if o.configure != nil {
				o.configure(n, cfg)
			}
		},
		Opened: func(n *consensustest.Node, st *store.Store) {
			r := repair.New(st)
			if o.scrubPeriod > 0 {
				r.ShortestScrub = o.scrubPeriod
			}
			s.repairs.Store(n.Index, r)
			n.Go(r.Run)
		},
	})
	return s
}

func (s *site) repair(i int) *repair.Repair {
	value, _ := s.repairs.Load(i)
	r, _ := value.(*repair.Repair)
	return r
}

// fill writes packs of 320 KiB through node 0.
func (s *site) fill(seed uint64, packs int) (chunks []chunk.Chunk) {
	for i := range uint64(packs) {
		chunks = append(chunks, s.Write(0, storetest.Chunks(seed<<16+i, 5, big))...)
	}
	return chunks
}

func (s *site) await(what string, done func(repair.Health) bool) {
	s.tb.Helper()
	s.Ready()
	s.Eventually(what, func() bool { return done(s.repair(0).RecentHealth()) })
}

func (s *site) awaitHealth() {
	s.tb.Helper()
	s.await("health", func(h repair.Health) bool { return h.Healthy && h.Spares == 2 && h.MovingPacks == 0 })
}

func (s *site) everyPack(match func(*packtable.Pack) bool) bool {
	return !slices.ContainsFunc(s.Store(0).Table.Packs(0, 1<<20), func(p *packtable.Pack) bool { return !match(p) })
}

// files returns the shards that the table names.
func (s *site) files() (paths []string) {
	for _, p := range s.Store(0).Table.Packs(0, 1<<20) {
		for i := range p.Shards {
			paths = append(paths, p.Name(i).String())
		}
	}
	return paths
}

// holdsAny reports whether node i has any of the files. Counting its files would
// not do: when two nodes repair the same pack, the loser's stay for half a minute.
func (s *site) holdsAny(i int, paths []string) bool {
	return slices.ContainsFunc(s.Disk(i).Shards(s.tb), func(path string) bool { return slices.Contains(paths, path) })
}

func whole(width int) func(*packtable.Pack) bool {
	return func(p *packtable.Pack) bool { return len(p.Shards) == width && len(p.Shape().Holders) == width }
}

func (s *site) scrub() repair.Scrubbed {
	s.tb.Helper()
	done, err := s.repair(0).Scrub(s.tb.Context())
	if err != nil {
		s.tb.Fatal(err)
	}
	return done
}

// scrubAndSalvage returns once no pack is beyond parity. A scrub may return sooner
// only after ten seconds without progress, and on a busy machine one pack can take longer.
func (s *site) scrubAndSalvage() repair.Scrubbed {
	s.tb.Helper()
	salvaged := func() bool {
		return s.everyPack(func(p *packtable.Pack) bool { return len(p.Shape().Holders) >= p.Shape().Data })
	}
	began := time.Now()
	done := s.scrub()
	if took := time.Since(began); took < 10*time.Second && !salvaged() {
		s.tb.Fatalf("the scrub returned after %v, with a pack beyond parity", took)
	}
	s.Eventually("the salvage", salvaged)
	return done
}

func TestARestartCostsOnlyTheShardsThatTheNodeMissed(t *testing.T) {
	virtual.Test(t, testARestartCostsOnlyTheShardsThatTheNodeMissed)
}

func testARestartCostsOnlyTheShardsThatTheNodeMissed(t *testing.T) {
	s := start(t, options{nodes: 7})
	chunks := s.fill(1, 10)
	s.awaitHealth()
	s.Kill(6)
	s.await("the node to be missed", func(h repair.Health) bool { return !h.Healthy && !h.Nodes[6].Up && h.Spares == 2 })
	before := s.files()
	time.Sleep(4 * time.Second) // longer than a blip
	if !slices.Equal(s.files(), before) {
		t.Error("packs were rebuilt for a node that was only restarting")
	}
	s.Kill(5)
	chunks = append(chunks, s.fill(2, 5)...)
	s.Restart(5, 6)
	s.awaitHealth()
	s.Expect(6, store.Durable, chunks)
}

func TestAnEmptyDiskIsRefilled(t *testing.T) {
	virtual.Test(t, testAnEmptyDiskIsRefilled)
}

func testAnEmptyDiskIsRefilled(t *testing.T) {
	s := start(t, options{nodes: 6})
	chunks := slices.Concat(s.fill(1, 12), s.Write(1, storetest.Chunks(2, 300, 50)))
	s.Wipe(3)
	s.Restart(3)
	s.awaitHealth()
	s.Restart(0, 1, 2, 3, 4, 5) // What repair wrote must survive a power cut too.
	s.Ready()
	if done := s.scrub(); done.Bad > 0 || done.Shards != 12*6+3 {
		t.Fatalf("the scrub found %+v", done)
	}
	s.Kill(1, 2)
	s.Ready()
	if states := s.States(3, chunks); states[store.Absent] > 0 {
		t.Fatalf("got %v", states)
	}
}

func TestTheSiteRegainsTwoSparesWithoutANodeThatStaysAway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ nodes, width int }{"elsewhere": {12, 11}, "narrower": {6, 5}} {
		virtual.Run(t, name, func(t *testing.T) {
			s := start(t, options{nodes: c.nodes, grace: time.Second})
			chunks := s.fill(1, 10)
			away := s.Nodes[4].Group.Self().ID
			s.Kill(4)
			rebuilt := func(p *packtable.Pack) bool { return whole(c.width)(p) && !slices.Contains(p.Shape().Holders, away) }
			s.await("the rebuild", func(h repair.Health) bool { return h.Spares == 2 && s.everyPack(rebuilt) })
			s.Kill(5)
			s.Ready()
			s.Expect(1, store.Durable, chunks)
		})
	}
}

func TestAPackWithNoSpareIsRepairedWithoutWaitingForTheGrace(t *testing.T) {
	virtual.Test(t, testAPackWithNoSpareIsRepairedWithoutWaitingForTheGrace)
}

func testAPackWithNoSpareIsRepairedWithoutWaitingForTheGrace(t *testing.T) {
	s := start(t, options{nodes: 6, grace: time.Hour})
	chunks := s.fill(1, 6)
	s.Eventually("4+2", func() bool { return s.everyPack(whole(6)) })
	old := s.files()
	s.Kill(4, 5)
	s.await("a spare", func(h repair.Health) bool { return h.ExposedPacks == 0 && h.DegradedPacks == 6 })
	s.Expect(1, store.Durable, chunks)
	old = append(old, s.files()...)
	s.Restart(4, 5)
	s.awaitHealth()
	s.Eventually("the packs to be widened again, and old shards deleted", func() bool {
		return s.everyPack(whole(6)) && !s.holdsAny(4, old) && !s.holdsAny(0, old)
	})
	s.Expect(4, store.Durable, chunks)
}

func TestRepairLeavesNoFileThatTheTableDoesNotName(t *testing.T) {
	virtual.Test(t, testRepairLeavesNoFileThatTheTableDoesNotName)
}

func testRepairLeavesNoFileThatTheTableDoesNotName(t *testing.T) {
	s := start(t, options{nodes: 6, grace: time.Hour, configure: func(_ *consensustest.Node, cfg *store.Config) { cfg.OrphanAge = 3 * time.Second }})
	chunks := s.fill(1, 6)
	exact := func(width int) func() bool {
		return func() bool {
			var held []string
			for i := range s.Nodes {
				held = append(held, s.Disk(i).Shards(t)...)
			}
			return s.everyPack(whole(width)) && slices.Equal(slices.Sorted(slices.Values(held)), slices.Sorted(slices.Values(s.files())))
		}
	}
	s.Kill(4, 5)
	s.await("a spare", func(h repair.Health) bool { return h.ExposedPacks == 0 && h.DegradedPacks == 6 })
	s.Restart(4, 5)
	s.Eventually("the files of 4+2, and no others", exact(6))
	if err := s.Nodes[0].Group.Drain(t.Context(), s.Nodes[1].Name, true); err != nil {
		t.Fatal(err)
	}
	s.Eventually("the files of 3+2, and no others", exact(5))
	s.Expect(4, store.Durable, chunks)
}

func TestPacksWidenAsTheSiteGrowsAndLeaveADrainingNode(t *testing.T) {
	virtual.Test(t, testPacksWidenAsTheSiteGrowsAndLeaveADrainingNode)
}

func testPacksWidenAsTheSiteGrowsAndLeaveADrainingNode(t *testing.T) {
	s := start(t, options{nodes: 3})
	chunks := s.fill(1, 8)
	old := s.files()
	for range 3 {
		s.Add()
		s.Expect(0, store.Durable, chunks)
	}
	s.Eventually("4+2", func() bool { return s.everyPack(whole(6)) })
	old = append(old, s.files()...)
	leaving := s.Nodes[1]
	if err := s.Nodes[0].Group.Drain(t.Context(), leaving.Name, true); err != nil {
		t.Fatal(err)
	}
	s.Eventually("the drain", func() bool { return s.repair(0).Drained(leaving.Group.Self().ID) && !s.holdsAny(1, old) })
	s.Kill(1, 2)
	s.Eventually("the nodes to be missed", func() bool { return !s.repair(0).RecentHealth().Nodes[2].Up })
	s.Expect(5, store.Durable, chunks)
}

func TestANewNodeIsGivenItsShare(t *testing.T) {
	virtual.Test(t, testANewNodeIsGivenItsShare)
}

func testANewNodeIsGivenItsShare(t *testing.T) {
	s := start(t, options{nodes: 6})
	chunks := s.fill(1, 60)
	added := s.Add()
	s.Eventually("shards to move", func() bool { return len(s.Disk(added).Shards(t)) >= 36 })
	s.awaitHealth()
	s.Expect(added, store.Durable, chunks)
}

func TestTheScrubFindsRotThatNoOneReads(t *testing.T) {
	virtual.Test(t, testTheScrubFindsRotThatNoOneReads)
}

func testTheScrubFindsRotThatNoOneReads(t *testing.T) {
	s := start(t, options{nodes: 6, scrubPeriod: 500 * time.Millisecond})
	chunks := s.fill(1, 2)
	s.Eventually("whole packs", func() bool { return s.everyPack(whole(6)) })
	p := s.Store(0).Table.Pack(1)
	s.Rot(p, 5, 100)
	s.Edit(p, 2, func(file []byte) { file[len(file)-10]++ })
	s.Eventually("new shards", func() bool {
		now := s.Store(0).Table.Pack(1)
		return now.Find(p.Name(5)) < 0 && now.Find(p.Name(2)) < 0 && whole(6)(now)
	})
	s.Expect(0, store.Durable, chunks)
}

func TestRotInThreeShardsLosesOnlyWhatItOverlaps(t *testing.T) {
	virtual.Test(t, testRotInThreeShardsLosesOnlyWhatItOverlaps)
}

func testRotInThreeShardsLosesOnlyWhatItOverlaps(t *testing.T) {
	s := start(t, options{nodes: 6})
	scattered, aligned := s.Write(0, storetest.Chunks(1, 16, big)), s.Write(0, storetest.Chunks(2, 16, big))
	s.awaitHealth()
	s.States(0, storetest.Chunks(3, 100, 8))
	for _, n := range s.Nodes {
		s.Disk(n.Index).Hang.Store(true) // Nothing may be repaired half way through.
	}
	for i := range 3 {
		s.Rot(s.Store(0).Table.Pack(1), i, 5000*(i+1))
		s.Rot(s.Store(0).Table.Pack(2), i, big/2)
	}
	for _, n := range s.Nodes {
		s.Disk(n.Index).Hang.Store(false)
	}
	if done := s.scrubAndSalvage(); done.Bad == 0 {
		t.Fatalf("the scrub found %+v", done)
	}
	s.Expect(1, store.Durable, scattered)
	s.Expect(1, store.Absent, []chunk.Chunk{aligned[0], aligned[4], aligned[8]})
	s.Expect(1, store.Durable, slices.Concat(aligned[1:4], aligned[5:8], aligned[9:]))

	st := s.Store(1)
	damage := st.Table.Damage()
	if len(damage) != 1 || damage[0].Lost != 3 || st.Health.Sound() || s.repair(1).Health(t.Context()).Healthy {
		t.Fatalf("damage %+v must be reported until it is audited", damage)
	}
	if err := st.Table.Audited(t.Context(), damage[0].At); err != nil || !st.Health.Sound() {
		t.Fatalf("still not sound (%v)", err)
	}
	s.awaitHealth()
}

func TestChunksAreSalvagedWithoutTheTrailer(t *testing.T) {
	virtual.Test(t, testChunksAreSalvagedWithoutTheTrailer)
}

func testChunksAreSalvagedWithoutTheTrailer(t *testing.T) {
	s := start(t, options{nodes: 6})
	chunks := s.Write(0, storetest.Chunks(1, 16, big))
	s.awaitHealth()
	p := s.Store(0).Table.Pack(1)
	for _, i := range []int{0, 3, 4} {
		s.Lose(p, i)
	}
	s.scrubAndSalvage()
	s.Expect(1, store.Durable, chunks[5:12])
	s.Expect(1, store.Absent, slices.Concat(chunks[:4], chunks[13:]))
}

func TestAShardThatCannotBeReadForNowIsNeverDamage(t *testing.T) {
	virtual.Test(t, testAShardThatCannotBeReadForNowIsNeverDamage)
}

func testAShardThatCannotBeReadForNowIsNeverDamage(t *testing.T) {
	s := start(t, options{nodes: 3})
	chunks := s.fill(1, 1)
	s.awaitHealth()
	for i := range s.Nodes {
		s.Disk(i).FailReads.Store(true)
	}
	if _, err := s.Store(0).Lenient.Get(t.Context(), storetest.Names(chunks)); err == nil {
		t.Fatal("the disks should fail")
	}
	s.await("every shard to be marked", func(h repair.Health) bool {
		return h.UnreadablePacks == 1 && len(s.Store(0).Table.Pack(1).Shape().Holders) == 0
	})
	reads := s.Disk(0).Reads.Load()
	s.Eventually("repair to try", func() bool { return s.Disk(0).Reads.Load() > reads })
	for i := range s.Nodes {
		s.Disk(i).FailReads.Store(false)
	}
	s.awaitHealth()
	s.Expect(0, store.Durable, chunks)
}

func TestAPackThatWasDroppedByMistakeComesBackFromItsRest(t *testing.T) {
	virtual.Test(t, testAPackThatWasDroppedByMistakeComesBackFromItsRest)
}

func testAPackThatWasDroppedByMistakeComesBackFromItsRest(t *testing.T) {
	s := start(t, options{nodes: 6})
	s.fill(1, 25) // Only a twentieth may rest.
	chunks := s.fill(2, 1)
	s.awaitHealth()
	st := s.Store(0)
	last := st.Table.Summary().Last
	at, err := st.Reclaimer.Condemn(t.Context(), []packtable.Number{last})
	if err == nil {
		_, err = st.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: last}}, at)
	}
	if err != nil {
		t.Fatal(err)
	}
	s.Expect(0, store.Absent, chunks)
	s.Eventually("the chunks to be back", func() bool {
		s.repair(0).SearchDropped() // One search may come before a slow node has put its shard to rest.
		return s.States(0, chunks)[store.Durable] == len(chunks)
	})
	s.Expect(3, store.Durable, chunks)
}

func TestADiskThatIsSoonReplacedCostsOnlyItsOwnShards(t *testing.T) {
	virtual.Test(t, testADiskThatIsSoonReplacedCostsOnlyItsOwnShards)
}

func testADiskThatIsSoonReplacedCostsOnlyItsOwnShards(t *testing.T) {
	s := start(t, options{nodes: 6})
	chunks := s.fill(1, 6)
	s.awaitHealth()
	before := s.files()
	if err := s.Nodes[3].FS.RemoveAll("/shards"); err != nil {
		t.Fatal(err)
	}
	s.await("the shards to be missed", func(h repair.Health) bool { return h.DegradedPacks == 6 })
	if err := s.Nodes[3].FS.MkdirAll("/shards", 0o700); err != nil {
		t.Fatal(err)
	}
	s.awaitHealth()
	if kept := slices.DeleteFunc(s.files(), func(name string) bool { return !slices.Contains(before, name) }); len(kept) != 5*6 {
		t.Errorf("%d of the other nodes' 30 shards were kept", len(kept))
	}
	s.Expect(3, store.Durable, chunks)
}

func TestNodesThatCannotReachEachOtherRewriteNothing(t *testing.T) {
	virtual.Test(t, testNodesThatCannotReachEachOtherRewriteNothing)
}

func testNodesThatCannotReachEachOtherRewriteNothing(t *testing.T) {
	s := start(t, options{nodes: 6, grace: 5 * time.Second})
	s.fill(1, 24)
	s.awaitHealth()
	leader := s.Leader().Index
	a, b := (leader+1)%6, (leader+2)%6
	other := s.Nodes[b].Group.Self().ID
	s.Sever(a, b)
	s.Eventually("a restart's time to pass", func() bool {
		n := s.Store(a).Roster.View().Node(other)
		return !n.Up && time.Since(n.Since) > 8*time.Second
	})
	if !s.everyPack(func(p *packtable.Pack) bool { return p.Layout <= 1 && whole(6)(p) }) || s.Store(a).Roster.View().Node(other).Gone {
		t.Error("a node that most of the site reaches was taken for gone")
	}
}

// rotAtOnce flips a byte in each of some shards of a pack, so that none is mended before all have their fault.
func (s *site) rotAtOnce(p *packtable.Pack, offsets map[int]int) {
	for _, n := range s.Nodes {
		s.Disk(n.Index).Hang.Store(true)
	}
	for i, offset := range offsets {
		s.Rot(p, i, offset)
	}
	for _, n := range s.Nodes {
		s.Disk(n.Index).Hang.Store(false)
	}
}

func TestAPackIsMendedFromItsGoodPagesWhileADiskIsAway(t *testing.T) {
	virtual.Test(t, testAPackIsMendedFromItsGoodPagesWhileADiskIsAway)
}

func testAPackIsMendedFromItsGoodPagesWhileADiskIsAway(t *testing.T) {
	s := start(t, options{nodes: 3})
	chunks := s.fill(1, 1)
	s.awaitHealth()
	p := s.Whole(1)
	dead := s.Holder(p, 2)
	if err := s.Nodes[dead].FS.RemoveAll("/shards"); err != nil {
		t.Fatal(err)
	}
	s.await("the shard to be missed", func(h repair.Health) bool { return h.DegradedPacks == 1 })
	s.rotAtOnce(p, map[int]int{0: 5000, 1: 50_000})
	// A scrub might find one before the other, which repair would mend as usual.
	if _, err := packtable.MarkBad.Propose(t.Context(), s.Store(0).Group, &[]shard.Name{p.Name(0), p.Name(1)}); err != nil {
		t.Fatal(err)
	}
	s.Eventually("two good copies", func() bool { return len(s.Store(0).Table.Pack(1).Shape().Holders) == 2 })
	if err := s.Nodes[dead].FS.MkdirAll("/shards", 0o700); err != nil {
		t.Fatal(err)
	}
	s.awaitHealth()
	s.Expect(0, store.Durable, chunks)
}

func TestADeadDiskHaltsRepairOnlyWhileAPackHasAShardOnIt(t *testing.T) {
	t.Parallel()
	for _, rebuilt := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("rebuilt=", rebuilt), func(t *testing.T) {
			s := start(t, options{nodes: 3})
			chunks := s.fill(1, 1)
			s.awaitHealth()
			p := s.Whole(1)
			if rebuilt {
				if err := s.Store(0).Keeper.Shards.Registry.AddDisk("/b/shards"); err != nil {
					t.Fatal(err)
				}
			}
			if err := s.Nodes[0].FS.RemoveAll("/shards"); err != nil {
				t.Fatal(err)
			}
			s.Eventually("the shard to be missed, and rebuilt if it can be", func() bool {
				now := s.Store(0).Table.Pack(1)
				return !slices.Equal(now.Shards, p.Shards) && whole(3)(now) == rebuilt
			})
			offsets := map[int]int{}
			p = s.Store(0).Table.Pack(1)
			for i, held := range p.Shards {
				if !held.Bad {
					offsets[i] = big / 2
				}
			}
			s.rotAtOnce(p, offsets)
			s.scrub()
			if rebuilt {
				s.Eventually("the pack to be given up", func() bool { return len(s.Store(0).Table.Damage()) == 1 })
				s.Expect(0, store.Absent, chunks[:1])
				return
			}
			s.await("a halt", func(h repair.Health) bool { return h.Halted })
			if err := s.Store(0).Health.ConfirmLoss(t.Context()); rpc.CodeOf(err) != rpc.DisksAway || s.Store(0).Table.Pack(1) == nil {
				t.Errorf("the pack may be whole on the disk that is away, but confirming its loss gives %v", err)
			}
		})
	}
}
