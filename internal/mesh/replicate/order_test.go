package replicate

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"meshvault/internal/format/record"
	"meshvault/internal/mesh/schedule"
)

// history returns a director with one dataset, whose backlog holds one old snapshot.
func history() (*director, *backlog) {
	b := &backlog{opened: time.Now()}
	d := &director{lanes: newLanes(3), datasets: map[dataset]*backlog{{}: b}, heal: make(chan struct{})}
	d.putBack(&pull{band: schedule.Backlog})
	return d, b
}

func TestAHistoryWaitsUntilItsNewestHasBeenTriedSinceTheLastHeal(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(*director, *backlog, *pull)
		waits bool
	}{
		"untried":             {func(*director, *backlog, *pull) {}, true},
		"tried":               {func(d *director, _ *backlog, p *pull) { p.tried = d.heal }, false},
		"tried before a heal": {func(d *director, _ *backlog, p *pull) { p.tried, d.heal = d.heal, make(chan struct{}) }, true},
		"listed":              {func(_ *director, b *backlog, p *pull) { b.release(p, true) }, false},
		"no longer newest":    {func(d *director, _ *backlog, p *pull) { d.putBack(p) }, false},
	} {
		d, b := history()
		newest := &pull{order: 1}
		b.lead = newest
		c.then(d, b, newest)
		if run, early := d.nextRun(dataset{}, b, true); early != c.waits || (len(run) == 0) != c.waits {
			t.Errorf("%s: %d snapshots of the history started", name, len(run))
		}
	}
}

func TestANewestMakesWayForANewerOneOnlyWhileTheBacklogForms(t *testing.T) {
	for age, want := range map[time.Duration]bool{-time.Hour: true, formingTime: false} {
		_, b := history()
		b.opened = b.opened.Add(-age)
		stopped := false
		b.makeWay(func() { stopped = true })
		if b.makeWay(nil); stopped != want {
			t.Errorf("in a backlog of age %v it was stopped: %v", age, stopped)
		}
	}
}

func TestTimeAloneDoesNotMakeAStrandedSnapshotDue(t *testing.T) {
	var s stranded
	now := time.Now()
	if !s.due(now, 7) {
		t.Error("it is never checked")
	}
	if s.checked(now, 7); s.due(now.Add(24*time.Hour), 7) || !s.due(now.Add(time.Second), 8) {
		t.Error("it should be due when, and only when, a pack has been added")
	}
}

func TestFailedTriesAreLoggedAsOneLineAMinute(t *testing.T) {
	var out bytes.Buffer
	var s setbacks
	log, start := slog.New(slog.NewTextHandler(&out, nil)), time.Now()
	for second := range 600 {
		for i := 0; i < 100 && second < 90; i++ {
			s.add(record.ID{}, errors.New("the cause"))
		}
		s.report(log, start.Add(time.Duration(second)*time.Second), 100)
	}
	if text := out.String(); strings.Count(text, "\n") != 3 || !strings.Contains(text, "failed_tries=6000") || !strings.Contains(text, "the cause") {
		t.Errorf("90 s of failures were logged as:\n%s", text)
	}
}
