package usage

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

func TestWhoIsBeyondItsShare(t *testing.T) {
	for name, c := range map[string]struct {
		taken, free, byOthers uint64
		others                int
		beyond                bool
	}{
		"the only host":                  {80, 20, 0, 0, true},
		"one large among many small":     {30, 20, 5000, 12_000, true},
		"one of two that ran away":       {40, 20, 40, 1, true},
		"one of ten that are alike":      {9, 5, 81, 9, false},
		"large, with more than it left":  {15, 20, 1, 100, false},
		"small, beside one that ran off": {2, 1, 90, 3, false},
	} {
		if got := beyondShare(c.taken, c.free, c.byOthers, c.others); got != c.beyond {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestALoneHostLeavesOnlyEnoughForANewcomer(t *testing.T) {
	const size = 10 << 30
	for free, refused := range map[uint64]bool{size / 6: false, size / 15: false, size / 25: true} {
		l := &book{fleet: new(Fleet), Config: Config{Catalog: catalog.New(members.Mesh{Site: "a"}, nil, pin.Holds)}}
		upload := &Upload{Backup: Backup{Host: "lone"}}
		if err := l.checkShare(kv.NewMemory(), store.Space{Free: free, Size: size}, upload, size-free); (err != nil) != refused {
			t.Errorf("with %d MiB free: %v", free>>20, err)
		}
	}
}

func TestTheMostSpecificQuotaCounts(t *testing.T) {
	all := quotas{
		{Name: "all", Hosts: []string{"*"}, NightlyBytes: 10},
		{Name: "db", Hosts: []string{"mail", "db-*"}, NightlyBytes: 100},
		{Name: "db-low", Hosts: []string{"db-*"}, NightlyBytes: 50},
		{Name: "first", Hosts: []string{"db-1"}, NightlyBytes: 900},
		{Name: "not-first", Hosts: []string{"db-[!1]"}, NightlyBytes: 70},
	}
	for host, want := range map[string]string{"web": "all", "mail": "db", "db-10": "db-low", "db-1": "first", "db-2": "not-first"} {
		if got := all.of(host); got.Name != want {
			t.Errorf("%s has quota %s, want %s", host, got.Name, want)
		}
	}
	if got := all[1:].of("web"); got != nil {
		t.Errorf("web has quota %s", got.Name)
	}
}

func TestNightsAreMeasured(t *testing.T) {
	now := time.Date(2027, 1, 20, 21, 0, 0, 0, time.UTC)
	// nights returns a backup for each night, the newest first and 23 hours old.
	nights := func(bytes ...uint64) (costs []catalog.Cost) {
		for i, n := range bytes {
			costs = append(costs, catalog.Cost{Time: now.Add(time.Hour).AddDate(0, 0, -1-i), Bytes: n, First: i == len(bytes)-1})
		}
		return costs
	}
	for name, c := range map[string]struct {
		costs   []catalog.Cost
		unsaved uint64
		want    api.HostUsage
	}{
		"steady":          {nights(12, 10, 8, 900), 0, api.HostUsage{AddedBytes: 12, UsualBytes: 9}},
		"grown":           {nights(50, 10, 8, 900), 0, api.HostUsage{AddedBytes: 50, UsualBytes: 9, Grown: true}},
		"a weekly dump":   {nights(80, 10, 10, 10, 10, 10, 10, 80, 900), 0, api.HostUsage{AddedBytes: 80, UsualBytes: 20}},
		"new":             {nights(900), 0, api.HostUsage{AddedBytes: 900}},
		"stopped":         {nights(1, 1, 1, 7, 7, 900)[3:], 0, api.HostUsage{UsualBytes: 2}},
		"never finishing": {nights(10, 10, 900), 500, api.HostUsage{AddedBytes: 500, UnsavedBytes: 500, UsualBytes: 10, Grown: true}},
	} {
		if got, _ := measureHost(c.costs, now, Unlisted{Stored: c.unsaved}); got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

func TestOfTwoBackupsAtTwoSitesOneYieldsUnlessTheOtherIsItsOwnEarlierTry(t *testing.T) {
	first, second := &attempt{ID: attemptID{"a", record.Key{1}}}, &attempt{ID: attemptID{"b", record.Key{2}}}
	all := account{first, second}
	for step := range 3 {
		if second.yieldsTo(first) {
			t.Errorf("after %d steps, which late news of a try that has ended explains, it yields", step)
		}
		first.Added, second.Added = first.Added+10, second.Added+10
		for range 5 {
			first.watch(all)
			second.watch(all)
		}
	}
	if !second.yieldsTo(first) || first.yieldsTo(second) {
		t.Errorf("the first yields: %t, and the second: %t", first.yieldsTo(second), second.yieldsTo(first))
	}
}

func TestNoBackupInheritsAnAbandonedOneBecauseManyWereSaved(t *testing.T) {
	all := account{{Added: 100}}
	for n := range 3 * maxAttempts {
		own := &attempt{ID: attemptID{Key: record.Key{1, byte(n)}}}
		if all = append(all, own).shorten(); own.Added != 0 || len(all) > maxAttempts {
			t.Fatalf("backup %d begins with %d bytes, among %d attempts", n, own.Added, len(all))
		}
		own.Added, own.Saved = 1, true
	}
}

func TestABackupThatFailsOverIsNotChargedForWhatItLeftBehind(t *testing.T) {
	own := &attempt{ID: attemptID{"b", record.Key{1}}}
	for other, want := range map[*attempt]bool{
		{ID: attemptID{"a", record.Key{2}}}:                false,
		{ID: attemptID{"a", record.Key{2}}, Refused: true}: true,
		{ID: attemptID{"a", record.Key{1}}, Settled: true}: true,
		{ID: attemptID{"b", record.Key{2}}}:                true,
		{ID: attemptID{"b", record.Key{2}}, Settled: true}: false,
		own: false,
	} {
		if own.inherits(other) != want {
			t.Errorf("it inherits from %+v: %t", other, !want)
		}
	}
}
