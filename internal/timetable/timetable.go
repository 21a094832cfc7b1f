// Package timetable says when a central job is due. It reads no clock.
package timetable

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
)

const (
	day = 24 * time.Hour
	// leastEvery and mostEvery bound the time between the runs of a job that has no window.
	leastEvery, mostEvery = time.Second, 366 * day
	// gap is the most that lies between the starts of two hosts, so that a small fleet does not wait for nothing.
	gap = 3 * time.Second
	// firstRunGap takes its place for the first run of a job that has no window.
	firstRunGap = 50 * time.Millisecond
)

// Schedule is when a job runs. The zero value is only when asked.
type Schedule struct {
	// Daily is a window such as 01:00-04:00, in which the job starts once. It may cross midnight.
	Daily string `json:"daily,omitempty" cbor:",omitzero"`
	// Zone is that of the window. Empty means each host's own.
	Zone string `json:"zone,omitempty" cbor:",omitzero"`
	// Every is the time from one start to the next.
	Every time.Duration `json:"every_ns,omitempty" cbor:",omitzero"`
}

// Check refuses a schedule that can't be followed.
func (s Schedule) Check() error {
	switch {
	case s.Daily != "" && s.Every != 0:
		return errors.New("give either --daily or --every")
	case s.Every != 0 && (s.Every < leastEvery || s.Every > mostEvery):
		return errors.New("--every must be between 1s and 366d")
	case s.Daily == "" && s.Zone != "":
		return errors.New("--zone goes with --daily")
	case s.Daily == "":
		return nil
	}
	_, err := s.window(time.UTC)
	return err
}

// Period is the usual time between two starts, or zero.
func (s Schedule) Period() time.Duration {
	if s.Daily != "" {
		return day
	}
	return s.Every
}

// LateAfter is the greatest age of the newest snapshot that is not late, or zero if no age is.
// A host may start first on one night and last on the next, and the backup itself takes time.
func (s Schedule) LateAfter() time.Duration {
	const longestBackup = 2 * time.Hour
	if w, err := s.window(time.UTC); err == nil {
		return day + max(longestBackup, w.end-w.start)
	} else if s.Every > 0 {
		return s.Every + min(max(s.Every, 10*time.Second), longestBackup)
	}
	return 0
}

// window has times of day as the clocks show them. end is later than start, and may be on the next day.
type window struct {
	start, end time.Duration
	zone       *time.Location
}

func (s Schedule) window(local *time.Location) (w window, err error) {
	from, to, _ := strings.Cut(s.Daily, "-")
	start, startErr := timeOfDay(from)
	end, endErr := timeOfDay(to)
	if startErr != nil || endErr != nil || start == end || start == day {
		return w, fmt.Errorf("%.60q is not a window: write two different times of day, as in 01:00-04:00", s.Daily)
	}
	if w = (window{start, end, local}); end < start {
		w.end += day
	}
	if s.Zone != "" {
		w.zone, err = clock.Zone(s.Zone)
	}
	return w, err
}

func timeOfDay(text string) (time.Duration, error) {
	if text == "24:00" {
		return day, nil
	}
	t, err := time.Parse("15:04", text)
	return time.Duration(t.Hour())*time.Hour + time.Duration(t.Minute())*time.Minute, err
}

// on returns the window that opens some days after the date of t. Each date has exactly one, also if the clocks skip or repeat its hours.
func (w window) on(t time.Time, days int) (opens, closes time.Time) {
	year, month, date := t.In(w.zone).Date()
	at := func(d time.Duration) time.Time {
		return clock.Reaches(time.Date(year, month, date+days, 0, 0, 0, 0, time.UTC).Add(d), w.zone)
	}
	return at(w.start), later(at(w.start).Add(time.Minute), at(w.end))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Place is a host's turn among those that run a job. The site chooses it.
type Place struct{ Rank, Hosts int }

// within returns how far into a span the host starts. No place, however wrong, lies outside it.
func (p Place) within(span, gap time.Duration) time.Duration {
	if p.Rank <= 0 || p.Rank >= p.Hosts || span <= 0 {
		return 0
	}
	return time.Duration(float64(p.Rank) * min(float64(span)/float64(p.Hosts), float64(gap)))
}

// Next returns when a job is next to start, which has passed if it is due, or zero if it never is.
// since is when the host got the schedule, and last when the last run that counts began, or zero.
// However many windows were missed, one run makes up for them.
func (s Schedule) Next(since, last time.Time, place Place, local *time.Location) time.Time {
	w, err := s.window(local)
	switch {
	case s.Every > 0 && last.IsZero():
		return since.Add(place.within(s.Every, firstRunGap))
	case s.Every > 0:
		return last.Add(s.Every)
	case err != nil:
		return time.Time{}
	}
	for days := -2; ; days++ {
		if opens, closes := w.on(later(since, last), days); opens.After(last) && closes.After(since) {
			opens = later(opens, since)
			return opens.Add(place.within(closes.Sub(opens)*3/4, gap)) // The last quarter is for the last backups.
		}
	}
}
