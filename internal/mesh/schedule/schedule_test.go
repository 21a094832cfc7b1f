package schedule

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

const segment = 1 << 20

var (
	epoch  = time.Unix(1e9, 0)
	mbit   = [4][4]float64{{0, 1000, 500, 200}, {1000, 0, 500, 200}, {500, 500, 0, 400}, {200, 200, 400, 0}}
	tripMS = [4][4]int{{0, 80, 140, 250}, {80, 0, 100, 220}, {140, 100, 0, 160}, {250, 220, 160, 0}}
)

func trip(a, b int) time.Duration { return time.Duration(tripMS[a][b]) * time.Millisecond }

// mesh simulates four schedulers on links that send one segment at a time, in simulated time.
type mesh struct {
	now    time.Time
	events []event
	sites  [4]*Scheduler[int]
	lines  [4][4]line
	landed [4]map[int]time.Duration
	relay  bool
}

// line is the sending end of a link. Old segments wait apart, and go when no fresh ones do, or after ten.
type line struct {
	fresh, old []func()
	passed     int
	busy       bool
}

func (m *mesh) send(l *line, each time.Duration) {
	next := &l.fresh
	if l.passed++; len(l.old) > 0 && (len(l.fresh) == 0 || l.passed > 10) {
		next, l.passed = &l.old, 0
	}
	if l.busy = len(*next) > 0; l.busy {
		sent := (*next)[0]
		*next = (*next)[1:]
		m.after(each, func() { sent(); m.send(l, each) })
	}
}

type event struct {
	at time.Time
	do func()
}

func newMesh(relay bool) *mesh {
	m := &mesh{now: epoch, relay: relay}
	for i := range m.sites {
		m.sites[i], m.landed[i] = New[int](uint64(i)), map[int]time.Duration{}
		for peer := range m.sites {
			m.sites[i].Link(strconv.Itoa(peer)).SetTrip(trip(i, peer))
		}
	}
	return m
}

func (m *mesh) after(d time.Duration, do func()) {
	e := event{m.now.Add(d), do}
	i, _ := slices.BinarySearchFunc(m.events, e, func(a, b event) int { return a.at.Compare(b.at.Add(1)) })
	m.events = slices.Insert(m.events, i, e)
}

func (m *mesh) tell(from int, do func(*Scheduler[int])) {
	for to, s := range m.sites {
		if to != from {
			m.after(trip(from, to)/2, func() { do(s) })
		}
	}
}

// commit offers the segments [first, first+n) of one snapshot to all other sites.
func (m *mesh) commit(origin, first, n int, band Band) {
	m.tell(origin, func(s *Scheduler[int]) {
		var flow Flow
		for key := first; key < first+n; key++ {
			s.Add(m.now, key, segment, band, &flow)
			s.Held(key, strconv.Itoa(origin))
		}
	})
}

func (m *mesh) fetch(to, key int, site string) {
	from, _ := strconv.Atoi(site)
	half := trip(from, to) / 2
	if m.relay {
		m.tell(to, func(s *Scheduler[int]) { s.Coming(key, strconv.Itoa(to)) })
	}
	land := func() {
		m.sites[to].Done(m.now, key, segment)
		m.landed[to][key] = m.now.Sub(epoch)
		if m.relay {
			m.tell(to, func(s *Scheduler[int]) { s.Held(key, strconv.Itoa(to)) })
		}
	}
	l := &m.lines[from][to]
	queue := &l.fresh
	if m.sites[to].Old(key) {
		queue = &l.old
	}
	m.after(half, func() {
		if *queue = append(*queue, func() { m.after(half, land) }); !l.busy {
			m.send(l, time.Duration(segment*8*1000/mbit[from][to]))
		}
	})
}

func (m *mesh) run() {
	var tick func()
	tick = func() { // as the director does, since a paced link may have room without any event
		if slices.ContainsFunc(m.sites[:], func(s *Scheduler[int]) bool { return len(s.jobs) > 0 }) || len(m.events) > 0 {
			m.after(20*time.Millisecond, tick)
		}
	}
	for tick(); len(m.events) > 0; {
		e := m.events[0]
		m.now, m.events = e.at, m.events[1:]
		e.do()
		for to, s := range m.sites {
			for key, site, ok := s.Next(m.now); ok; key, site, ok = s.Next(m.now) {
				m.fetch(to, key, site)
			}
		}
	}
}

// everywhere returns when the last of the given segments reached the last site.
func (m *mesh) everywhere(t *testing.T, origin, first, n int) (last time.Duration) {
	t.Helper()
	for site := range m.sites {
		for key := first; key < first+n && site != origin; key++ {
			at, ok := m.landed[site][key]
			if !ok {
				t.Fatalf("segment %d never reached site %d", key, site)
			}
			last = max(last, at)
		}
	}
	return last
}

