package report

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/version"
)

// The 2,000 snapshots of one host are spread over all parts of the catalog.
func TestKeptTimesAreThoseOfThePeriodAndTheLastBefore(t *testing.T) {
	s, from := newSite(t, "a"), morning.Add(-2000*time.Hour)
	want := map[string][]time.Time{"hourly": {from.Add(-time.Hour)}, "stopped": {morning.Add(-100 * day)}, "new": {morning}}
	for hours := 2002; hours >= 0; hours-- {
		if s.commit("hourly", time.Duration(hours)*time.Hour, record.Snapshot{}); hours <= 2000 {
			want["hourly"] = append(want["hourly"], morning.Add(-time.Duration(hours)*time.Hour))
		}
	}
	for _, age := range []time.Duration{102 * day, 100 * day, 9000 * day, 101 * day} { // One was dated by a wrong clock.
		s.commit("stopped", age, record.Snapshot{})
	}
	s.commit("new", 0, record.Snapshot{})
	var looking sync.Mutex
	kept := keptTimes(t.Context(), from, func(read func(kv.Reader)) {
		looking.Lock()
		defer looking.Unlock()
		read(s.tx)
	})
	if len(kept) != len(want) {
		t.Errorf("the datasets are %v", slices.Collect(maps.Keys(kept)))
	}
	for host, times := range want {
		got := kept[catalog.DatasetName{Host: host, Dataset: "default"}].all()
		if slices.SortFunc(got, time.Time.Compare); !slices.EqualFunc(got, times, time.Time.Equal) {
			t.Errorf("%s has %d times, which differ from the %d that it should have", host, len(got), len(times))
		}
	}
}

func TestNightsAreCountedAroundADatasetsUsualTime(t *testing.T) {
	for name, c := range map[string]struct {
		hoursAgo         []int
		within, due, met int
	}{
		"every night":            {[]int{6, 30, 54, 78, 102, 126, 150, 174, 198}, 26, 7, 7},
		"two are missing":        {[]int{6, 78, 102, 126, 150, 174}, 26, 7, 5},
		"it is new":              {[]int{6, 30}, 26, 2, 2},
		"it has stopped":         {[]int{500}, 26, 7, 0},
		"tonight's may yet come": {[]int{25, 49}, 26, 2, 2},
		"it is now too late":     {[]int{27, 51}, 26, 3, 2},
		"around midnight":        {[]int{7, 33, 55, 81}, 26, 4, 4},
		"around noon":            {[]int{19, 45, 67, 93}, 26, 4, 4},
		"twice in one night":     {[]int{5, 7, 54}, 26, 3, 2},
		"weekly":                 {[]int{30, 198}, 8 * 24, 1, 1},
		"weekly, and missed":     {[]int{222}, 8 * 24, 1, 0},
		"every 36 hours":         {[]int{0, 36, 72, 108, 144}, 40, 5, 5},
		"none is expected":       {[]int{100}, 0, 1, 1},
		"dated in the future":    {[]int{-100}, 26, 0, 0},
	} {
		var times []time.Time
		for _, hours := range c.hoursAgo {
			times = append(times, morning.Add(-time.Duration(hours)*time.Hour))
		}
		if due, met := (period{morning.Add(-7 * day), morning, morning.Add(-grace), time.Duration(c.within) * time.Hour}).count(times); due != c.due || met != c.met {
			t.Errorf("%s: %d were due and %d met, want %d and %d", name, due, met, c.due, c.met)
		}
	}
}

func TestADatasetWhoseSnapshotsAreAllFreedKeepsItsRow(t *testing.T) {
	s := newSite(t, "a")
	kv.Store(s.tx, []byte(kv.FormatKey), version.Latest)
	s.Log.Continue(s.tx, 1)
	id := s.commit("hr", 5*day, record.Snapshot{})
	s.check(s.Lives.Forget(s.tx, id))
	s.Trash.Release(s.tx, s.Lives.Of(s.tx, []record.ID{id}), 0)
	if _, known := s.Snapshots.Lookup(s.tx, id); known {
		t.Fatal("the snapshot is not freed")
	}
	rows := []api.DatasetEvidence{{Host: "hr"}, {Host: "new"}}
	gone := withoutRows(catalog.FreedDatasets(s.tx), rows, trust.Identity{Role: trust.Admin})
	for name := range gone {
		rows = append(rows, api.DatasetEvidence{Host: name.Host, Dataset: name.Dataset, Due: 5, Met: 1})
	}
	if rows = withoutNeedlessRows(rows, gone); len(rows) != 2 || rows[0].Host != "new" || rows[1].Dataset != "default" {
		t.Errorf("the rows are %+v", rows)
	}
}
