package report

import (
	"testing"
	"time"
)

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
