package schedule

import (
	"testing"
	"time"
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
