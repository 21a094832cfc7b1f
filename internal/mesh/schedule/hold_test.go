package schedule

import (
	"fmt"
	"testing"
	"time"
)

// behind tells site 1, at each tick, how many of site 0's records are unread.
func (m *mesh) behind(unread func(since time.Duration) uint64) {
	began := m.since()
	m.every(tick, func() { m.sites[1].Behind(m.now, map[string]Lag{"0": {Unread: unread(m.since() - began)}}) })
}

// falling is a backlog that is read at an even pace, and ends after so long.
func falling(over time.Duration) func(time.Duration) uint64 {
	return func(since time.Duration) uint64 { return uint64(max(over-since, 0) / time.Millisecond) }
}

func TestNothingThatWasMissedIsFetchedUntilItsRecordsAreRead(t *testing.T) {
	t.Parallel()
	const hosts, nights, eachNight = 20, 12, 5 * time.Second
	m := newMesh(t, 2)
	m.behind(falling(nights * eachNight))
	var last []*snapshot
	for night := range nights {
		last = nil
		for host := range hosts {
			last = append(last, m.save(0, fmt.Sprint(host), m.data(mib)))
		}
		these := last
		m.after(time.Duration(night)*eachNight, func() { m.publish(these...) })
	}
	m.runFor(nights*eachNight - time.Second)
	if m.sites[1].checks > 0 {
		t.Errorf("%d snapshots were checked while the site was far behind", m.sites[1].checks)
	}
	if took := m.finish(last...); took > 3*time.Second {
		t.Errorf("the newest snapshots took %v", took)
	}
	m.finish()
	m.expectSentOnce()
}

func TestLeadsThatBeganBeforeAHoldAreCalledBack(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2)
	s := m.sites[1]
	s.Pending(m.now, m.save(0, "h", m.data(mib)).Snapshot)
	s.Behind(m.now, map[string]Lag{"0": {Unread: 2 * farBehind}})
	if s.NextCheck() != nil {
		t.Error("the snapshot is checked")
	}
	s.Behind(m.now, nil)
	if s.NextCheck() == nil {
		t.Error("it is not checked once the site is level")
	}
}

func TestAHoldSparesWhatIsWaitedFor(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(m *mesh) *snapshot{
		"offered":           func(m *mesh) *snapshot { return m.backUp(0, "h", m.data(mib)) },
		"of another origin": func(m *mesh) *snapshot { snap := m.save(2, "h", m.data(mib)); m.publish(snap); return snap },
		"hurried": func(m *mesh) *snapshot {
			snap := m.save(0, "h", m.data(mib))
			m.publish(snap)
			m.after(time.Second, func() { m.sites[1].Hurry(snap.ID) })
			return snap
		},
		"offered after its commit": func(m *mesh) *snapshot {
			snap := m.save(0, "h", m.data(mib))
			m.publish(snap)
			m.after(time.Second, func() { m.sites[1].Offer(m.now, snap.Backup, 0, snap.parts[0].Want, Source{Site: "0"}) })
			return snap
		},
	} {
		m := newMesh(t, 3)
		m.behind(falling(time.Minute))
		if took := m.finish(play(m)); took > 2*time.Second {
			t.Errorf("a snapshot that is %s took %v", name, took)
		}
	}
}

func TestEveryHoldEnds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		unread func(since time.Duration) uint64
		most   time.Duration
	}{
		"a silent origin":                  {func(time.Duration) uint64 { return 100_000 }, holdStall},
		"one that writes faster than read": {func(d time.Duration) uint64 { return 100_000 + uint64(d/time.Millisecond) }, holdStall},
		"a trickle":                        {func(d time.Duration) uint64 { return 100_000 - uint64(d/time.Second) }, longestHold},
		"one that leaps ahead each time":   {func(d time.Duration) uint64 { return 100_000 - uint64(d%(5*time.Second)/time.Millisecond) }, longestHold},
	} {
		m := newMesh(t, 2)
		m.behind(c.unread)
		m.publish(m.save(0, "h", m.data(mib)), m.save(0, "h", m.data(mib)), m.save(0, "h", m.data(mib)))
		if took := m.finish(); took < c.most || took > c.most+3*time.Second {
			t.Errorf("%s held its snapshots for %v, want %v", name, took, c.most)
		}
	}
}

func TestHoldsLeaveHalfOfTheTimeHoweverOftenTheyBegin(t *testing.T) {
	t.Parallel()
	s, held := New(0), time.Duration(0)
	const span = 4 * longestHold
	for d := time.Duration(0); d < span; d += time.Second {
		s.Behind(epoch.Add(d), map[string]Lag{"0": {Unread: falling(time.Minute)(d % (time.Minute + time.Second))}})
		if on, _ := s.Holding(); on {
			held += time.Second
		}
	}
	if held < span/3 || held > span/2 {
		t.Errorf("an origin that fell behind each minute was held for %v of %v", held, span)
	}
}

func TestASiteThatReadsABacklogIsAskedOnlyForTonight(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2)
	m.every(tick, func() {
		m.sites[1].Behind(m.now, map[string]Lag{"0": {Unread: falling(5 * time.Second)(m.since()), Unsent: falling(time.Minute)(m.since())}})
	})
	missed := []*snapshot{m.save(0, "h", m.data(mib)), m.save(0, "h", m.data(mib)), m.save(0, "other", m.data(mib))}
	for _, snap := range missed {
		snap.Time = snap.Time.Add(-time.Hour)
	}
	m.publish(missed...)
	m.runFor(20 * time.Second)
	tonight := m.save(0, "h", m.data(mib))
	m.publish(tonight)
	within(t, "tonight's", m.finish(tonight), time.Second, 2)
	if m.runFor(30 * time.Second); m.sent[0][1] > mib {
		t.Errorf("it has sent %d bytes", m.sent[0][1])
	}
	within(t, "the rest", m.finish(), 10*time.Second, 1.2)
}
