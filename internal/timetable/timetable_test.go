package timetable_test

import (
	"archive/zip"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/timetable"
)

func zone(t rapid.TB, name string) *time.Location {
	z, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return z
}

func TestAWindowRunsOnceOnEachDateWhateverTheClocksDo(t *testing.T) {
	for _, name := range []string{"Europe/Berlin", "America/Santiago", "America/New_York", "Australia/Lord_Howe", "UTC"} {
		for _, daily := range []string{"01:00-04:00", "02:00-03:00", "02:15-02:45", "00:00-00:30", "23:30-00:30", "22:00-06:00", "00:00-24:00"} {
			s, z := timetable.Schedule{Daily: daily, Zone: name}, zone(t, name)
			since := time.Date(2027, 1, 1, 0, 0, 0, 0, z)
			runs, last := 0, since.Add(-time.Second)
			for ; ; runs++ {
				next := s.Next(since, last, timetable.Place{Rank: 4999, Hosts: 10000}, time.UTC)
				if gap := next.Sub(last); runs > 0 && (gap < 22*time.Hour || gap > 26*time.Hour) {
					t.Fatalf("%s in %s runs at %s and then at %s", daily, name, last, next)
				}
				if last = next; runs == 365 {
					break
				}
			}
			if days := last.Sub(since).Hours() / 24; days < 365 || days > 366.1 {
				t.Errorf("%s in %s takes %.1f days for a year's runs", daily, name, days)
			}
		}
	}
}

func TestNoPlaceLiesOutsideTheWindow(t *testing.T) {
	noon := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	rapid.Check(t, func(t *rapid.T) {
		place := timetable.Place{Rank: rapid.Int().Draw(t, "rank"), Hosts: rapid.Int().Draw(t, "hosts")}
		if at := (timetable.Schedule{Daily: "01:00-05:00"}).Next(noon, time.Time{}, place, time.UTC).Sub(noon); at < 13*time.Hour || at > 16*time.Hour {
			t.Fatalf("it starts %s after noon", at)
		}
		if at := (timetable.Schedule{Every: time.Hour}).Next(noon, time.Time{}, place, time.UTC).Sub(noon); at < 0 || at > time.Hour {
			t.Fatalf("it first starts after %s", at)
		}
	})
}

func TestWhenAJobIsDue(t *testing.T) {
	tokyo := zone(t, "Asia/Tokyo")
	at := func(day, hour, minute int) time.Time { return time.Date(2027, 1, day, hour, minute, 0, 0, tokyo) }
	night, middle := timetable.Schedule{Daily: "01:00-05:00"}, timetable.Place{Rank: 6000, Hosts: 12000}
	for name, c := range map[string]struct {
		timetable.Schedule
		place             timetable.Place
		since, last, want time.Time
	}{
		"a new job waits for its window":     {Schedule: night, since: at(1, 12, 0), want: at(2, 1, 0)},
		"a fleet is spread":                  {Schedule: night, place: middle, since: at(1, 12, 0), want: at(2, 2, 30)},
		"a few hosts do not wait for long":   {Schedule: night, place: timetable.Place{Rank: 20, Hosts: 21}, since: at(1, 12, 0), want: at(2, 1, 1)},
		"the rest of an open window is used": {Schedule: night, place: middle, since: at(1, 3, 0), want: at(1, 3, 45)},
		"missed windows stay due":            {Schedule: night, since: at(1, 12, 0), last: at(2, 1, 0), want: at(3, 1, 0)},
		"one run makes up for them all":      {Schedule: night, since: at(1, 12, 0), last: at(9, 12, 0), want: at(10, 1, 0)},
		"a run before the window is not its": {Schedule: night, since: at(1, 12, 0), last: at(2, 0, 59), want: at(2, 1, 0)},
		"a zone overrides the host's":        {Schedule: timetable.Schedule{Daily: "01:00-05:00", Zone: "UTC"}, since: at(1, 0, 0), want: at(1, 10, 0)},
		"an interval counts from the start":  {Schedule: timetable.Schedule{Every: time.Hour}, place: middle, since: at(1, 0, 0), last: at(1, 6, 0), want: at(1, 7, 0)},
		"without a schedule it never is":     {since: at(1, 0, 0)},
	} {
		if got := c.Next(c.since, c.last, c.place, tokyo); !got.Equal(c.want) {
			t.Errorf("%s: it is due at %s, want %s", name, got, c.want)
		}
	}
}

// zoneNames returns the zones of Go's own database.
func zoneNames(t *testing.T) (names []string) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	archive, err := zip.OpenReader(filepath.Join(strings.TrimSpace(string(root)), "lib/time/zoneinfo.zip"))
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	for _, file := range archive.File {
		names = append(names, file.Name)
	}
	return names
}

func TestInEveryZoneAJobStartsOnEachDateAndNeverBeforeItsWindow(t *testing.T) {
	for _, name := range zoneNames(t) {
		z := zone(t, name)
		for _, opens := range []string{"00:00", "01:00", "02:00", "02:30", "03:00"} {
			s := timetable.Schedule{Daily: opens + "-04:00"}
			since := time.Date(2026, 12, 31, 12, 0, 0, 0, z)
			last := since
			for date := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC); date.Year() == 2027; date = date.AddDate(0, 0, 1) {
				last = s.Next(since, last, timetable.Place{}, z).In(z)
				if shown := last.Format("15:04"); last.YearDay() != date.YearDay() || shown < opens || shown > "04:00" {
					t.Fatalf("%s in %s: the run of %s starts at %s", s.Daily, name, date.Format(time.DateOnly), last)
				}
			}
		}
	}
}
