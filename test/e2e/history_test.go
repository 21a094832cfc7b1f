//go:build linux

package e2e

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestHistoryIsImportedAfterNewerBackupsInAnyOrder(t *testing.T) {
	w := start(t, 2, 3)
	note := filepath.Join(w.source, "note")
	save := func(host, text string, flags ...string) {
		w.write(note, text)
		w.say(0, append([]string{"backup", w.source, "--host", host, "--wait-for", "all"}, flags...)...)
	}
	save("web", "what it says today") // One under half the size of the imports would displace none.
	for _, date := range []string{"2022-12-31 23:00:00", "2021-06-30 23:00:00", "2023-03-01 01:02:03", "2021-12-31 23:00:00", "2022-02-02 23:00:00"} {
		save("web", date, "--time", date)
		save("retired", date, "--time", date)
	}
	dates := func(host string) (dates []string) {
		out, _ := w.say(0, "snapshots", "--json", "--host", host)
		var listed []struct {
			Time              time.Time
			Sibling, Imported bool
		}
		w.check(json.Unmarshal([]byte(out), &listed))
		for _, s := range listed {
			if s.Sibling {
				t.Errorf("the snapshot of %s is a sibling", s.Time)
			}
			if s.Imported {
				dates = append(dates, s.Time.Local().Format(time.DateTime))
			}
		}
		return dates
	}
	if got := dates("web"); len(got) != 5 || !slices.IsSorted(got) {
		t.Errorf("the history is listed as %q", got)
	}
	for _, c := range [][3]string{
		{"web", "latest", "what it says today"}, {"retired", "latest", "2023-03-01 01:02:03"},
		{"web", "2022-06-01", "2022-02-02 23:00:00"}, {"retired", "2021-12-31", "2021-12-31 23:00:00"},
	} {
		if got, _ := w.say(0, "dump", c[1], note, "--host", c[0]); got != c[2] {
			t.Errorf("%s of %s is %q, want %q", c[1], c[0], got, c[2])
		}
	}

	w.floorOff(w.Sites[0])
	w.say(0, "policy", "set", "all", "--host", "*", "--keep-yearly", "3")
	w.eventually("the imports to be judged", func() bool {
		plan, _ := w.say(0, "policy", "apply", "--dry-run", "--json")
		return strings.Contains(plan, `"reasons"`) && !strings.Contains(plan, "verdict pending")
	})
	w.say(0, "policy", "apply")
	for host, want := range map[string]string{
		"web":     "2022-12-31 23:00:00, 2023-03-01 01:02:03",
		"retired": "2021-12-31 23:00:00, 2022-12-31 23:00:00, 2023-03-01 01:02:03",
	} {
		if got := strings.Join(dates(host), ", "); got != want {
			t.Errorf("%s keeps %s, want %s", host, got, want)
		}
	}
	w.eventually("the expired history to leave the trash", func() bool {
		w.say(0, "gc")
		out, _ := w.say(0, "trash", "--json")
		return !strings.Contains(out, `"id"`)
	})
}

func TestOnlyAnOperatorGivesADateAndOnlyAPastOne(t *testing.T) {
	w := start(t, 1, 3)
	w.change(100)
	profile := filepath.Join(t.TempDir(), "web.profile")
	w.say(0, "host", "add", "web", "--out", profile)
	w.say(12, "backup", w.source, "--profile", profile, "--time", "2021-12-31 23:00:00")
	for _, date := range []string{"2921-12-31 23:00:00", "", "31.12.2021", "0001-01-01 00:00:00"} {
		w.say(1, "backup", w.source, "--time", date)
	}
	if ids := w.listed(w.Sites[0]); len(ids) > 0 {
		t.Errorf("%d snapshots were saved", len(ids))
	}
}
