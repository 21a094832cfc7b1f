package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// missLastWeek has site 1 hear of a week-old snapshot of each of so many hosts.
func (m *mesh) missLastWeek(hosts, size int) (missed []*snapshot) {
	for host := range hosts {
		snap := m.save(0, fmt.Sprint("away", host), m.data(size))
		snap.Time, missed = snap.Time.Add(-7*24*time.Hour), append(missed, snap)
	}
	m.publish(missed...)
	return missed
}

func TestTonightPassesTheSmallerSnapshotsOfEarlierNights(t *testing.T) {
	t.Parallel()
	for name, backUp := range map[string]func(m *mesh) *snapshot{
		"offered":   func(m *mesh) *snapshot { return m.backUp(0, "h", m.data(100*mib)) },
		"unoffered": func(m *mesh) *snapshot { snap := m.save(0, "h", m.data(100*mib)); m.publish(snap); return snap },
	} {
		m := pair(t)
		m.missLastWeek(200, 5*mib)
		m.runFor(5 * time.Second)
		tonight := backUp(m)
		within(t, name, m.finish(tonight), m.bound(tonight), 1.35)
	}
}

func TestEarlierNightsMoveBehindAnEndlessNight(t *testing.T) {
	t.Parallel()
	m := pair(t)
	newest := m.missLastWeek(1, 10*mib)[0]
	old := m.save(0, "h", m.data(10*mib))
	m.publish(old, m.save(0, "h", m.data(mib)))
	hosts := 0
	m.every(time.Second, func() { hosts++; m.backUp(0, fmt.Sprint(hosts), m.data(20*mib)) })
	within(t, "both", m.finish(newest, old), TimeFor(20*mib, historyShare*10e6), 1.3)
}

func TestTonightDoesNotWaitForALateLeadAtThatOnesPace(t *testing.T) {
	t.Parallel()
	m := pair(t)
	lead := m.missLastWeek(1, 200*mib)[0]
	m.runFor(10 * time.Second)
	m.backUp(0, "giant", m.data(5000*mib))
	tonight := m.backUp(0, lead.Dataset.Host, m.data(200*mib))
	within(t, "tonight's", m.finish(tonight), m.bound(lead, tonight), 1)
}

func TestNoLaneOfChecksWaitsForAnother(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2)
	s := m.sites[1]
	started := map[Lane]int{}
	for lane, age := range []time.Duration{7 * 24 * time.Hour, 0, 0} {
		for host := range 1000 {
			snap := m.save(0, fmt.Sprint(lane, "-", host), nil).Snapshot
			snap.Time, snap.Unbounded = snap.Time.Add(-age), lane == 1
			s.Pending(m.now, snap)
		}
		for c := s.NextCheck(); c != nil; c = s.NextCheck() { // None of them ends.
			started[c.Lane()]++
		}
	}
	if started[FirstLateLane] == 0 || started[FirstMissedLane] == 0 || started[FirstFreshLane] == 0 {
		t.Errorf("the checks that started were %v, by lane", started)
	}
}

func TestRequestsOfABacklogThatWaitAtTheSenderLeaveRoomForTonight(t *testing.T) {
	t.Parallel()
	m := pair(t)
	m.missLastWeek(1000, 1000)
	s := m.sites[1]
	m.runUntil(func() bool { return s.byID.len() > 0 })
	m.service = 4 * time.Second
	m.runFor(time.Second)
	if flying := len(s.Link("0").flying); flying < maxMoving {
		t.Fatalf("only %d requests wait", flying)
	}
	m.service = 0
	within(t, "tonight's", m.finish(m.backUp(0, "h", m.data(mib))), time.Second, 0.5)
}

func TestABurstOfRecordsMakesNoLaterSnapshotLate(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2)
	s, long := m.sites[1], m.save(0, "a backup that takes an hour", nil).Snapshot
	s.Behind(m.now.Add(time.Minute), map[string]Lag{"0": {Unread: 2 * farBehind}})
	s.Behind(m.now.Add(time.Minute+time.Second), nil)
	s.Pending(m.now.Add(time.Hour), long)
	if s.NextCheck().Old() {
		t.Error("it counts as one of an earlier night")
	}
}

func TestTonightIsPlannedBeforeEarlierNightsAlsoOfItsOwnJob(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2)
	s := m.sites[1]
	s.Link("0").Tune(true, 250*time.Millisecond, 0)
	askForPlans := func() {
		for c := s.NextCheck(); c != nil; c = s.NextCheck() {
			s.Checked(m.now, c, Result{Outcome: Lacking, Plan: &Plan{Root: chunk.Name(c.ID)}, Holders: []string{"0"}})
		}
	}
	for host := range 100 {
		old := m.save(0, fmt.Sprint(host), nil).Snapshot
		old.Time = old.Time.Add(-7 * 24 * time.Hour)
		s.Pending(m.now, old)
	}
	askForPlans()
	tonight := m.save(0, "50", nil).Snapshot
	s.Pending(m.now, tonight)
	s.Tick(m.now.Add(settleTime))
	askForPlans()
	if f, _ := s.NextFetch(m.now.Add(settleTime)); f.Transfer.ID != tonight.ID {
		t.Errorf("the first plan is of host %s's snapshot of %v", f.Transfer.Dataset.Host, f.Transfer.Time)
	}
}
