package schedule

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
)

const (
	mib  = 1 << 20
	tick = 20 * time.Millisecond
	// bytesPerLoss is that of the standard mesh.
	bytesPerLoss = 15e6
)

var (
	epoch        = time.Unix(1e9, 0)
	standardMbit = [4][4]float64{{0, 1000, 500, 200}, {1000, 0, 500, 200}, {500, 500, 0, 400}, {200, 200, 400, 0}}
	tripMS       = [4][4]int{{0, 80, 140, 250}, {80, 0, 100, 220}, {140, 100, 0, 160}, {250, 220, 160, 0}}
)

func trip(a, b int) time.Duration { return time.Duration(tripMS[a][b]) * time.Millisecond }

// mesh runs the schedulers of up to four sites in simulated time. Links send one segment at a time,
// and a cancelled request costs nothing unless its reply has begun.
type mesh struct {
	t      *testing.T
	now    time.Time
	events heap[event]
	count  uint64
	sites  []*site
	// mbit is each link's rate, and zero while it is cut. sent counts its bytes.
	mbit  [4][4]float64
	lines [4][4]line
	sent  [4][4]int
	// service is how long a sender takes over each segment, side by side.
	service time.Duration
	luck    *rand.Rand
	// hung is a snapshot whose plan never comes.
	hung record.ID
	// silent is a site that stays in reach, and answers no request.
	silent string
	// opener, unless nil, makes the segments of compressed files.
	opener    *opener
	snapshots []*snapshot
	// parts are all segments by ID.
	parts map[segment.ID]part
}

type site struct {
	*Scheduler
	index  int
	held   set[segment.ID]
	flying map[*Segment]*request
	known  map[record.ID]*snapshot
	// checks counts them, and mostNames is the most that the queue has held.
	checks, mostNames int
	cap               float64
	// asked counts the bytes that it has asked for, by whether they were a backlog.
	asked map[bool]int
}

type line struct {
	queue []*request
	busy  bool
	// held is until when a lost packet holds back all that follows it.
	held time.Time
}

type request struct {
	size      int
	cancelled bool
	arrive    func()
}

type event struct {
	at     time.Time
	number uint64
	do     func()
}

// part is a segment, and the bytes that it really takes.
type part struct {
	Want
	moved int
}

type snapshot struct {
	Snapshot
	origin int
	parts  []part
	// list are the segments of its manifest, if that is too long to come with its plan.
	list []part
	// listed is when each site did, since the epoch, or zero.
	listed [4]time.Duration
}

func newMesh(t *testing.T, sites int) *mesh {
	m := &mesh{t: t, now: epoch, mbit: standardMbit, parts: map[segment.ID]part{}, luck: rand.New(rand.NewPCG(1, 0))}
	m.events.less = func(a, b event) bool { return a.at.Before(b.at) || a.at.Equal(b.at) && a.number < b.number }
	for i := range sites {
		m.sites = append(m.sites, &site{
			Scheduler: New(uint64(i)), index: i, held: set[segment.ID]{}, flying: map[*Segment]*request{}, known: map[record.ID]*snapshot{},
			asked: map[bool]int{},
		})
	}
	m.every(tick, m.tune)
	return m
}

func (m *mesh) since() time.Duration { return m.now.Sub(epoch) }

func (m *mesh) after(d time.Duration, do func()) {
	m.count++
	m.events.push(event{m.now.Add(d), m.count, do})
}

func (m *mesh) every(d time.Duration, do func()) {
	do()
	m.after(d, func() { m.every(d, do) })
}

func (m *mesh) setRate(a, b int, mbit float64) { m.mbit[a][b], m.mbit[b][a] = mbit, mbit }

// scaleRates multiplies the rates of all links.
func (m *mesh) scaleRates(factor float64) {
	for a := range m.mbit {
		for b := range m.mbit[a] {
			m.mbit[a][b] *= factor
		}
	}
}

func (m *mesh) tune() {
	for _, s := range m.sites {
		for peer := range m.sites {
			if peer != s.index {
				s.Link(strconv.Itoa(peer)).Tune(m.mbit[peer][s.index] > 0, trip(peer, s.index), s.cap)
			}
		}
		s.Tick(m.now)
		for _, seg := range s.Recall(m.now) {
			s.flying[seg].cancelled = true
			delete(s.flying, seg)
			s.Retry(m.now, seg)
		}
	}
}

