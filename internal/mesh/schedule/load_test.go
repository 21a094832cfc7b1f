package schedule

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
)

func TestLinksThatHaveSlowedKeepTheirProportions(t *testing.T) {
	s := New(1)
	near, far := s.Link("near"), s.Link("far")
	for l, rate := range map[*Link]float64{near: 75e6, far: 25e6} {
		l.Tune(true, 100*time.Millisecond, 0)
		l.rate = rate
	}
	if s.Slowed(60e6); s.Capacity() != 100e6 {
		t.Errorf("a short stall left %g", s.Capacity())
	}
	if s.Slowed(12.5e6); s.Capacity() != 12.5e6 || near.rate != 3*far.rate {
		t.Errorf("the links have %g and %g", near.rate, far.rate)
	}
}

func TestALinkThatIsSlowWhileBusyLosesItsOldRate(t *testing.T) {
	l := New(1).Link("far")
	l.Tune(true, 250*time.Millisecond, 0)
	l.rate = 25e6
	l.Carried(2e6, lossTrips*l.trip)
	l.Carried(20e6, time.Minute)
	if l.rate != 25e6 {
		t.Errorf("a lost packet and a small fall left %g", l.rate)
	}
	if l.Carried(2e6, time.Second); l.rate != 2e6 {
		t.Errorf("a tenfold fall left %g", l.rate)
	}
}

func TestALinkThatHasSlowedGivesBackWhatCanNotHaveLeft(t *testing.T) {
	const size, trip, fast = 1 << 20, 250 * time.Millisecond, 24 << 20
	now, s := time.Now(), New(1)
	l := s.Link("far")
	l.Tune(true, trip, 0)
	l.rate, l.best = fast, fast
	for i := range 16 {
		s.Offer(now, record.Key{1}, 0, Want{ID: segment.ID{byte(i)}, Size: size, Exact: true, Part: i}, Source{Site: "far"})
	}
	for _, ok := s.NextFetch(now); ok; _, ok = s.NextFetch(now) {
	}
	asked := len(l.flying)
	if late := s.Recall(now); asked < 10 || len(late) > 0 {
		t.Fatalf("at its old rate the link took %d segments, and gave back %d", asked, len(late))
	}
	s.Slowed(fast / 20)
	late := s.Recall(now)
	for _, seg := range late {
		if s.Retry(now, seg); seg.Failures > 0 || seg.state != waiting {
			t.Errorf("segment %d did not simply return to the queue", seg.Part)
		}
	}
	// A round trip at the old rate is six segments, and the seventh may have begun.
	if len(l.flying) != 7 || len(s.Recall(now)) > 0 {
		t.Errorf("of %d segments %d stay on the link, want 7", asked, len(l.flying))
	}
}
