package retention

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

var monday = time.Date(2026, time.January, 5, 2, 0, 0, 0, time.UTC)

// history is a dataset's snapshots, oldest first.
type history []catalog.Entry

// nights returns n snapshots in a line, a day apart from monday, at both sites.
func nights(n int) history {
	h := make(history, n)
	for i := range h {
		h[i] = catalog.Entry{
			ID: record.ID{1, byte(i >> 8), byte(i)}, Sites: []string{"a", "b"}, State: catalog.StateVisible, Arrived: time.Duration(i) * day,
			Snapshot: record.Snapshot{Order: uint64(i + 1), Time: monday.Add(time.Duration(i) * day)},
			Verdict:  record.Verdict{Judged: true},
		}
		if i > 0 {
			h[i].Ancestors, h[i].Verdict.Compared = []record.ID{h[i-1].ID}, []record.ID{h[i-1].ID}
		}
	}
	return h
}

// judged returns the verdicts on the day after the last night, by a clock that is ahead by so much.
func (h history) judged(zone *time.Location, ahead time.Duration, policies ...api.Policy) []decision {
	return h.judgedBy(h.planner(zone, ahead, policies...))
}

func (h history) planner(zone *time.Location, ahead time.Duration, policies ...api.Policy) *planner {
	elapsed := time.Duration(len(h)) * day
	p := &planner{zones: []*time.Location{zone}, placed: members.PlacementAmong("a", "b"), now: monday.Add(elapsed + ahead), elapsed: elapsed, jobs: &oldJobs{}}
	p.floor = api.Floor{{Hosts: "*", On: false}} // floor_test.go turns it on.
	for _, source := range policies {
		source.Name, source.Hosts = "p", []string{"*"}
		compiled, err := compile(source)
		if err != nil {
			panic(err)
		}
		p.policies = append(p.policies, compiled)
	}
	return p
}

func (h history) judgedBy(p *planner) []decision {
	newestFirst := slices.Clone(h)
	slices.Reverse(newestFirst)
	return p.plan(p.policies, newestFirst)
}

func night(id record.ID) int { return int(id[1])<<8 | int(id[2]) }

func kept(verdicts []decision) (nights []int) {
	for _, v := range slices.Backward(verdicts) {
		if v.Keep {
			nights = append(nights, night(v.ID))
		}
	}
	return nights
}

type (
	counts = map[api.Period]int
	spans  = map[api.Period]string
)