// tell reaches the sites that have a link with that one.
func (m *mesh) tell(from int, do func(*site)) {
	for _, s := range m.sites {
		if s.index != from && m.mbit[from][s.index] > 0 {
			m.after(trip(from, s.index)/2, func() { do(s) })
		}
	}
}

// data returns new segments that take that many bytes in all, in runs of sixteen.
func (m *mesh) data(bytes int) (parts []part) {
	for i := 0; bytes > 0; i, bytes = i+1, bytes-mib {
		m.count++
		p := part{Want{Size: min(bytes, mib), Exact: true, Run: m.count - uint64(i%16), Part: i % 16}, min(bytes, mib)}
		binary.BigEndian.PutUint64(p.ID[:], m.count)
		parts = append(parts, p)
	}
	return parts
}

// guessed makes the sizes of segments a guess, of which that share is true.
func guessed(parts []part, share float64) []part {
	for i := range parts {
		parts[i].Exact, parts[i].moved = false, int(float64(parts[i].Size)*share)
	}
	return parts
}

// named gives each segment that many names.
func named(parts []part, names int) []part {
	all := make([]chunk.Name, names)
	for i := range parts {
		parts[i].Segment.Names = all
	}
	return parts
}

// save makes a snapshot at a site, which no other hears of yet.
func (m *mesh) save(origin int, host string, parts []part) *snapshot {
	m.count++
	snap := &snapshot{Snapshot: Snapshot{Dataset: Dataset{Host: host}, Order: m.count, Time: m.now, Ahead: true}, origin: origin, parts: parts}
	snap.MadeAt = strconv.Itoa(origin)
	binary.BigEndian.PutUint64(snap.ID[:], m.count)
	binary.BigEndian.PutUint64(snap.Backup[:], m.count)
	for _, earlier := range m.snapshots {
		if earlier.Dataset == snap.Dataset {
			snap.Parents = []record.ID{earlier.ID}
		}
	}
	for _, p := range parts {
		m.sites[origin].held[p.ID], m.parts[p.ID] = struct{}{}, p
		snap.Bytes += int64(p.moved)
	}
	snap.listed[origin], m.snapshots = m.since()+1, append(m.snapshots, snap)
	return snap
}

// withList gives a snapshot a manifest of that many bytes.
func (m *mesh) withList(snap *snapshot, bytes int) *snapshot {
	snap.list = m.data(bytes)
	for _, p := range snap.list {
		m.parts[p.ID] = p
	}
	return snap
}

func (snap *snapshot) plan() Page {
	page := Page{Data: snap.Bytes}
	for _, p := range snap.list {
		page.Wants = append(page.Wants, p.Want)
	}
	return page
}

// backUp makes a snapshot, offers its segments, and tells the other sites of it.
func (m *mesh) backUp(origin int, host string, parts []part) *snapshot {
	snap := m.save(origin, host, parts)
	m.tell(origin, func(s *site) {
		for _, p := range parts {
			if s.TakesOffers() {
				s.Offer(m.now, snap.Backup, 0, p.Want, Source{Site: strconv.Itoa(origin)})
			}
		}
	})
	m.publish(snap)
	return snap
}

// backUpOver is backUp for a host whose segments come evenly over a span of time.
func (m *mesh) backUpOver(origin int, host string, parts []part, span time.Duration) {
	snap := m.save(origin, host, parts)
	for i, p := range parts {
		m.after(span*time.Duration(i+1)/time.Duration(len(parts)), func() {
			m.tell(origin, func(s *site) { s.Offer(m.now, snap.Backup, 0, p.Want, Source{Site: strconv.Itoa(origin)}) })
		})
	}
	m.after(span+tick, func() { m.publish(snap) })
}

// publish brings snapshots, oldest first, into all catalogs.
func (m *mesh) publish(snapshots ...*snapshot) {
	for _, s := range m.sites {
		m.after(trip(snapshots[0].origin, s.index)/2+tick, func() {
			var pending []Snapshot
			for _, snap := range snapshots {
				s.known[snap.ID] = snap
				if snap.origin != s.index {
					pending = append(pending, snap.Snapshot)
					pending[len(pending)-1].Sites, _ = m.holders(snap, s.index)
				}
			}
			s.Pending(m.now, pending...)
		})
	}
}

