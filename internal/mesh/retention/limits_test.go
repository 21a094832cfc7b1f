package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/trust"
)

func nightsFrom(from int) (nights []int) {
	for n := from; n < 100; n++ {
		nights = append(nights, n)
	}
	return nights
}

// A job has run for 100 nights, with the floor on, and is judged some time after.
func TestWhatALimitEnds(t *testing.T) {
	kit, long := limit{length: 10*day + time.Hour, kit: true}, limit{length: shortestWithoutKit}
	floor := []int{0, 63, 71, 79, 87, 95, 99}
	for name, c := range map[string]struct {
		limits     []limit
		keep       counts
		clock, ran time.Duration
		change     func(history)
		floorOff   bool
		want       []int
	}{
		"it overrides the keep rules": {limits: []limit{kit}, keep: counts{api.Daily: api.Unlimited}, want: nightsFrom(90)},
		"alone it thins nothing":      {limits: []limit{kit}, want: nightsFrom(90)},
		"the newest goes too":         {limits: []limit{kit}, clock: 20 * day, ran: 20 * day},
		"the longer counts":           {limits: []limit{kit, {length: 20*day + time.Hour, kit: true}}, want: nightsFrom(80)},
		"a clock that is ahead":       {limits: []limit{kit}, clock: 9 * year, want: nightsFrom(90)},
		"a clock that is behind":      {limits: []limit{kit}, ran: 9 * year, want: nightsFrom(90)},
		"a backdated snapshot": {limits: []limit{kit}, want: nightsFrom(90), change: func(h history) {
			h[99].Snapshot.Time = monday.Add(-year)
		}},
		"an import counts from its commit": {limits: []limit{kit}, ran: year, want: append([]int{0}, nightsFrom(90)...), change: func(h history) {
			h[0].Snapshot.Imported, h[0].Snapshot.ImportedAt, h[1].Ancestors = true, monday.Add(99*day), nil
		}},
		"holds, locks and undeletes win": {limits: []limit{kit}, clock: 20 * day, ran: 20 * day, want: []int{3, 4, 5}, change: func(h history) {
			h[3].Held, h[4].LockedUntil, h[5].Undeleted, h[6].Undeleted = true, monday, 119*day, 100*day
		}},
		"flaws and missing copies do not": {limits: []limit{kit}, clock: 20 * day, ran: 20 * day, change: func(h history) {
			h[99].Snapshot.Omitted, h[50].Sites, h[60].Verdict = 1, []string{"a"}, record.Verdict{}
		}},
		"without the kit the floor wins":        {limits: []limit{long}, keep: counts{api.Daily: api.Unlimited}, clock: 9 * year, ran: 9 * year, want: floor},
		"also if a shorter limit has the kit":   {limits: []limit{kit, long}, clock: 9 * year, ran: 9 * year, want: floor},
		"also if one as long has the kit":       {limits: []limit{{length: long.length, kit: true}, long}, clock: 9 * year, ran: 9 * year, want: floor},
		"unless the kit has turned that off":    {limits: []limit{long}, floorOff: true, clock: 9 * year, ran: 9 * year},
		"a retirement counts from its date":     {limits: []limit{{length: day, kit: true, date: monday.Add(100 * day)}}, ran: year, want: nightsFrom(0)},
		"but a far date puts it off for a time": {limits: []limit{{length: day, kit: true, date: monday.Add(9 * year), at: record.Dot{Log: 1}}}, ran: 32 * day},
		"and from when the site heard of that":  {limits: []limit{{length: day, kit: true, heard: 100 * day}}, clock: year, want: nightsFrom(0)},
	} {
		h := nights(100)
		for i := range h[1:] {
			h[i+1].Snapshot.Previous = h[i].Snapshot.Time
		}
		if c.change != nil {
			c.change(h)
		}
		p := h.planner(time.UTC, c.clock)
		if c.keep != nil {
			p = h.planner(time.UTC, c.clock, api.Policy{Keep: c.keep})
		}
		p.limits.policies, p.elapsed, p.floor = c.limits, p.elapsed+c.ran, api.Floor{{Hosts: "*", On: !c.floorOff}}
		if got := kept(h.judgedBy(p)); !slices.Equal(got, c.want) {
			t.Errorf("%s: kept %v, want %v", name, got, c.want)
		}
	}
}

func TestARetirementCoversNoLaterEnrolment(t *testing.T) {
	old := []trust.Fingerprint{"old"}
	rt := retirement{Credentials: old, Last: map[string]lastSnapshot{"a": {7, monday}}}
	again := Enrolment{Keys: []trust.Fingerprint{"new", "old"}}
	for name, c := range map[string]struct {
		s    record.Snapshot
		now  Enrolment
		want bool
	}{
		"its last backup":                  {record.Snapshot{Origin: "a", Order: 7, Time: monday}, again, true},
		"its backup at a cut-off site":     {record.Snapshot{Origin: "b", Order: 8, Time: monday}, Enrolment{Keys: old}, true},
		"a new machine's":                  {record.Snapshot{Origin: "a", Order: 8, Time: monday.Add(day)}, again, false},
		"the same, by a slow clock":        {record.Snapshot{Origin: "a", Order: 8, Time: monday.Add(-day)}, again, false},
		"the same, at a rebuilt site":      {record.Snapshot{Origin: "a", Order: 1, Time: monday.Add(day)}, again, false},
		"the same, at a cut-off site":      {record.Snapshot{Origin: "b", Order: 1, Time: monday.Add(-day)}, again, false},
		"an administrator's, in that name": {record.Snapshot{Origin: "a", Order: 8, Time: monday.Add(day)}, Enrolment{Keys: old, ByAdmin: true}, false},
		"a later import":                   {record.Snapshot{Origin: "a", Imported: true, Time: monday.Add(-day), ImportedAt: monday.Add(day)}, Enrolment{Keys: old}, false},
	} {
		if got := rt.covers(&c.s, nil, c.now); got != c.want {
			t.Errorf("%s: covered is %v", name, got)
		}
	}
}

