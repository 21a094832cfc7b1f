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