func (m *mesh) holders(snap *snapshot, to int) (sites []string, reachable bool) {
	for i, at := range snap.listed {
		if at > 0 {
			sites = append(sites, strconv.Itoa(i))
			reachable = reachable || m.mbit[i][to] > 0
		}
	}
	return sites, reachable
}

// check is what a director and the gate do.
func (m *mesh) check(s *site, t *Transfer) {
	snap, result, took := s.known[t.ID], Result{Outcome: Over}, tick
	s.checks++
	if t.ID == m.hung {
		return
	}
	names := 0
	for i := t.Resume.Skip; i < len(snap.parts) && result.Resume.Skip == 0; i++ {
		if _, held := s.held[snap.parts[i].ID]; !held {
			result.Outcome = Lacking
			result.Wants = append(result.Wants, snap.parts[i].Want)
			names += len(snap.parts[i].Segment.Names)
			if names >= PageNames {
				result.Resume.Skip = i + 1
			}
		}
	}
	if t.Resume.Skip > 0 {
		result.Outcome = Lacking
	}
	if slices.ContainsFunc(snap.list, func(p part) bool { _, held := s.held[p.ID]; return !held }) {
		result = Result{Outcome: Lacking, Plan: &Plan{Root: snap.list[0].ID}}
	}
	var reachable bool
	result.Holders, reachable = m.holders(snap, s.index)
	if result.Outcome == Lacking && !reachable {
		result.Outcome = NoHolder
	}
	if !t.Offered() && !t.planned {
		took += trip(snap.origin, s.index) // the plan
	}
	m.after(took, func() {
		s.Checked(m.now, t, result)
		if result.Outcome != Over {
			m.refresh(s, snap)
			return
		}
		snap.listed[s.index] = m.since()
		m.tell(s.index, func(other *site) { m.refresh(other, snap) })
	})
}

func (m *mesh) refresh(s *site, snap *snapshot) {
	if t := s.byID.get(snap.ID); t != nil {
		holders, reachable := m.holders(snap, s.index)
		s.Holders(t, holders)
		if reachable {
			s.Wake(m.now, t)
		}
	}
}

func (m *mesh) fetch(s *site, f Fetch) {
	from, _ := strconv.Atoi(f.From.Site)
	self, half, id := strconv.Itoa(s.index), trip(from, s.index)/2, f.ID
	r := &request{size: m.parts[id].moved}
	if _, held := s.held[id]; held {
		s.Fetched(m.now, f.Segment, 0, 0)
		s.Stored(f.Segment)
		return
	}
	if f.From.Site == m.silent {
		s.flying[f.Segment] = r
		m.after(StallTime(f.Failures), func() {
			if !r.cancelled {
				s.Retry(m.now, f.Segment)
			}
		})
		return
	}
	if m.opener != nil && m.opener.postpones(m, s, f) {
		return
	}
	whole := m.opener != nil && m.opener.sendsWhole && f.Unopened
	if whole {
		r.size = f.Size
	}
	began := m.now
	s.asked[f.Backlog] += r.size
	r.arrive = func() {
		if f.Plan != nil {
			delete(s.flying, f.Segment)
			s.Planned(m.now, f.Segment, 1000, m.service, s.known[f.Transfer.ID].plan())
			return
		}
		s.Link(f.From.Site).Crossed(r.size, m.now.Sub(began)-m.service)
		delete(s.flying, f.Segment)
		s.held[id] = struct{}{}
		note := s.Fetched
		if f.Segment.Segment.MayOpen() && !whole {
			note = s.FetchedOpened
		}
		note(m.now, f.Segment, r.size, m.service)
		s.Stored(f.Segment)
		m.tell(s.index, func(other *site) { other.Announced(id, Source{Site: self, Node: self}) })
	}
	s.flying[f.Segment] = r
	m.tell(s.index, func(other *site) { other.Announced(id, Source{Site: self, Coming: true}) })
	m.after(half+m.service, func() {
		l := &m.lines[from][s.index]
		l.queue = append(l.queue, r)
		if !l.busy {
			m.send(from, s.index)
		}
	})
}