func TestWhatIsKept(t *testing.T) {
	daily3 := api.Policy{Keep: counts{api.Daily: 3}}
	last1 := api.Policy{Keep: counts{api.Last: 1}}
	// The first nights are partial, and the fourth drops so many items.
	drops := func(items uint64, partialNights int) func(history) {
		return func(h history) {
			for i := range partialNights {
				h[i].Snapshot.Omitted = 1
			}
			h[3].Snapshot.Dropped = items
		}
	}
	redate := func(by time.Duration, nights ...int) func(history) {
		return func(h history) {
			for _, i := range nights {
				h[i].Snapshot.Time = h[i].Snapshot.Time.Add(by)
			}
		}
	}
	const years = 10 * 365 * day
	for name, c := range map[string]struct {
		nights int
		policy api.Policy
		change func(history)
		ahead  time.Duration
		want   []int
	}{
		"last":                    {nights: 10, policy: api.Policy{Keep: counts{api.Last: 2}}, want: []int{8, 9}},
		"weeks end on Sunday":     {nights: 30, policy: api.Policy{Keep: counts{api.Daily: 2, api.Weekly: 3}}, want: []int{20, 27, 28, 29}},
		"spare slot keeps oldest": {nights: 30, policy: api.Policy{Keep: counts{api.Monthly: 6}}, want: []int{0, 26, 29}},
		"unlimited":               {nights: 400, policy: api.Policy{Keep: counts{api.Yearly: api.Unlimited}}, want: []int{0, 360, 399}},
		"within":                  {nights: 10, policy: api.Policy{Within: spans{api.Last: "2d12h"}}, want: []int{7, 8, 9}},
		"weekly within":           {nights: 40, policy: api.Policy{Within: spans{api.Weekly: "2w"}}, want: []int{27, 34, 39}},
		"all tags of a list": {
			nights: 6, policy: api.Policy{Keep: counts{api.Last: 1}, Tags: [][]string{{"x", "y"}}}, want: []int{1, 5},
			change: func(h history) { h[1].Snapshot.Tags, h[2].Snapshot.Tags = []string{"y", "x"}, []string{"x"} },
		},
		"held and undeleted": {
			nights: 20, policy: daily3, want: []int{0, 2, 17, 18, 19},
			change: func(h history) { h[0].Held, h[1].Undeleted, h[2].Undeleted = true, 3*day, 19*day },
		},
		"only what every site lists counts": {
			nights: 8, policy: daily3, want: []int{3, 4, 5, 6, 7},
			change: func(h history) { h[6].Sites, h[7].Sites = []string{"a"}, []string{"a"} },
		},
		"the trash takes no slot": {nights: 6, policy: daily3, want: []int{2, 3, 5}, change: func(h history) { h[4].State = h[4].WithExpired(true) }},
		"a sibling gives way to no one": {
			nights: 8, policy: daily3, want: []int{2, 5, 6, 7}, change: func(h history) { h[3].Ancestors = h[2].Ancestors },
		},
		"an unmounted source": {
			nights: 20, policy: daily3, want: []int{2, 3, 4, 17, 18, 19},
			change: func(h history) {
				for i := 5; i < len(h); i++ {
					h[i].Verdict.Flaws = record.Shrunken
				}
			},
		},
		"partial nights take no slot from whole ones": {
			nights: 8, policy: daily3, want: []int{3, 4, 5, 6, 7},
			change: func(h history) { h[5].Snapshot.Omitted, h[6].Snapshot.Omitted = 1, 1 },
		},
		"two jobs in one dataset": {
			nights: 10, policy: api.Policy{Keep: counts{api.Last: 2}}, want: []int{2, 4, 8, 9},
			change: func(h history) {
				for _, i := range []int{0, 2, 4} {
					h[i].Snapshot.Paths = [][]byte{[]byte("/etc"), []byte("/home")}
				}
			},
		},
		"two jobs of one path each": {
			nights: 10, policy: api.Policy{Keep: counts{api.Last: 2}}, want: []int{2, 4, 8, 9},
			change: func(h history) {
				for i := range h {
					s := &h[i].Snapshot
					s.Paths = [][]byte{[]byte(map[bool]string{false: "/home", true: "/etc"}[i <= 4 && i%2 == 0])}
					s.MadeBy = record.JobOf(s.Paths)
				}
			},
		},
		"two long lists in one folder": {
			nights: 10, policy: api.Policy{Keep: counts{api.Last: 2}}, want: []int{2, 3, 8, 9},
			change: func(h history) {
				for i := range h {
					h[i].Snapshot.Paths, h[i].Snapshot.MadeBy = [][]byte{[]byte("/data")}, record.Job{1, byte(min(i/4, 1))}
				}
			},
		},
		"rewritten": {
			nights: 5, policy: api.Policy{Keep: counts{api.Last: 1}}, want: []int{2, 4},
			change: func(h history) { h[3].Verdict.Flaws, h[4].Verdict.Flaws = record.Rewritten, record.Rewritten },
		},
		"a host that is always partial": {
			nights: 6, policy: api.Policy{Keep: counts{api.Last: 1}}, want: []int{2, 5},
			change: func(h history) {
				for i := range h {
					if h[i].Snapshot.Omitted = 1; i > 2 {
						h[i].Verdict.Flaws = record.Rewritten
					}
				}
			},
		},
		"shrunken, and then empty": {
			nights: 4, policy: api.Policy{Keep: counts{api.Last: 1}}, want: []int{0, 1, 3},
			change: func(h history) {
				h[0].Snapshot.Files, h[1].Snapshot.Files = 100, 40
				h[1].Verdict.Flaws, h[2].Verdict.Flaws, h[3].Verdict.Flaws = record.Shrunken, record.Shrunken, record.Shrunken
			},
		},
		"a shrinking that a rebuilt site could not see": {
			nights: 6, policy: last1, want: []int{2, 5},
			change: func(h history) { h[1].Snapshot.Files, h[2].Snapshot.Files, h[3].Verdict.Compared = 100, 100, nil },
		},
		"nothing gives way to a snapshot that is not yet judged": {
			nights: 5, policy: last1, want: []int{2, 3, 4},
			change: func(h history) { h[3].Verdict, h[4].Verdict = record.Verdict{}, record.Verdict{} },
		},
		"the newest verdict names a snapshot": {
			nights: 6, policy: last1, want: []int{2, 5},
			change: func(h history) {
				h[4].Verdict.Keeps, h[5].Verdict.Keeps = []record.Kept{{ID: h[1].ID}}, []record.Kept{{ID: h[2].ID}}
			},
		},
		"so does the newest that is at every site": {
			nights: 6, policy: last1, want: []int{1, 4, 5},
			change: func(h history) { h[4].Verdict.Keeps, h[5].Sites = []record.Kept{{ID: h[1].ID}}, []string{"a"} },
		},
		"files change while they are read": {
			nights: 6, policy: last1, want: []int{2, 5},
			change: func(h history) { h[3].Snapshot.Changed, h[4].Snapshot.Changed, h[5].Snapshot.Changed = 1, 1, 1 },
		},
		"folders change as the backups end": {
			nights: 6, policy: last1, want: []int{3, 5},
			change: func(h history) { h[4].Snapshot.Busy, h[5].Snapshot.Busy = true, true },
		},
		"unreadable files are carried forward": {nights: 8, policy: last1, want: []int{7}, change: drops(0, 8)},
		"some could not be":                    {nights: 8, policy: last1, want: []int{2, 3, 7}, change: drops(1, 8)},
		"until all can be read again":          {nights: 8, policy: last1, want: []int{7}, change: drops(1, 7)},
		"also past a night without the disk": {nights: 8, policy: last1, want: []int{1, 2, 3, 7}, change: func(h history) {
			drops(1, 8)(h)
			h[2].Verdict.Flaws = record.Shrunken
		}},
		"empty imports": {
			nights: 6, policy: api.Policy{Keep: counts{api.Last: 1}}, want: []int{2, 5},
			change: func(h history) {
				for i := range h {
					h[i].Snapshot.Imported, h[i].Snapshot.Order, h[i].Ancestors, h[i].Snapshot.Files = true, 0, nil, uint64(100-i/3*100)
					h[i].Verdict.Flaws = record.Shrunken * record.Flaws(i/3)
				}
			},
		},
		"imports that shrank slowly and were thinned, and then an attack": {
			nights: 9, policy: api.Policy{Keep: counts{api.Last: 2}, Tags: [][]string{{"audit"}}}, want: []int{0, 5, 6, 7, 8},
			change: func(h history) {
				for i := range h {
					if h[i].Snapshot.Files, h[i].Verdict.Follows = uint64(100-20*min(i, 4)), h[min(max(i, 1), 5)-1].Snapshot.Time.Unix(); i < 5 {
						h[i].Snapshot.Imported, h[i].Snapshot.Order, h[i+1].Ancestors, h[i].State = true, 0, nil, h[i].WithExpired(i > 0)
					}
				}
				h[0].Snapshot.Tags, h[7].Verdict.Flaws, h[8].Verdict.Flaws = []string{"audit"}, record.Rewritten, record.Rewritten
			},
		},
		"a backup has yet to take over from an import that came after it": {
			nights: 5, policy: last1, want: []int{1, 3, 4},
			change: func(h history) {
				for i := range h[:4] {
					h[i].Snapshot.Imported, h[i].Snapshot.Order, h[i+1].Ancestors = true, 0, nil
				}
				h[3].Verdict.Keeps, h[4].Verdict.Compared = []record.Kept{{ID: h[1].ID}}, nil
			},
		},
		"a backup has yet to take over from a verdict that was reached again": {
			nights: 5, policy: last1, want: []int{0, 2, 3, 4},
			change: func(h history) { h[2].Verdict.Round, h[2].Verdict.Keeps = 1, []record.Kept{{ID: h[0].ID}} },
		},
		"what could not be compared takes no slot": {
			nights: 5, policy: api.Policy{Keep: counts{api.Last: 2}}, want: []int{1, 2, 3, 4},
			change: func(h history) {
				unread := []record.Kept{{ID: h[2].ID, Unread: true}}
				h[3].Verdict.Keeps, h[4].Verdict.Keeps = unread, unread
			},
		},
		"one night years ahead":       {nights: 10, policy: daily3, change: redate(years, 8), want: []int{6, 7, 8, 9}},
		"the last one years ahead":    {nights: 10, policy: api.Policy{Within: spans{api.Last: "3d"}}, change: redate(years, 9), want: []int{6, 7, 8, 9}},
		"and every clock with it":     {nights: 10, policy: api.Policy{Within: spans{api.Last: "3d1h"}}, change: redate(years, 9), ahead: years, want: []int{7, 8, 9}},
		"three nights years behind":   {nights: 10, policy: daily3, change: redate(-years, 6, 7, 8), want: []int{4, 5, 7, 8, 9}},
		"a date ahead has come round": {nights: 10, policy: api.Policy{Keep: counts{api.Daily: 7}}, change: redate(8*day, 2), want: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}},
		"and is in the trash": {
			nights: 10, policy: daily3, want: []int{7, 8, 9},
			change: func(h history) { redate(8*day, 2)(h); h[2].State = h[2].WithExpired(true) },
		},
		"nights behind that arrived at once": {
			nights: 10, policy: daily3, want: []int{1, 2, 3, 7, 8, 9},
			change: func(h history) {
				for i := 4; i < len(h); i++ {
					redate(-years, i)(h)
					h[i].Arrived = 10 * day
				}
			},
		},
		"imports, when every clock jumps": {
			nights: 10, policy: api.Policy{Within: spans{api.Last: "5d1h"}}, ahead: years, want: []int{5, 6, 7, 8, 9},
			change: func(h history) {
				for i := range h[:8] {
					h[i].Snapshot.Imported, h[i].Snapshot.Order, h[i].Ancestors, h[i+1].Ancestors = true, 0, nil, nil
				}
				redate(years, 9)(h)
			},
		},
		"the judge years behind": {nights: 10, policy: daily3, ahead: -years, want: []int{7, 8, 9}},
		"the judge years ahead":  {nights: 10, policy: api.Policy{Within: spans{api.Last: "3d"}}, ahead: years, want: []int{7, 8, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			h := nights(c.nights)
			if c.change != nil {
				c.change(h)
			}
			if got := kept(h.judged(time.UTC, c.ahead, c.policy)); !slices.Equal(got, c.want) {
				t.Errorf("kept nights %v, want %v", got, c.want)
			}
		})
	}
}

