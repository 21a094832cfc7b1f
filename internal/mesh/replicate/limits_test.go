package replicate

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

func TestALimitAppliesDuringItsSpanInItsZone(t *testing.T) {
	for _, c := range []struct {
		during, zone, at string
		applies          bool
	}{
		{"", "", "2030-01-01T12:00:00Z", true},
		{"08:00-18:00", "UTC", "2030-01-01T08:00:00Z", true},
		{"08:00-18:00", "UTC", "2030-01-01T18:00:00Z", false},
		{"22:00-06:00", "UTC", "2030-01-01T00:00:00Z", true},
		{"22:00-06:00", "UTC", "2030-01-01T21:59:59Z", false},
		{"08:00-18:00", "Europe/Berlin", "2030-01-01T06:30:00Z", false},
		{"08:00-18:00", "Europe/Berlin", "2030-07-01T06:30:00Z", true},
	} {
		at, _ := time.Parse(time.RFC3339, c.at)
		if applies, err := inForce(api.Limit{During: c.during, Zone: c.zone}, at); err != nil || applies != c.applies {
			t.Errorf("%+v: %v, %v", c, applies, err)
		}
	}
}