func (m *mesh) send(from, to int) {
	l := &m.lines[from][to]
	l.queue = slices.DeleteFunc(l.queue, func(r *request) bool { return r.cancelled })
	l.busy = len(l.queue) > 0
	if !l.busy {
		return
	}
	r := l.queue[0]
	l.queue = l.queue[1:]
	m.sent[from][to] += r.size
	m.after(time.Duration(float64(r.size)*8000/m.mbit[from][to]), func() {
		if m.luck.Float64()*bytesPerLoss < float64(r.size) {
			l.held = m.now.Add(trip(from, to) * 5 / 4)
		}
		m.after(trip(from, to)/2+max(l.held.Sub(m.now), 0), func() {
			if !r.cancelled {
				r.arrive()
			}
		})
		m.send(from, to)
	})
}

// runUntil returns the time since the epoch.
func (m *mesh) runUntil(done func() bool) time.Duration {
	m.t.Helper()
	for !done() {
		e := m.events.pop()
		m.now = e.at
		if m.since() > time.Hour {
			m.t.Fatal("it never ends")
		}
		e.do()
		for _, s := range m.sites {
			for t := s.NextCheck(); t != nil; t = s.NextCheck() {
				m.check(s, t)
			}
			for f, ok := s.NextFetch(m.now); ok; f, ok = s.NextFetch(m.now) {
				m.fetch(s, f)
			}
			s.mostNames = max(s.mostNames, s.memory.offered.used+s.memory.newest.used+s.memory.history.used)
		}
	}
	return m.since()
}

func (m *mesh) runFor(d time.Duration) {
	end := m.since() + d
	m.runUntil(func() bool { return m.since() >= end })
}

// finish runs until all sites list the snapshots, or else all that there are, and returns how long that took.
func (m *mesh) finish(snapshots ...*snapshot) time.Duration {
	m.t.Helper()
	began, next := m.since(), 0
	return m.runUntil(func() bool {
		all := snapshots
		if all == nil {
			all = m.snapshots
		}
		for next < len(all) && !slices.Contains(all[next].listed[:len(m.sites)], 0) {
			next++
		}
		return next == len(all)
	}) - began
}

// warm lets the links learn their rates, and then rests them.
func (m *mesh) warm() {
	for origin := range m.sites {
		m.backUp(origin, "warm"+strconv.Itoa(origin), m.data(int(m.mbit[0][1])*mib/4))
	}
	m.finish()
	m.runFor(time.Minute)
	m.snapshots, m.sent = nil, [4][4]int{}
}

// bound is the time that the links need for the snapshots, by the set of sites that is worst off.
func (m *mesh) bound(snapshots ...*snapshot) (bound time.Duration) {
	for set := 1; set < 1<<len(m.sites)-1; set++ {
		bytes, mbit := int64(0), 0.0
		for _, snap := range snapshots {
			if set>>snap.origin&1 == 0 {
				bytes += snap.Bytes
			}
		}
		for from := range m.sites {
			for to := range m.sites {
				if set>>from&1 == 0 && set>>to&1 == 1 {
					mbit += m.mbit[from][to]
				}
			}
		}
		bound = max(bound, TimeFor(bytes, mbit*1e6/8))
	}
	return bound
}

func (m *mesh) expectSentOnce() {
	m.t.Helper()
	var sent, needed int64
	for _, snap := range m.snapshots {
		needed += int64(len(m.sites)-1) * snap.Bytes
	}
	for from := range m.sent {
		for _, bytes := range m.sent[from] {
			sent += int64(bytes)
		}
	}
	if sent > needed*103/100 {
		m.t.Errorf("%d bytes were sent for %d", sent, needed)
	}
}

// within fails the test if a time is more than that many times its yardstick.
func within(t *testing.T, what string, took, yardstick time.Duration, most float64) {
	t.Helper()
	ratio := took.Seconds() / yardstick.Seconds()
	t.Logf("%s: %.2f s, %.3f times %.2f s", what, took.Seconds(), ratio, yardstick.Seconds())
	if ratio > most {
		t.Errorf("%s should take at most %.2f times that", what, most)
	}
}