func TestDaysBeginInThePolicysZone(t *testing.T) {
	zone, err := time.LoadLocation("America/Sao_Paulo") // 02:00 UTC on Monday is still Sunday there.
	if err != nil {
		t.Fatal(err)
	}
	verdicts := nights(20).judged(zone, 0, api.Policy{Keep: counts{api.Weekly: 2}})
	if got := kept(verdicts); !slices.Equal(got, []int{14, 19}) {
		t.Errorf("kept nights %v", got)
	}
	if reasons := strings.Join(verdicts[5].Reasons, "; "); reasons != "p: weekly 2026-W03" {
		t.Errorf("the reason is %q", reasons)
	}
}

func TestRefusesPoliciesThatCannotBeMeant(t *testing.T) {
	for name, change := range map[string]func(*api.Policy){
		"no rule":        func(p *api.Policy) { p.Keep = nil },
		"only zero":      func(p *api.Policy) { p.Keep = counts{api.Daily: 0} },
		"only a tag":     func(p *api.Policy) { p.Keep, p.Tags = nil, [][]string{{"x"}} },
		"an empty tag":   func(p *api.Policy) { p.Tags = [][]string{{""}} },
		"no host":        func(p *api.Policy) { p.Hosts = nil },
		"a bad pattern":  func(p *api.Policy) { p.Datasets = []string{"[a"} },
		"a bad name":     func(p *api.Policy) { p.Name = "a b" },
		"a bad period":   func(p *api.Policy) { p.Keep["dayly"] = 3 },
		"negative":       func(p *api.Policy) { p.Keep[api.Weekly] = -2 },
		"no unit":        func(p *api.Policy) { p.Within = spans{api.Last: "30"} },
		"no time at all": func(p *api.Policy) { p.Within = spans{api.Last: "0d"} },
	} {
		p := api.Policy{Name: "p", Hosts: []string{"*"}, Keep: counts{api.Daily: 7}}
		change(&p)
		if _, err := compile(p); err == nil {
			t.Errorf("a policy with %s was accepted", name)
		}
	}
}

