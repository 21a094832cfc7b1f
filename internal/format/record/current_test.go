package record_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestCurrentJobs(t *testing.T) {
	type run struct {
		paths   string
		daysAgo float64
	}
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		newestFirst []run
		want        string
	}{
		"a job that was given up":   {[]run{{"/etc", 0}, {"/etc", 1}, {"/home", 7}, {"/old", 9}}, "/etc, /home"},
		"a host that has stopped":   {[]run{{"/etc", 100}, {"/home", 101}, {"/old", 109}}, "/etc, /home"},
		"a path that was added":     {[]run{{"/etc /home", 0}, {"/etc", 1}}, "/etc /home"},
		"a path that was taken out": {[]run{{"/home", 0}, {"/etc /home", 1}, {"/etc", 2}}, "/home, /etc /home"},
		"a job inside an older one": {[]run{{"/srv/db", 0}, {"/srv", 0}}, "/srv/db, /srv"},
		"a job around an older one": {[]run{{"/", 0}, {"/home", 0}}, "/, /home"},
		"two jobs that take turns":  {[]run{{"/etc /srv", 0}, {"/srv", 1}, {"/etc /srv", 2}, {"/srv", 30}}, "/etc /srv, /srv"},
		"a path that was away":      {[]run{{"/etc /srv", 0}, {"/srv", 1}, {"/srv", 2}, {"/etc /srv", 3}}, "/etc /srv"},
		"a busy job":                {append(slices.Repeat([]run{{"/db", 0}}, 1000), run{"/home", 1}), "/db, /home"},
		"the newest is dated ahead": {[]run{{"/etc", -30}, {"/home", 0}, {"/old", 9}}, "/etc, /home"},
		"a job is dated behind":     {[]run{{"/etc", 0}, {"/home", 30}, {"/etc", 1}, {"/old", 9}}, "/etc, /home"},
	} {
		var snapshots []record.Snapshot
		for _, r := range c.newestFirst {
			at := now.Add(-time.Duration(r.daysAgo * float64(24*time.Hour)))
			snapshots = append(snapshots, record.Snapshot{Paths: record.Abridge(strings.Fields(r.paths)), Time: at, Host: r.paths})
		}
		var got []string
		for _, s := range record.CurrentJobs(snapshots, func(s *record.Snapshot) *record.Snapshot { return s }, now) {
			got = append(got, s.Host)
		}
		if got := strings.Join(got, ", "); got != c.want {
			t.Errorf("%s: the jobs are %s, want %s", name, got, c.want)
		}
	}
}

func TestAJobThatRanDuringAnotherIsNotReplacedByIt(t *testing.T) {
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	for began, want := range map[uint64]int{4: 2, 6: 1} {
		snapshots := []record.Snapshot{
			{Paths: record.Abridge([]string{"/etc", "/srv"}), Time: now, Order: 6, Began: began},
			{Paths: record.Abridge([]string{"/srv"}), Time: now, Order: 5},
		}
		if got := record.CurrentJobs(snapshots, func(s *record.Snapshot) *record.Snapshot { return s }, now); len(got) != want {
			t.Errorf("if the later one began at %d, there are %d jobs, want %d", began, len(got), want)
		}
	}
}

func TestAMonthlyJobIsIdleThoughTheNightlyOneWasThinned(t *testing.T) {
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	run := func(path string, daysAgo int) record.Snapshot {
		return record.Snapshot{Paths: record.Abridge([]string{path}), Time: now.AddDate(0, 0, -daysAgo)}
	}
	for daysBetween, want := range map[int]int{30: 1, 1: 0} {
		snapshots := []record.Snapshot{run("/srv", 0), run("/srv", 1), run("/archive", 20), run("/archive", 20+daysBetween)}
		if got := record.JobsAt(snapshots, func(s *record.Snapshot) *record.Snapshot { return s }, now, time.Time{}).Idle; len(got) != want {
			t.Errorf("with runs %d days apart, %d jobs are idle, want %d", daysBetween, len(got), want)
		}
	}
}
