package report

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

func TestTheForecastAllowsForTheFloor(t *testing.T) {
	for _, c := range []struct {
		daily, floor uint64
		want         string
	}{
		{0, 0, "not growing"}, {0, 900, "not growing"}, {0, 3650, "full in 100 days"},
		{10, 3650, "full in 50 days"}, {1, 0, "full in 1000 days"}, {1, 200, "full in 800 days"},
	} {
		now := time.Now()
		s := &api.SiteStatus{Storage: api.StorageStatus{Bytes: 500, UsedBytes: 1500, FreeBytes: 3000}}
		forecast(s, []sample{{Time: now.Add(-day), Bytes: 500 - c.daily, Floor: c.floor}}, now)
		if got := s.Storage.Outlook(); got != c.want {
			t.Errorf("with %d more a day and %d for the floor: %q, want %q", c.daily, c.floor, got, c.want)
		}
	}
}

// The site takes 1,000 bytes each night and frees as much each noon, until another has been away for some days.
func TestTheForecastFreesNothingWhileASiteIsAway(t *testing.T) {
	for daysAway, want := range map[int]string{-1: "not growing", 0: "full in 21 days without santos", 3: "full in 21 days without santos", 9: "full in 21 days without santos"} {
		const hours = 7 * 24
		now, samples, bytes := time.Now(), []sample(nil), uint64(50_000)
		for hour := range hours {
			samples = append(samples, sample{Time: now.Add(-time.Duration(hours-hour) * time.Hour), Bytes: bytes})
			if hour%24 < 8 {
				bytes += 125
			} else if hour%24 == 12 && hour < hours-24*daysAway {
				bytes -= 1000
			}
		}
		s := &api.SiteStatus{
			Storage: api.StorageStatus{Bytes: bytes, UsedBytes: 2 * int64(bytes), FreeBytes: 43_000},
			Peers:   []api.PeerStatus{{Site: "newark", InContact: true}, {Site: "santos", InContact: daysAway < 0}},
		}
		forecast(s, samples, now)
		if got := s.Storage.Outlook(); got != want || len(s.Warnings) > 0 != (daysAway >= 0) {
			t.Errorf("after %d days: %q and the warnings %q, want %q", daysAway, got, s.Warnings, want)
		}
	}
}
