package retention

import (
	"cmp"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// This is a second check of the floor, which on purpose shares neither its model nor its checker with world_test.go.
// Here the host names any parents, imports come at any time and in any order, and verdicts and copies may take weeks.

// tangle is one job as one site sees it. All times are true ones, since monday.
type tangle struct {
	*rand.Rand
	now, clockAhead time.Duration
	snapshots       []*tangled
}

type tangled struct {
	entry                    catalog.Entry
	made, judgedAt, copiedAt time.Duration
	parents                  []int
	ancestors                *big.Int
	sound, freed             bool
	// lastListed is how many snapshots there had been when a policy last decided on it.
	lastListed int
}

func pick[T any](g *tangle, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *tangle) within(d time.Duration) time.Duration { return time.Duration(g.Int64N(int64(d))) }

func (g *tangle) delay() time.Duration {
	if g.IntN(15) > 0 {
		return 0
	}
	return g.within(pick(g, 2*day, 60*day))
}

func (g *tangle) add(made time.Duration, percentFlawed int) *tangled {
	n := len(g.snapshots)
	s := &tangled{made: made, judgedAt: g.now + g.delay(), copiedAt: g.now + g.delay(), ancestors: new(big.Int), sound: g.IntN(100) >= percentFlawed}
	s.entry = catalog.Entry{ID: record.ID{1, byte(n >> 8), byte(n)}, Arrived: g.now, State: catalog.StateVisible}
	s.entry.Snapshot = record.Snapshot{Order: uint64(n + 1), Time: monday.Add(made + g.clockAhead), MadeBy: record.Job{1}, Changed: pick[uint64](g, 0, 0, 1)}
	s.entry.Verdict = record.Verdict{Judged: true, Follows: monday.Add(g.now).Unix()}
	if !s.sound {
		if s.entry.Verdict.Flaws = pick(g, 0, record.Shrunken, record.Rewritten); s.entry.Verdict.Flaws == 0 {
			s.entry.Snapshot.Omitted = 1
		}
	}
	g.snapshots = append(g.snapshots, s)
	return s
}

// backUp builds on the latest backup, or else on up to three of the latest thirty.
func (g *tangle) backUp(percentFlawed, percentAstray int) {
	var known []int
	for i, s := range slices.Backward(g.snapshots) {
		if !s.entry.Expired() && !s.entry.Snapshot.Imported && len(known) < 30 {
			known = append(known, i)
		}
	}
	parents := 1
	if g.IntN(100) < percentAstray {
		parents = g.IntN(4)
		g.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
	}
	var previous time.Time
	for _, s := range g.snapshots {
		if !s.freed && !s.entry.Snapshot.Imported {
			previous = s.entry.Snapshot.Time
		}
	}
	s := g.add(g.now, percentFlawed)
	s.entry.Snapshot.Previous = previous
	s.parents = known[:min(parents, len(known))]
	for _, i := range s.parents {
		s.ancestors.Or(s.ancestors, g.snapshots[i].ancestors).SetBit(s.ancestors, i, 1)
		s.entry.Snapshot.Parents = append(s.entry.Snapshot.Parents, g.snapshots[i].entry.ID)
	}
}

func (g *tangle) importOld(percentFlawed int) {
	s := g.add(-g.within(pick(g, 40*day, 500*day)), percentFlawed)
	r := &s.entry.Snapshot
	r.Imported, r.Order, r.Time, r.ImportedAt = true, 0, monday.Add(s.made), monday.Add(g.now+g.clockAhead)
}

// thin runs the real planner, and then holds, undeletes and frees some snapshots.
func (g *tangle) thin(policy api.Policy) {
	var entries []catalog.Entry
	links := make([][]record.ID, len(g.snapshots))
	for i, s := range g.snapshots {
		for _, parent := range s.parents {
			links[i] = append(links[i], links[parent]...)
		}
		slices.SortFunc(links[i], record.ID.Compare)
		if links[i] = slices.Compact(links[i]); s.freed {
			continue
		}
		e := s.entry
		e.Ancestors, e.Sites, links[i] = links[i], []string{"a", "b"}, []record.ID{e.ID}
		if g.now < s.copiedAt {
			e.Sites = e.Sites[:1]
		}
		if g.now < s.judgedAt {
			e.Verdict = record.Verdict{}
		}
		entries = append(entries, e)
	}
	slices.SortFunc(entries, func(a, b catalog.Entry) int {
		return cmp.Or(cmp.Compare(b.Snapshot.Order, a.Snapshot.Order), b.Snapshot.Time.Compare(a.Snapshot.Time))
	})
	p := history{}.planner(time.UTC, 0, policy)
	p.floor, p.now, p.elapsed = nil, monday.Add(g.now+g.clockAhead), g.now
	for _, d := range p.plan(p.policies, entries) {
		s := g.snapshots[night(d.ID)]
		s.entry.State, s.entry.Held, s.lastListed = s.entry.WithExpired(!d.Keep), d.Keep && g.IntN(8) == 0, len(g.snapshots)
	}
	for _, s := range g.snapshots {
		if s.entry.Expired() && !s.freed {
			if s.freed = g.IntN(2) == 0; !s.freed && g.IntN(30) == 0 {
				s.entry.State, s.entry.Undeleted = s.entry.WithExpired(false), g.now
			}
		}
	}
}

// precedes reports whether snapshot i is an ancestor of snapshot j. All imports are older than all backups.
func (g *tangle) precedes(i, j int) bool {
	a, b := g.snapshots[i], g.snapshots[j]
	return b.ancestors.Bit(i) == 1 || a.entry.Snapshot.Imported && a.made < b.made
}

// check takes each snapshot for the last good one, and each that follows it directly for the first bad one.
func (g *tangle) check(onlySound bool) error {
	var among []int
	for i, s := range g.snapshots {
		if s.sound || !onlySound {
			among = append(among, i)
		}
	}
	slices.SortFunc(among, func(i, j int) int { return cmp.Compare(g.snapshots[i].made, g.snapshots[j].made) })
	for at, good := range among {
		if !g.snapshots[good].entry.Expired() {
			continue
		}
		older := 100 * year
		for _, i := range among[:at] {
			if !g.snapshots[i].entry.Expired() && g.precedes(i, good) {
				older = g.snapshots[good].made - g.snapshots[i].made
			}
		}
		var next []int
		for _, i := range among[at+1:] {
			if g.precedes(good, i) && !slices.ContainsFunc(next, func(between int) bool { return g.precedes(between, i) }) {
				next = append(next, i)
			}
		}
		if len(next) == 0 {
			return fmt.Errorf("snapshot %d has expired, and none follows it", good)
		}
		// What was imported after it had expired cannot bring it back.
		if next = slices.DeleteFunc(next, func(i int) bool { return i >= g.snapshots[good].lastListed }); len(next) == 0 {
			continue
		}
		if noticed := g.now - g.snapshots[next[len(next)-1]].made; noticed <= 35*day && older > 7*day || noticed <= 366*day && older > 89*day {
			return fmt.Errorf("snapshot %d was replaced %d days ago by %v, and the best that is left is %d days older", good, noticed/day, next, older/day)
		}
	}
	return nil
}

func TestTheFloorHoldsForAnyAncestry(t *testing.T) {
	for seed := range *floorSeeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			g := &tangle{Rand: rand.New(rand.NewPCG(seed, 1))}
			flawed, astray, imports, pace, wrongClock := pick(g, 0, 20, 80), pick(g, 0, 5, 50), pick(g, 0, 0, 30), pick(g, day, 4*day, 20*day), g.IntN(3) == 0
			g.backUp(flawed, 0) // Imports go by their dates, so one clock must have been right.
			for step := range 200 {
				g.now += time.Second + g.within(pick(g, time.Minute, pace, pace, 2*pace))
				if wrongClock && g.IntN(10) == 0 {
					by := g.within(pick(g, week, 12*week, 2*year))
					g.clockAhead = pick(g, -by, 0, by)
				}
				if g.IntN(100) < imports {
					g.importOld(flawed)
				} else {
					g.backUp(flawed, astray)
				}
				g.thin(api.Policy{Keep: counts{pick(g, api.Last, api.Daily, api.Weekly, api.Monthly): 1 + g.IntN(1+int(seed%8))}})
				if step%10 != 9 {
					continue
				}
				for _, onlySound := range []bool{false, true} {
					if err := g.check(onlySound); err != nil {
						t.Fatalf("step %d, only those with no flaw %t: %v", step, onlySound, err)
					}
				}
			}
		})
	}
}
