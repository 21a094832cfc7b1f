package report

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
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
		hoursAgo        []int
		every, due, met int
	}{
		"every night":            {[]int{6, 30, 54, 78, 102, 126, 150, 174, 198}, 1, 7, 7},
		"two are missing":        {[]int{6, 78, 102, 126, 150, 174}, 1, 7, 5},
		"it is new":              {[]int{6, 30}, 1, 2, 2},
		"it has stopped":         {[]int{500}, 1, 7, 0},
		"tonight's may yet come": {[]int{25, 49}, 1, 2, 2},
		"it is now too late":     {[]int{27, 51}, 1, 3, 2},
		"around midnight":        {[]int{7, 33, 55, 81}, 1, 4, 4},
		"around noon":            {[]int{19, 45, 67, 93}, 1, 4, 4},
		"twice in one night":     {[]int{5, 7, 54}, 1, 3, 2},
		"weekly":                 {[]int{30, 198}, 8, 1, 1},
		"weekly, and missed":     {[]int{222}, 8, 1, 0},
		"none is expected":       {[]int{100}, 0, 1, 1},
		"dated in the future":    {[]int{-100}, 1, 0, 0},
	} {
		var times []time.Time
		for _, hours := range c.hoursAgo {
			times = append(times, morning.Add(-time.Duration(hours)*time.Hour))
		}
		if due, met := (period{morning.Add(-7 * day), morning, morning.Add(-grace), c.every}).count(times); due != c.due || met != c.met {
			t.Errorf("%s: %d were due and %d met, want %d and %d", name, due, met, c.due, c.met)
		}
	}
}
