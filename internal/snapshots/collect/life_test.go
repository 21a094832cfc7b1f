package collect

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/site/store"
)

// life is a model of a store whose packs the real chooser picks. Its unit is a run of chunks that are written and replaced together.
type life struct {
	// perPack runs fill a pack, and as many make a file. whole is the share of changes that replace all of a file.
	perPack int
	whole   float64
	// thinned keeps 7 daily snapshots and then weekly ones, and otherwise all are kept. The oldest is lifeKeeps nights old.
	thinned bool

	random *rand.Rand
	// current has the run at each place of the hosts' files. born and dies have each run's nights.
	current    []int
	born, dies []int
	packs      []lifePack
}

type lifePack struct {
	runs  []int
	night int
}

const lifeKeeps, lifePacks, never = 55, 4000, 1 << 30

func (l *life) write(runs []int, night int) {
	for part := range slices.Chunk(runs, l.perPack) {
		l.packs = append(l.packs, lifePack{part, night})
	}
}

// backUp replaces 3% of the files' runs, or on the first night all. 60% of the changes fall on a tenth of the files.
func (l *life) backUp(night int) (ingested int) {
	var places []int
	for file := 0; night == 0 && file < len(l.current); file++ {
		places = append(places, file)
	}
	for len(places) < len(l.current)*3/100 {
		file, first, count := l.random.IntN(lifePacks), l.random.IntN(l.perPack), 1
		if l.random.Float64() < 0.6 {
			file /= 10
		}
		if l.random.Float64() < l.whole {
			first, count = 0, l.perPack
		}
		for i := range count {
			places = append(places, file*l.perPack+first+i)
		}
	}
	var runs []int
	for _, place := range slices.Compact(slices.Sorted(slices.Values(places))) {
		if old := l.current[place]; night > 0 {
			l.dies[old] = night + lifeKeeps
			if weekly := (night - 1) / 7 * 7; l.thinned && weekly >= l.born[old] {
				l.dies[old] = weekly + lifeKeeps
			} else if l.thinned {
				l.dies[old] = night + 7
			}
		}
		l.current[place], runs = len(l.born), append(runs, len(l.born))
		l.born, l.dies = append(l.born, night), append(l.dies, never)
	}
	l.write(runs, night)
	return len(runs)
}

// lifeCounts are in runs. young is the garbage that was freed in packs of at most two weeks.
type lifeCounts struct{ stored, live, copied, freed, young int }

func (l *life) collect(percent uint64, night int) (n lifeCounts) {
	alive := func(p lifePack) []int {
		return slices.DeleteFunc(slices.Clone(p.runs), func(run int) bool { return l.dies[run] <= night })
	}
	var weights []weight
	size := uint32(store.PackSize / l.perPack)
	for i, p := range l.packs {
		live := len(alive(p))
		n.stored, n.live = n.stored+len(p.runs), n.live+live
		weights = append(weights, weight{Pack: uint64(i), Size: uint32(len(p.runs)) * size, Dead: uint32(len(p.runs)-live) * size, Chunks: manyChunks})
	}
	chosen, _, _, _ := pick(weights, percent, true)
	slices.SortFunc(chosen, byNumber)
	var moved []int
	for _, w := range chosen {
		p := &l.packs[w.Pack]
		moved, n.freed = append(moved, alive(*p)...), n.freed+int(w.Dead/size)
		if night-p.night <= 14 {
			n.young += int(w.Dead / size)
		}
		p.runs = nil
	}
	l.packs, n.copied = slices.DeleteFunc(l.packs, func(p lifePack) bool { return p.runs == nil }), len(moved)
	l.write(moved, night)
	return n
}

// play returns, for the second of two years, the most that was stored over what was live,
// what was copied over what came in, and the share of the garbage that was young.
func (l life) play(percent uint64) (stored, copied, young float64) {
	l.random, l.current = rand.New(rand.NewPCG(1, 2)), make([]int, lifePacks*l.perPack)
	var ingested, freed float64
	for night := range 730 {
		added := l.backUp(night)
		if n := l.collect(percent, night); night >= 365 {
			stored = max(stored, float64(n.stored)/float64(n.live))
			ingested, copied, freed, young = ingested+float64(added), copied+float64(n.copied), freed+float64(n.freed), young+float64(n.young)
		}
	}
	return stored, copied / ingested, young / freed
}

func TestAnOldStoreKeepsLittleGarbageAndCopiesLessThanItTakesIn(t *testing.T) {
	t.Parallel()
	if stored, copied, _ := (life{perPack: 16, whole: 0.2}).play(wastePercent); stored > 1.25 || copied > 1 {
		t.Errorf("it stored %.2f times the live data, and copied %.2f times the ingest", stored, copied)
	}
}

func BenchmarkGarbageAgainstCopying(b *testing.B) {
	for name, l := range map[string]life{
		"files": {perPack: 16, whole: 0.2}, "thinned": {perPack: 16, whole: 0.2, thinned: true}, "scattered": {perPack: 225},
	} {
		for _, percent := range []uint64{4, 10, 15, 20} {
			b.Run(fmt.Sprintf("%s/percent=%d", name, percent), func(b *testing.B) {
				for b.Loop() {
					stored, copied, young := l.play(percent)
					b.ReportMetric(stored, "stored/live")
					b.ReportMetric(copied, "copied/ingest")
					b.ReportMetric(young, "young/garbage")
				}
			})
		}
	}
}