func TestOneSnapshotFillsEveryPath(t *testing.T) {
	const n = 2000
	bound := n * segment * 8 / 800e6 // the three links of the farthest site
	for origin := range 4 {
		var over [2]float64
		for i, relay := range []bool{true, false} {
			m := newMesh(relay)
			m.commit(origin, 0, n, Fresh)
			m.run()
			over[i] = m.everywhere(t, origin, 0, n).Seconds() / bound
		}
		t.Logf("origin %d: %.2f of the bound, and %.2f without relaying", origin, over[0], over[1])
		if over[0] > 1.15 {
			t.Errorf("origin %d: %.2f of the bound", origin, over[0])
		}
	}
}

func TestFreshOvertakesBacklogWhichStillMoves(t *testing.T) {
	const old, fresh = 4000, 400
	quiet := newMesh(true)
	quiet.commit(0, old, fresh, Fresh)
	quiet.run()

	m := newMesh(true)
	m.commit(0, 0, old, Backlog)
	const start = 5 * time.Second
	m.after(start, func() { m.commit(0, old, fresh, Fresh) })
	m.run()

	end := m.everywhere(t, 0, old, fresh)
	if alone := quiet.everywhere(t, 0, old, fresh); end-start > alone*13/10 {
		t.Errorf("fresh data took %v behind a backlog and %v alone", end-start, alone)
	}
	moved := 0
	for key := range old {
		if at := m.landed[3][key]; at > start+time.Second && at < end-time.Second {
			moved++
		}
	}
	if moved == 0 {
		t.Error("the backlog starved")
	}
}

func TestSmallSnapshotPassesLargeOneWhichStillFinishes(t *testing.T) {
	m := newMesh(false)
	m.commit(0, 0, 300, Fresh)
	for i := range 100 { // a steady stream of small snapshots that alone would fill the slowest link
		m.after(time.Duration(i)*400*time.Millisecond, func() { m.commit(0, 1000+10*i, 10, Fresh) })
	}
	m.run()
	large, first, last := m.everywhere(t, 0, 0, 300), m.everywhere(t, 0, 1000, 10), m.everywhere(t, 0, 1990, 10)
	if first > large/4 || large > last/2 {
		t.Errorf("first small snapshot at %v, large one at %v, last small one at %v", first, large, last)
	}
}

func TestCapsHoldTheRate(t *testing.T) {
	for name, limit := range map[string]func(*Scheduler[int]){
		"link": func(s *Scheduler[int]) { s.Link("a").Cap(5 * segment) },
		"site": func(s *Scheduler[int]) { s.Cap(5 * segment) },
	} {
		s, flow, started := New[int](1), Flow{}, 0
		limit(s)
		for key := range 1000 {
			s.Add(epoch, key, segment, Fresh, &flow)
			s.Held(key, "a")
		}
		for now := epoch; now.Before(epoch.Add(20 * time.Second)); now = now.Add(10 * time.Millisecond) {
			for key, _, ok := s.Next(now); ok; key, _, ok = s.Next(now) {
				s.Done(now, key, segment)
				started++
			}
		}
		if started < 97 || started > 103 {
			t.Errorf("%s cap of 5 segments a second let %d through in 20 s", name, started)
		}
	}
}

func TestFailedJobMovesToAnotherHolderAndPromotionJumpsTheQueue(t *testing.T) {
	s, flow := New[int](1), Flow{}
	for key := range 50 {
		s.Add(epoch, key, segment, Backlog, &flow)
		s.Held(key, "a")
	}
	s.Promote(49, Urgent)
	if key, _, _ := s.Next(epoch); key != 49 {
		t.Fatalf("segment %d went first", key)
	}
	s.Link("a").Rest(epoch.Add(time.Hour))
	s.Held(49, "b")
	if _, _, ok := s.Next(epoch); ok {
		t.Fatal("a segment in flight was started again")
	}
	s.Retry(49)
	if key, site, _ := s.Next(epoch); key != 49 || site != "b" {
		t.Fatalf("retry took segment %d from %q", key, site)
	}
}

// A link's window holds over a second of work, which is much of a short night.
func TestTheLinksOfAShortNightEndTogether(t *testing.T) {
	const earlier, n = 400, 200
	m := newMesh(true)
	m.commit(0, 0, earlier, Fresh)
	m.run()
	start := m.now.Sub(epoch)
	m.commit(0, earlier, n, Fresh)
	m.run()
	took, bound := (m.everywhere(t, 0, earlier, n) - start).Seconds(), n*segment*8/800e6
	if t.Logf("%.2f s, with a bound of %.2f s", took, bound); took > bound+0.75 {
		t.Error("the slowest link took more than its share")
	}
}
