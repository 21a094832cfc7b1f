package schedule

import (
	"testing"
	"time"

	files "github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/segment"
)

// opener is a sender that opens one segment at a time.
type opener struct {
	each time.Duration
	// mute loses its announcements.
	mute  bool
	ready map[segment.ID]time.Time
	free  time.Time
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

func (m *mesh) saveAndPublish(site int, host string, parts []part) *snapshot {
	s := m.save(site, host, parts)
	m.publish(s)
	return s
}