// Whatever the dates, flaws and shape of a history, a snapshot gives way only to a
// descendant that is kept, is at every site, and is no worse than itself.
func TestEveryExpiryHasAWorthySuccessor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := nights(rapid.IntRange(1, 30).Draw(t, "nights"))
		ancestors := make([]uint64, len(h))
		for i := range h {
			e, rarely := &h[i], func(what string) bool { return rapid.IntRange(0, 4).Draw(t, what) == 4 }
			e.State, e.Ancestors = e.WithExpired(rarely("expired")), nil
			if rarely("shrunken") {
				e.Verdict.Flaws = record.Shrunken
			}
			if rarely("not copied") {
				e.Sites = e.Sites[:1]
			}
			if rarely("misdated") {
				e.Snapshot.Time = e.Snapshot.Time.Add(time.Duration(rapid.IntRange(-9999, 9999).Draw(t, "days")) * day)
			}
			for parent := max(0, i-3); parent < i; parent++ {
				if rapid.Bool().Draw(t, "parent") {
					e.Ancestors = append(e.Ancestors, h[parent].ID)
					ancestors[i] = ancestors[i] | ancestors[parent] | 1<<parent
				}
			}
		}
		period := rapid.SampledFrom(api.Periods()).Draw(t, "period")
		verdicts := h.judged(time.UTC, 0, api.Policy{Keep: counts{period: rapid.IntRange(1, 3).Draw(t, "count")}})
		for _, v := range verdicts {
			old, successor := night(v.ID), night(v.successor)
			if !v.Keep && (ancestors[successor]&(1<<old) == 0 || !slices.Contains(kept(verdicts), successor) ||
				len(h[successor].Sites) < 2 || len(h[old].Sites) < 2 || h[successor].Verdict.Shrunken() && !h[old].Verdict.Shrunken()) {
				t.Fatalf("night %d gives way to night %d", old, successor)
			}
		}
	})
}

