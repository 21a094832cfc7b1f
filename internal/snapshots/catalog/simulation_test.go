package catalog_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the simulation's first seed")
	runs      = flag.Uint64("runs", 24, "how many seeds to simulate, of 3,000 steps each")
	traced    = flag.Bool("trace", false, "print what happened in a run that fails")
	hunt      = flag.Bool("hunt", false, "count the runs that fail with each rule removed")
)

const steps = 3000

// simulate runs one seed: faults and work at random, and then a heal, after
// which the sites must agree. It returns the first violation.
func simulate(seed uint64, without catalog.Rule, more ...action) (*world, error) {
	w := newWorld(seed, without, "a", "b", "c")
	actions := slices.Concat(everyday, more)
	for _, fault := range faults {
		fault.weight *= []int{0, 0, 1, 5}[w.IntN(4)]
		actions = append(actions, fault)
	}
	return w, w.try(func() {
		for i := range steps {
			w.step(actions)
			w.judgeTallies(i)
		}
		owed := w.owed()
		w.heal()
		w.judgeAgreement()
		w.judgeKept(owed)
		w.judgePlaced()
		w.judgeReclaim()
	})
}

func (w *world) try(run func()) (err error) {
	defer func() {
		switch problem := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("%s", problem)
			if *traced {
				err = fmt.Errorf("%s%w", strings.Join(w.trace, ""), err)
			}
		default:
			panic(problem)
		}
	}()
	run()
	return nil
}

func (w *world) step(actions []action) {
	total := 0
	for _, a := range actions {
		total += a.weight
	}
	w.now = w.now.Add(30 * time.Millisecond)
	s, _ := pick(w, w.sites)
	roll := w.IntN(total)
	for _, a := range actions {
		roll -= a.weight
		if roll < 0 {
			a.do(w, s)
			return
		}
	}
}

// heal ends the faults, takes back every site that is not a member, and runs until all is quiet.
func (w *world) heal() {
	clear(w.cut)
	for len(w.messages) > 0 {
		w.deliver(w.messages[0], false)
	}
	for _, s := range w.sites {
		s.backup = nil
	}
	w.settle(func(s *site) {
		for _, other := range w.sites {
			w.join(s, other.Site)
		}
		for _, e := range slices.Collect(s.Snapshots.Pending(s.disk, 0)) {
			for _, holder := range w.sites {
				if slices.Contains(e.Damaged, holder.Site) && rebuild.StatusOf(s.Mesh, s.disk).Stage == rebuild.Fetching { // Its disks come back.
					w.apply(holder, func(tx kv.Tx) { holder.Listings.List(tx, e.ID) })
				}
			}
		}
		w.fetch(s, 1)
		w.handOverAll(s)
		w.release(s, time.Second)
		for s.Log.Untidy(s.disk) || s.Snapshots.Fetched(s.disk) || len(s.Retrials.NewSuccessors(s.disk, s.trash)) > 0 {
			w.tidy(s)
		}
	}, w.sites...)
}

// eachSeed runs the seeds that the flags ask for, on every core.
func eachSeed(run func(seed uint64)) {
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1); i <= *runs; i = next.Add(1) {
				run(*firstSeed + i - 1)
			}
		})
	}
	workers.Wait()
}

func TestSimulation(t *testing.T) {
	var mu sync.Mutex
	reached := map[string]int{}
	eachSeed(func(seed uint64) {
		w, err := simulate(seed, 0)
		if err != nil {
			t.Errorf("-seed %d -runs 1 -trace: %v", seed, err)
		}
		mu.Lock()
		defer mu.Unlock()
		for what, n := range w.reached {
			reached[what] += n
		}
	})
	t.Logf("%d steps: %v", *runs*steps, reached)
	for _, what := range []string{"free", "undelete", "hold", "refused revival", "displace", "roll back", "join", "retire", "trim", "pull", "rebuilt", "verdict", "held against an expiry",
		"tallies half made", "tallies of damage", "tallies of trash", "tallies that a rollback divides"} {
		if reached[what] == 0 && *runs >= 24 {
			t.Errorf("no run reached %q", what)
		}
	}
}

// TestHunt shows how readily random runs find each hole. TestEveryRuleIsNeeded
// walks straight into each.
func TestHunt(t *testing.T) {
	if !*hunt {
		t.Skip("needs -hunt")
	}
	for name, rule := range catalog.Rules {
		var failed atomic.Int64
		eachSeed(func(seed uint64) {
			if _, err := simulate(seed, rule); err != nil {
				failed.Add(1)
			}
		})
		t.Logf("without %q, %d of %d runs fail", name, failed.Load(), *runs)
		if failed.Load() == 0 {
			t.Fail()
		}
	}
}
