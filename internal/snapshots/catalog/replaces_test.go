package catalog_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestOnlyAReplacementStandsInForALostSuccessor(t *testing.T) {
	good := record.Verdict{Judged: true}
	for name, c := range map[string]struct {
		later    record.Snapshot
		verdict  record.Verdict
		replaces bool
	}{
		"the next backup": {record.Snapshot{}, good, true},
		"another job":     {record.Snapshot{MadeBy: record.Job{1}}, good, false},
		"a partial one":   {record.Snapshot{Omitted: 1}, good, false},
		"a torn one":      {record.Snapshot{Changed: 1}, good, false},
		"a busy one":      {record.Snapshot{Busy: true}, good, false},
		"a shrunken one":  {record.Snapshot{}, record.Verdict{Judged: true, Flaws: record.Shrunken}, false},
		"a rewritten one": {record.Snapshot{}, record.Verdict{Judged: true, Flaws: record.Rewritten}, false},
		"a pending one":   {record.Snapshot{}, record.Verdict{}, false},
	} {
		a, _, _, talk := lockers(t)
		old := a.commit("db")
		lost := a.commit("db", old)
		c.later.Host, c.later.Dataset, c.later.Parents = "db", "d", []record.ID{lost}
		later, err := a.Listings.Commit(a.Disk, c.later)
		if err != nil {
			t.Fatal(err)
		}
		for id, verdict := range map[record.ID]record.Verdict{old: good, lost: good, later: c.verdict} {
			a.Listings.Judge(a.Disk, record.Judgement{ID: id, Verdict: verdict})
		}
		a.Lives.Displace(a.Disk, []catalog.Displacement{{ID: old, Successor: lost}})
		a.Listings.Withdraw(a.Disk, lost)
		talk()
		back, released := slices.Contains(a.Retrials.Stranded(a.Disk), old), a.empties(old)
		if back == c.replaces || released != c.replaces {
			t.Errorf("after %s, the expired snapshot comes back: %t, and is released: %t", name, back, released)
		}
	}
}

func TestAFullSiteReleasesAllButItsLastCopy(t *testing.T) {
	a, b, _, talk := lockers(t)
	nights := []record.ID{a.commit("db")}
	for i := range 3 {
		nights = append(nights, a.commit("db", nights[i]))
	}
	talk()
	b.Listings.List(b.Disk, nights[:2]...)
	for _, id := range nights[:3] {
		a.Lives.Displace(a.Disk, []catalog.Displacement{{ID: id, Successor: nights[3]}})
	}
	if talk(); slices.ContainsFunc(nights[:3], b.empties) {
		t.Error("a site with room has released a snapshot whose successor it lacks")
	}
	b.Set(catalog.FullTopic, "b", "1")
	for night, want := range []bool{true, false, true} {
		if b.empties(nights[night]) != want {
			t.Errorf("night %d is released: %t", night, !want)
		}
	}
	if err := a.Lives.Undelete(a.Disk, nights[0]); err != nil {
		t.Fatal(err)
	}
	if talk(); !b.empties(nights[1]) {
		t.Error("it keeps an expired copy beside one that has not expired")
	}
}

func TestAFullSiteGivesUpNoCopyForAFarSmallerEarlierOne(t *testing.T) {
	a, b, _, talk := lockers(t)
	nights := []record.ID{a.commit("db")}
	for i := range 2 {
		id, err := a.Listings.Commit(a.Disk, record.Snapshot{Host: "db", Dataset: "d", Key: record.NewKey(), Time: atHour(0), Parents: nights[i:], Files: 30})
		if err != nil {
			t.Fatal(err)
		}
		nights = append(nights, id)
	}
	talk()
	b.Listings.List(b.Disk, nights[:2]...)
	a.Lives.Displace(a.Disk, []catalog.Displacement{{ID: nights[1], Successor: nights[2]}})
	talk()
	if b.Set(catalog.FullTopic, "b", "1"); b.empties(nights[1]) {
		t.Error("the site has kept only the job's first, empty, night")
	}
}