func TestWithTheKitOnlyTheOrdinaryTrashPeriodApplies(t *testing.T) {
	for name, c := range map[string]struct {
		policy string
		forget bool
		needed int
	}{
		"ended":                           {},
		"forgotten":                       {forget: true, needed: 1},
		"forgotten, and past a limit":     {policy: `{"name":"p","hosts":["*"],"delete_after_s":60}`, forget: true, needed: 1},
		"forgotten, and past the kit's":   {policy: `{"name":"p","hosts":["*"],"delete_after_s":60,"with_kit":true}`, forget: true},
		"forgotten, and within the kit's": {policy: `{"name":"p","hosts":["*"],"delete_after_s":9000000,"with_kit":true}`, forget: true, needed: 1},
	} {
		s, _, _ := catalogtest.Found(t)
		id, err := s.Listings.Commit(s.Disk, record.Snapshot{Host: "web", Dataset: "d", Time: time.Now().Add(-week)})
		if c.policy != "" {
			s.Set(policyTopic, "p", c.policy)
		}
		if c.forget {
			err = s.Lives.Forget(s.Disk, id)
		} else {
			endNow(s.Catalog, s.Disk, id)
		}
		s.Trash.Tick(s.Disk, time.Second)
		s.Trash.Tick(s.Disk, 2*week)
		if due := s.Trash.Due(s.Disk, week); err != nil || len(due) != 1 || len(FloorNeeds(s.Catalog, s.Disk, due, week)) != c.needed {
			t.Errorf("%s: the floor must need %d of %v: %v", name, c.needed, due, err)
		}
	}
}

func endNow(c *catalog.Catalog, tx kv.Tx, id record.ID) {
	c.Lives.EndKnowing(tx, ledger.Vector(tx), []record.ID{id})
}

func TestARetirementCoversNoLaterImportThoughABackupWasDatedAhead(t *testing.T) {
	rt := retirement{Last: map[string]lastSnapshot{"a": {7, monday.Add(365 * day)}}, Imports: &record.Vector{1: 5}}
	imported := &record.Snapshot{Origin: "a", Imported: true, Time: monday.Add(-day), ImportedAt: monday.Add(day)}
	for seq, want := range map[uint64]bool{5: true, 6: false} {
		lives := func() []record.Dot { return []record.Dot{{Log: 1, Seq: seq}} }
		if got := rt.covers(imported, lives, Enrolment{}); got != want {
			t.Errorf("the import at position %d: covered is %v", seq, got)
		}
	}
}

func TestAPreviewShowsAllThatMayEnd(t *testing.T) {
	h := nights(3)
	p := h.planner(time.UTC, year) // The site has run for only three days.
	p.limits.policies, p.byDates = []limit{{length: 90 * day, kit: true}}, true
	if got := kept(h.judgedBy(p)); len(got) > 0 {
		t.Errorf("a young site's preview keeps %v", got)
	}
	h = nights(3)
	h[1].LockedUntil, h[2].LockedUntil = monday.Add(2*year), monday.Add(30*day)
	p = h.planner(time.UTC, year)
	p.limits.policies, p.byDates, p.retiring = []limit{{length: 90 * day, kit: true}}, true, &api.Retirement{}
	if got := kept(h.judgedBy(p)); !slices.Equal(got, []int{1}) {
		t.Errorf("a retirement's preview keeps %v, and not just the one whose lock outlasts it", got)
	}
}

func TestWhatEndsARetirement(t *testing.T) {
	rt := retirement{Credentials: []trust.Fingerprint{"old"}, Last: map[string]lastSnapshot{"a": {7, monday}}}
	backup := record.Snapshot{Origin: "b", Order: 8, Time: monday}
	point := record.Snapshot{Origin: "a", Order: 8, Time: monday.Add(day), Kind: record.KindPoint, Dataset: record.PointsDataset("files")}
	with := func(key BucketKey) Enrolment {
		return Enrolment{Keys: []trust.Fingerprint{"old", "new"}, BucketKeys: map[trust.Fingerprint]BucketKey{"new": key}}
	}
	for name, c := range map[string]struct {
		now                   Enrolment
		stands, backup, point bool
	}{
		"a key that the host asked for":   {with(BucketKey{}), true, true, true},
		"a key that it was given":         {with(BucketKey{Given: true}), false, true, false},
		"the same, once it is revoked":    {with(BucketKey{Given: true, Revoked: true}), true, true, false},
		"a new credential":                {Enrolment{Keys: []trust.Fingerprint{"old", "new"}}, false, false, false},
		"an administrator's earlier use":  {Enrolment{Keys: rt.Credentials, ByAdmin: true}, true, false, true},
		"an administrator's later backup": {Enrolment{Keys: rt.Credentials, ByAdmin: true, Newest: []record.Snapshot{backup}}, false, false, true},
	} {
		got := [3]bool{rt.stands(c.now), rt.covers(&backup, nil, c.now), rt.covers(&point, nil, c.now)}
		if got != [3]bool{c.stands, c.backup, c.point} {
			t.Errorf("%s: it stands, covers a later backup, and covers a later point: %v", name, got)
		}
	}
}
