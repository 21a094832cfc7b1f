package choose

import (
	"fmt"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/text"
)

// ParseTime reads a date or a time. A date, or a minute, stands for its first
// instant, or with end for its last.
func ParseTime(written string, end bool) (time.Time, error) {
	if day, err := time.Parse(time.DateOnly, written); err == nil && end {
		return dawn(day.AddDate(0, 0, 1)).Add(-time.Nanosecond), nil
	} else if err == nil {
		return dawn(day), nil
	}
	for layout, next := range map[string]func(time.Time) time.Time{
		"2006-01-02 15:04":          func(t time.Time) time.Time { return t.Add(time.Minute) },
		time.DateTime:               func(t time.Time) time.Time { return t.Add(time.Second) },
		"2006-01-02 15:04:05Z07:00": func(t time.Time) time.Time { return t.Add(time.Second) },
	} {
		t, err := time.Parse(layout, strings.Replace(written, "T", " ", 1))
		if err == nil && !strings.Contains(layout, "Z") {
			t = clock.Reaches(t, time.Local)
		}
		if twin, twice := text.Twin(t); err == nil && twice && !strings.Contains(layout, "Z") {
			return time.Time{}, fmt.Errorf("%q comes twice, since the clocks go back; write %q or %q", written, text.Time(t), text.Time(twin))
		}
		if err == nil && end && t.Nanosecond() == 0 {
			t = next(t).Add(-time.Nanosecond)
		}
		if err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf(`%q is no time; write 2027-01-31, "2027-01-31 18:00" or 2027-01-31T18:00:00Z`, written)
}

// dawn returns the first local instant of a day that is given in UTC.
func dawn(day time.Time) time.Time { return clock.Reaches(day, time.Local) }