// Whichever nights of a line are dated wrongly, all by the same amount, a policy
// keeps of the others what it would keep if they were the only ones.
func TestWrongDatesCostNoRightlyDatedSnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.IntRange(3, 40).Draw(t, "nights")
		from := rapid.IntRange(1, n-2).Draw(t, "from")
		to := rapid.IntRange(from+1, n-1).Draw(t, "to")
		// The error exceeds the length of the run, or no date would contradict the ancestry.
		by := time.Duration(rapid.IntRange(to-from+1, 60).Draw(t, "days")*rapid.SampledFrom([]int{-1, 1}).Draw(t, "sign")) * day
		policy := api.Policy{Keep: counts{rapid.SampledFrom(api.Periods()).Draw(t, "period"): rapid.IntRange(1, 14).Draw(t, "count")}}
		misdated, without := nights(n), nights(n)
		for i := from; i < to; i++ {
			misdated[i].Snapshot.Time, without[i].State = misdated[i].Snapshot.Time.Add(by), without[i].WithExpired(true)
		}
		got := kept(misdated.judged(time.UTC, 0, policy))
		for _, night := range kept(without.judged(time.UTC, 0, policy)) {
			if !slices.Contains(got, night) {
				t.Fatalf("kept nights %v, without %d", got, night)
			}
		}
	})
}

func TestOfZonesThatWereSetApartEachKeepsItsOwn(t *testing.T) {
	zone, err := time.LoadLocation("America/Sao_Paulo")
	if err != nil {
		t.Fatal(err)
	}
	h := nights(20)
	p := h.planner(time.UTC, 0, api.Policy{Keep: counts{api.Weekly: 2}})
	p.zones = append(p.zones, zone)
	if got := kept(h.judgedBy(p)); !slices.Equal(got, []int{13, 14, 19}) {
		t.Errorf("kept nights %v", got)
	}
}

func TestNoClockCostsOneOfTheLastBackups(t *testing.T) {
	errors := []time.Duration{0, -10 * time.Minute, 10 * time.Minute, -3 * time.Hour, -year, year}
	for _, wrong := range errors {
		for _, judge := range errors {
			h := nights(9)
			for i := range h {
				if h[i].Snapshot.Time = monday.Add(time.Duration(i) * time.Minute); 5 <= i && i < 8 {
					h[i].Snapshot.Time = h[i].Snapshot.Time.Add(wrong)
				}
			}
			got := kept(h.judged(time.UTC, judge, api.Policy{Keep: counts{api.Last: 5}}))
			if !slices.Equal(got[len(got)-5:], []int{4, 5, 6, 7, 8}) {
				t.Errorf("with three dates wrong by %s, and the clock by %s, it keeps %v", wrong, judge, got)
			}
		}
	}
}
