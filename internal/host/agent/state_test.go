package agent

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/timetable"
)

func sent(t *testing.T, revision uint64, fields map[string]any) api.AgentJob {
	job := map[string]any{"name": "files", "hosts": []string{"*"}, "Paths": []string{"/srv"}, "Daily": "01:00-04:00"}
	for key, value := range fields {
		job[key] = value
	}
	encoded, err := cbor.Marshal(job)
	if err != nil {
		t.Fatal(err)
	}
	return api.AgentJob{Name: "files", Revision: revision, Encoded: encoded}
}

func TestTheAgentRefusesWhatASiteShouldNotSend(t *testing.T) {
	dir := t.TempDir()
	s := loadState(dir, t.Errorf)
	if err := s.set(sent(t, 1, map[string]any{"Before": "freeze"}), time.Now()); err != nil {
		t.Fatal(err)
	}
	for _, fields := range []map[string]any{
		{"command": []string{"true"}}, {"scratch": "/etc"}, {"name": "../other"}, {"Libvirt": "--help"}, {"Paths": []string{"--config=x"}},
		{"Before": "/bin/true"}, {"Before": "../true"}, {"Before": ".."}, {"After": "freeze now"}, {"After": `dir\true`}, {"After": "true\n"},
		{"Paths": nil, "FromHook": "a/b", "StdinFilename": "x"},
	} {
		if s.set(sent(t, 2, fields), time.Now()) == nil {
			t.Errorf("it takes %q", fields)
		}
	}
	if s.held()[0].Revision != 2 {
		t.Error("the site would send the refused version again and again")
	}
	s.save()
	if job := loadState(dir, t.Errorf).Jobs["files"]; job == nil || job.parsed.Before != "freeze" {
		t.Errorf("the version before is not kept: %+v", job)
	}
}

func TestANewWindowNeitherSkipsANightNorStartsARunAtNoon(t *testing.T) {
	at := func(day, hour int) time.Time { return time.Date(2027, 1, day, hour, 0, 0, 0, time.UTC) }
	for _, c := range []struct {
		window string
		change time.Time
		due    bool
	}{{"05:00-06:00", at(2, 12), false}, {"00:00-00:30", at(3, 1), true}} {
		s := loadState(t.TempDir(), t.Errorf)
		_ = s.set(sent(t, 1, nil), at(1, 12))
		job := s.Jobs["files"]
		job.Last = at(2, 2)
		if err := s.set(sent(t, 2, map[string]any{"Daily": c.window}), c.change); err != nil {
			t.Fatal(err)
		}
		if next := job.next(time.UTC); next.After(c.change) == c.due {
			t.Errorf("%+v: it is due at %s", c, next)
		}
	}
}

func TestAMovedWindowMakesNoHostLate(t *testing.T) {
	at := func(day, hour int) time.Time { return time.Date(2027, 1, day, hour, 0, 0, 0, time.UTC) }
	s := loadState(t.TempDir(), t.Errorf)
	_ = s.set(sent(t, 1, map[string]any{"Daily": "22:00-23:00", "Zone": "UTC"}), at(1, 12))
	job := s.Jobs["files"]
	job.Last = at(1, 22)
	if err := s.set(sent(t, 2, map[string]any{"Daily": "15:00-16:00", "Zone": "UTC"}), at(2, 17)); err != nil {
		t.Fatal(err)
	}
	if next := job.next(time.UTC); !next.Equal(at(2, 22)) {
		t.Errorf("it is due at %s", next)
	}
	job.Last = at(2, 22)
	if next := job.next(time.UTC); !next.Equal(at(3, 15)) {
		t.Errorf("it is then due at %s", next)
	}
}

func TestAHostKeepsItsTurnWhileItsWindowIsOpen(t *testing.T) {
	at := func(day, hour int) time.Time { return time.Date(2027, 1, day, hour, 0, 0, 0, time.UTC) }
	s := loadState(t.TempDir(), t.Errorf)
	_ = s.set(sent(t, 1, map[string]any{"Daily": "01:00-05:00", "Zone": "UTC"}), at(1, 2))
	job := s.Jobs["files"]
	for _, step := range []struct {
		last, now  time.Time
		told, want int
	}{{now: at(1, 2), told: 900, want: 900}, {now: at(1, 3), told: 5, want: 900}, {last: at(1, 3), now: at(1, 4), told: 7, want: 7}} {
		job.Last = step.last
		if job.takePlace(timetable.Place{Rank: step.told, Hosts: 1000}, step.now); job.Place.Rank != step.want {
			t.Errorf("at %s the rank is %d, and not %d", step.now, job.Place.Rank, step.want)
		}
	}
}

func TestAFirstWindowStartsNoRunAtTheHourOfOneByHand(t *testing.T) {
	at := func(day, hour int) time.Time { return time.Date(2027, 1, day, hour, 0, 0, 0, time.UTC) }
	s := loadState(t.TempDir(), t.Errorf)
	_ = s.set(sent(t, 1, map[string]any{"Daily": ""}), at(1, 11))
	job := s.Jobs["files"]
	job.Last = at(1, 12)
	if err := s.set(sent(t, 2, map[string]any{"Daily": "01:00-04:00", "Zone": "UTC"}), at(2, 7)); err != nil {
		t.Fatal(err)
	}
	if next := job.next(time.UTC); !next.Equal(at(3, 1)) {
		t.Errorf("it is due at %s", next)
	}
}

func TestANewZoneStartsNoRunByDay(t *testing.T) {
	east := time.FixedZone("east", 3600)
	s := loadState(t.TempDir(), t.Errorf)
	_ = s.set(sent(t, 1, map[string]any{"Daily": "01:00-04:00", "Zone": ""}), time.Date(2027, 1, 1, 12, 0, 0, 0, east))
	job := s.Jobs["files"]
	job.Last = time.Date(2027, 1, 2, 1, 0, 0, 0, east)
	noon := time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)
	job.followZone(noon, east)
	job.followZone(noon.Add(time.Second), time.UTC)
	if next := job.next(time.UTC); !next.Equal(time.Date(2027, 1, 3, 1, 0, 0, 0, time.UTC)) {
		t.Errorf("it is due at %s", next)
	}
}
