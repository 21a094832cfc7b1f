package collect

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
)

// pick chooses as a collection does. It also returns the census, and how many candidates reached the leader.
func pick(packs []weight, percent uint64, busy bool) (chosen, pardoned []candidate, all census, sent int) {
	for _, w := range packs {
		all.add(w)
	}
	l := chooser{waste: all.Waste, allowed: all.allowed(percent, busy)}
	level, _ := all.lowest(l.allowed)
	var candidates []candidate
	for _, w := range packs {
		if c := w.candidate(); c.reaches(level) {
			candidates = append(candidates, c)
		}
	}
	chosen, pardoned = l.choose(candidates)
	return chosen, pardoned, all, len(candidates)
}

func TestWhatIsSparedIsWithinTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		skew := rapid.Float64Range(0.5, 40).Draw(t, "skew")
		// The limits are those of docs/retention.md, so that a change to the constants fails here.
		percent, limit := uint64(wastePercent), uint64(15)
		if rapid.Bool().Draw(t, "short of room") {
			percent, limit = tightPercent, 4
		}
		packs := make([]weight, rapid.IntRange(1, 2000).Draw(t, "packs"))
		for i := range packs {
			size := 1 + rng.Uint32N(store.PackSize)
			packs[i] = weight{Pack: uint64(i), Size: size, Dead: uint32(float64(size) * math.Pow(rng.Float64(), skew)), Condemned: rng.Uint64N(2)}
		}
		chosen, pardoned, all, _ := pick(packs, percent, false)
		waste, settled := all.Waste, map[uint64]bool{}
		for _, w := range chosen {
			waste -= uint64(w.Dead)
		}
		if 100*waste > limit*all.Live {
			t.Fatalf("%d bytes of garbage stay beside %d live ones", waste, all.Live)
		}
		for _, w := range slices.Concat(chosen, pardoned) {
			settled[w.Pack] = true
		}
		if slices.ContainsFunc(packs, func(w weight) bool { return w.Condemned != 0 && !settled[w.Pack] }) {
			t.Fatal("a pack would stay condemned for good")
		}
	})
}

func TestALargeStoreIsNotCopiedForALittleGarbage(t *testing.T) {
	packs := []weight{{Pack: 1 << 40, Size: store.PackSize, Dead: store.PackSize}}
	for i := range uint64(100_000) {
		packs = append(packs, weight{Pack: i, Size: store.PackSize, Dead: store.PackSize / 100})
	}
	if chosen, _, _, sent := pick(packs, wastePercent, false); chosen[0].Pack != 1<<40 || sent > 1 {
		t.Errorf("the leader got %d packs, and chose first %+v", sent, chosen[0])
	}
}

func TestOneCollectionChoosesAnyNumberOfPacks(t *testing.T) {
	packs := make([]weight, 600_000)
	for i := range packs {
		packs[i] = weight{Pack: uint64(i), Size: store.PackSize, Dead: store.PackSize}
	}
	if chosen, _, _, _ := pick(packs, wastePercent, true); len(chosen) != len(packs) {
		t.Errorf("it chose %d", len(chosen))
	}
}

func TestAFullFilterKeepsAllThatIsLiveAndOtherGarbageEachRun(t *testing.T) {
	const count = 128 * partition.Count // At four bits a name, that fills whole blocks of the filters.
	names := storetest.Names(storetest.Chunks(1, 2*count, 8))
	survivors := func(salt uint64) (survived []int) {
		m := &marks{filterShape: filterShape{Salt: salt, Bits: 4 * count / partition.Count, Hashes: 3}}
		for i := range names[:count] {
			m.raise(keyOf(&names[i]), kept)
		}
		for i := range names {
			if marked := m.raise(keyOf(&names[i]), unmarked) != unmarked; i < count && !marked {
				t.Fatal("a live chunk is not marked")
			} else if i >= count && marked {
				survived = append(survived, i)
			}
		}
		return survived
	}
	first, second := survivors(1), survivors(2)
	both := slices.DeleteFunc(slices.Clone(first), func(i int) bool {
		_, again := slices.BinarySearch(second, i)
		return !again
	})
	if len(first) < count/10 || len(both) > len(first)/4 {
		t.Errorf("%d dead chunks survived one run, and %d two", len(first), len(both))
	}
}

func TestSchedule(t *testing.T) {
	timing, begin := DefaultTiming(), time.Now()
	quiet := observation{snapshots: 10, at: 100}
	with := func(change func(*observation)) observation {
		s := quiet
		change(&s)
		return s
	}
	grown, freed := with(func(s *observation) { s.version++ }), with(func(s *observation) { s.snapshots-- })
	large := with(func(s *observation) { s.freed, s.bytes = 1, 1000*largeStore })
	pinned := with(func(s *observation) { s.pins = []pin.Pin{{Since: 50}} })
	for name, c := range map[string]struct {
		took       time.Duration
		left       leftover
		nearlyFull bool
		site       observation
		want       time.Duration // zero is never
	}{
		"nothing changes":           {site: quiet},
		"data arrives":              {site: grown, want: timing.Period},
		"a snapshot is freed":       {site: freed, want: timing.AfterFree},
		"one comes as one is freed": {site: with(func(s *observation) { s.freed++ }), want: timing.AfterFree},
		"the last run was long":     {site: freed, took: time.Hour, want: timing.AfterFree},
		"the store is large":        {site: large, took: 5 * time.Hour, left: someGarbage, want: 19 * time.Hour},
		"large, and still marking":  {site: large, left: unfinishedMark, want: timing.Retry},
		"large and full":            {site: large, nearlyFull: true, want: timing.Retry},
		"work was left":             {site: quiet, left: someGarbage, want: timing.Retry},
		"its pin is still open":     {site: pinned, left: someGarbage},
		"the site is full":          {site: grown, nearlyFull: true, want: timing.Retry},
		"full, and nothing changes": {site: quiet, nearlyFull: true},
		"no room to catch up":       {site: with(func(s *observation) { s.snapshots, s.bytes, s.starved = s.snapshots-1, largeStore, true }), want: timing.Retry},
		"no room, and a change":     {site: with(func(s *observation) { s.version, s.bytes, s.starved = 1, largeStore/8, true }), want: 3 * time.Hour},
		"no room, and no change":    {site: with(func(s *observation) { s.starved = true })},
	} {
		s := newSchedule(timing, begin)
		s.begin(quiet, false)
		s.end(begin.Add(-c.took), begin, c.left)
		s.observe(begin, c.site)
		var got time.Duration
		for wait := 24 * time.Hour; wait > 0; wait -= 10 * time.Second {
			if s.due(begin.Add(wait), c.nearlyFull) {
				got = wait
			}
		}
		if got != c.want {
			t.Errorf("%s: due after %v, want %v", name, got, c.want)
		}
	}

	s := newSchedule(timing, begin)
	s.resume(begin, &api.Collection{Time: begin.Add(-48 * time.Hour)}, false, false)
	s.observe(begin, grown)
	if !s.due(begin.Add(timing.AfterFree), false) {
		t.Error("a change of leader put off an overdue collection")
	}

	for _, deferred := range []uint64{0, 1} {
		s = newSchedule(timing, begin)
		s.resume(begin, &api.Collection{Time: time.Now(), DeferredBytes: deferred}, false, false)
		s.observe(begin, quiet)
		if due := s.due(begin.Add(timing.Retry), false); due != (deferred > 0) {
			t.Errorf("with %d bytes deferred, a new leader soon collects: %v", deferred, due)
		}
	}
}
