package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// withWindow has a site hold a window of that size, and refills it as a director does. It returns the most that it has held after a turn.
func (m *mesh) withWindow(s *site, size int) *int {
	s.Size = size
	most := new(int)
	m.every(250*time.Millisecond, func() {
		for _, name := range s.Rotate(m.now) {
			var lacked []Snapshot
			for _, snap := range m.snapshots {
				switch {
				case snap.Dataset != name || s.known[snap.ID] == nil:
				case snap.listed[s.index] == 0:
					lacked = append(lacked, snap.Snapshot)
					lacked[len(lacked)-1].Sites, _ = m.holders(snap, s.index)
				default:
					for i := range lacked {
						lacked[i].Ahead = false
					}
				}
			}
			s.Refill(m.now, name, lacked, true)
		}
		*most = max(*most, s.byID.len())
	})
	return most
}

func TestAWindowOfHistoryIsAsQuickAsAllOfIt(t *testing.T) {
	t.Parallel()
	const hosts, nights, size = 100, 20, 128
	m := pair(t)
	most := m.withWindow(m.sites[1], size)
	var newest []*snapshot
	for range nights {
		newest = nil
		for host := range hosts {
			newest = append(newest, m.save(0, fmt.Sprint("host", host), m.data(mib)))
			newest[host].Cost = mib
		}
		m.publish(newest...)
	}
	m.runFor(time.Second)
	if st := m.sites[1].Status(); st.Fresh+st.Backlog < hosts*nights-10 {
		t.Errorf("the status counts %+v", st)
	}
	points := m.sites[1].Progress(m.now).Points
	if left := points[len(points)-1].Left; left < hosts*nights*mib*8/10 || left > hosts*nights*mib*11/10 {
		t.Errorf("%d MiB seem to be left", left/mib)
	}
	took := m.finish(newest...) + time.Second
	within(t, "each newest", took, m.bound(newest...), 1.18)
	within(t, "all", took+m.finish(), m.bound(m.snapshots...), 1.02)
	if *most > hosts+3*size {
		t.Errorf("it held %d snapshots", *most)
	}
	m.expectSentOnce()
}

func TestHistoryOutOfReachDoesNotFillTheWindow(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3)
	m.setRate(0, 1, 0)
	m.setRate(0, 2, 0)
	m.withWindow(m.sites[2], 16)
	var inReach []*snapshot
	for range 10 {
		for host := range 40 {
			snap := m.save(min(host/35, 1), fmt.Sprint("host", host), m.data(100_000))
			if m.publish(snap); snap.origin == 1 {
				inReach = append(inReach, snap)
			}
		}
	}
	took := m.runUntil(func() bool {
		return !slices.ContainsFunc(inReach, func(snap *snapshot) bool { return snap.listed[2] == 0 })
	})
	within(t, "what is in reach", took, 10*time.Second, 1)
}

func TestTheHistoryOfADatasetThatIsAlwaysBehindComesToo(t *testing.T) {
	t.Parallel()
	m := pair(t)
	m.withWindow(m.sites[1], 4)
	var history []*snapshot
	for i := range 40 {
		history = append(history, m.save(0, fmt.Sprint("host", i%4), m.data(100_000)))
	}
	m.publish(history...)
	m.every(100*time.Millisecond, func() {
		for host := range 4 {
			m.backUp(0, fmt.Sprint("host", host), m.data(50_000))
		}
	})
	within(t, "the history", m.finish(history...), time.Minute, 1)
}
