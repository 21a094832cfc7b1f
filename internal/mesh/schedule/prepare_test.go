package schedule

import (
	"slices"
	"strconv"
	"testing"
	"time"

	files "github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
)

// opener is a sender that opens one segment at a time.
type opener struct {
	each time.Duration
	// mute loses its announcements.
	mute bool
	// sendsWhole makes a segment that is asked for unopened take its full Size.
	sendsWhole bool
	ready      map[segment.ID]time.Time
	free       time.Time
	// longest is the most work that it has had before it.
	longest time.Duration
}

func (o *opener) postpones(m *mesh, s *site, f Fetch) bool {
	const wait = 500 * time.Millisecond
	id, from := f.ID, f.From.Site
	if !f.Segment.Segment.MayOpen() || f.Unopened {
		return false
	}
	if _, asked := o.ready[id]; !asked {
		queue := max(o.free.Sub(m.now), 0) + o.each
		o.free, o.longest = m.now.Add(queue), max(o.longest, queue)
		if o.ready[id] = o.free; !o.mute {
			m.after(queue, func() { s.Announced(id, Source{Site: from, Node: from, Ready: true}) })
		}
	}
	if !m.now.Before(o.ready[id]) {
		return false
	}
	m.after(wait, func() { s.Postpone(m.now, f.Segment) })
	return true
}

func TestALinkCarriesOtherWorkWhileALongFileIsOpened(t *testing.T) {
	t.Parallel()
	const size, each = 1000 * mib, 250 * time.Millisecond
	for name, c := range map[string]struct {
		mute bool
		late float64
	}{"announced": {false, 1.05}, "the announcements are lost": {true, 1.5}} {
		m := pair(t)
		m.opener = &opener{each: each, mute: c.mute, ready: map[segment.ID]time.Time{}}
		parts := m.data(size)
		for i := range parts {
			parts[i].Exact, parts[i].moved = false, parts[i].Size/25
			parts[i].Segment.Spans = []files.Span{{File: files.File{Size: size}, Old: make([]files.File, 1)}}
		}
		// The dump is the smaller, and so goes first.
		dump, other := m.save(0, "db", parts), m.save(0, "files", m.data(size*3/2))
		m.publish(dump, other)
		took := m.finish(other)
		within(t, name+": the other snapshot", took, m.bound(other), 1.15)
		within(t, name+": the dump", took+m.finish(dump), time.Duration(len(parts))*each, c.late)
		if most := 3 * maxPreparing / mib * each; m.opener.longest > most {
			t.Errorf("%s: the sender had %v of work before it", name, m.opener.longest)
		}
	}
}

func TestASegmentIsAskedForUnopenedOnceSendingWouldHaveBeenQuicker(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		mbit    float64
		opening time.Duration
		opened  bool
	}{
		"a quick link, and an opener that hangs": {80, time.Hour, false},
		"a quick link, and a busy opener":        {80, 25 * time.Second, true},
		"a slow link, and a very busy opener":    {0.5, 3 * time.Minute, true},
		"a slow link, and an opener that hangs":  {0.5, time.Hour, false},
	} {
		m := newMesh(t, 2)
		m.setRate(0, 1, c.mbit)
		m.finish(m.saveAndPublish(0, "first", m.data(4*mib)))
		m.opener = &opener{each: c.opening, ready: map[segment.ID]time.Time{}}
		parts := m.data(mib)
		parts[0].Size, parts[0].Exact = 16*mib, false
		parts[0].Segment.Spans = []files.Span{{File: files.File{Size: 16 * mib}, Old: make([]files.File, 1)}}
		took := m.finish(m.saveAndPublish(0, "db", parts))
		if opened := took >= c.opening; opened != c.opened || took > mostAwaited {
			t.Errorf("%s: it took %v", name, took)
		}
	}
}

// dumps publishes that many snapshots at site 0. Each is one segment of that size, of which opening leaves a hundredth.
func (m *mesh) dumps(count, size int) (all []*snapshot) {
	for i := range count {
		parts := m.data(size / 100)
		parts[0].Size, parts[0].Exact = size, false
		parts[0].Segment.Spans = []files.Span{{File: files.File{Size: uint64(size)}, Old: make([]files.File, 1)}}
		all = append(all, m.saveAndPublish(0, "db"+strconv.Itoa(i), parts))
	}
	return all
}

func TestOpeningIsAwaitedWhileItIsQuickerThanSending(t *testing.T) {
	t.Parallel()
	const size = 4 * mib
	for name, c := range map[string]struct {
		count int
		each  time.Duration
		// Sending a dump takes 8 s. beside is the rate from a site that has nothing to send.
		beside float64
		// unmeasured leaves the link's rate to be guessed, and so many dumps may cross whole until it is known.
		unmeasured int
	}{
		"many hosts":                           {count: 40, each: 3 * time.Second},
		"an opener that is only a bit quicker": {count: 20, each: 6 * time.Second},
		"a quick link from another site":       {count: 20, each: 3 * time.Second, beside: 400},
		"a link whose rate is not yet known":   {count: 40, each: 3 * time.Second, unmeasured: 8},
	} {
		m := newMesh(t, 3)
		m.setRate(0, 1, 4)
		m.setRate(0, 2, 0)
		m.setRate(1, 2, c.beside)
		if c.unmeasured == 0 {
			m.awaitAt(1, m.saveAndPublish(0, "first", m.data(16*mib)))
		}
		m.opener = &opener{each: c.each, sendsWhole: true, ready: map[segment.ID]time.Time{}}
		before := m.sent[0][1]
		took := m.awaitAt(1, m.dumps(c.count, size)...)
		whole := (m.sent[0][1] - before - c.count*size/100 + size/2) / size
		t.Logf("%s: %v, %d whole", name, took, whole)
		if opening := time.Duration(c.count) * c.each; whole > c.unmeasured || took > opening+5*time.Second {
			t.Errorf("%s: %d of %d dumps crossed whole. That took %v, and opening all takes %v", name, whole, c.count, took, opening)
		}
	}
}

func TestAnOpenerThatHangsCostsManyDumpsAboutWhatSendingThemTakes(t *testing.T) {
	t.Parallel()
	const count, size, sending = 20, 4 * mib, 168 * time.Second
	m := newMesh(t, 2)
	m.setRate(0, 1, 4)
	m.finish(m.saveAndPublish(0, "first", m.data(16*mib)))
	m.opener = &opener{each: time.Hour, sendsWhole: true, ready: map[segment.ID]time.Time{}}
	within(t, "the dumps", m.awaitAt(1, m.dumps(count, size)...), 2*sending, 1.05)
}

func TestASegmentThatWaitsForItsTurnMayYetCrossOpened(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// The sender is awaited for those times in vain, and then the segment waits for the link.
		awaited             []time.Duration
		announced, unopened bool
	}{
		"overdue":                      {[]time.Duration{10 * time.Second, 20 * time.Second}, false, true},
		"overdue, and then announced":  {[]time.Duration{10 * time.Second, 20 * time.Second}, true, false},
		"it has waited for other work": {[]time.Duration{10 * time.Second}, false, false},
	} {
		m := pair(t)
		s, now, w := m.sites[1], m.now, m.data(mib)[0].Want
		s.Offer(now, record.Key{1}, 0, w, Source{Site: "0"})
		for _, wait := range c.awaited {
			f, _ := s.NextFetch(now)
			s.Postpone(now, f.Segment)
			now = now.Add(wait)
			s.Tick(now)
		}
		if c.announced {
			s.Announced(w.ID, Source{Site: "0", Node: "0", Ready: true})
		}
		if f, ok := s.NextFetch(now.Add(time.Minute)); !ok || f.Unopened != c.unopened {
			t.Errorf("%s: started %v, unopened %v", name, ok, f.Unopened)
		}
	}
}

func TestASegmentWhoseBodyCameWithItsOfferMayBePostponed(t *testing.T) {
	t.Parallel()
	m := pair(t)
	s, w := m.sites[1], m.data(100)[0].Want
	w.Body = make([]byte, w.Size)
	s.Offer(m.now, record.Key{1}, 0, w, Source{Site: "0"})
	f, _ := s.NextFetch(m.now)
	if !f.Inline {
		t.Fatal("the body is not used")
	}
	s.Postpone(m.now, f.Segment)
	s.Announced(w.ID, Source{Site: "0", Node: "0", Ready: true})
	if f, ok := s.NextFetch(m.now); !ok || f.Unopened || s.Link("0").preparing != 0 {
		t.Errorf("after its announcement: started %v, unopened %v, and %d bytes being prepared", ok, f.Unopened, s.Link("0").preparing)
	}
}

// awaitAt runs the mesh until a site lists the snapshots, and returns how long that took.
func (m *mesh) awaitAt(site int, snapshots ...*snapshot) time.Duration {
	began := m.since()
	return m.runUntil(func() bool {
		return !slices.ContainsFunc(snapshots, func(s *snapshot) bool { return s.listed[site] == 0 })
	}) - began
}

func (m *mesh) saveAndPublish(site int, host string, parts []part) *snapshot {
	s := m.save(site, host, parts)
	m.publish(s)
	return s
}
