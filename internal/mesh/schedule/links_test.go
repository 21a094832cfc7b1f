package schedule

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// originOf spreads hosts over sites as 10:5:3:2.
func originOf(host int) int {
	return []int{0, 1, 0, 2, 0, 3, 1, 0, 0, 1, 2, 0, 0, 1, 3, 0, 2, 0, 1, 0}[host%20]
}

// night starts backups of about that many bytes in all over a span of time. They are spread over hosts by Zipf's law.
func (m *mesh) night(seed uint64, hosts, bytes int, span time.Duration) {
	luck, harmonic := rand.New(rand.NewPCG(seed, 0)), 0.0
	for i := range hosts {
		harmonic += 1 / float64(i+1)
	}
	for i := range hosts {
		size := int(float64(bytes) / harmonic / float64(i+1))
		m.after(time.Duration(luck.Float64()*float64(span)), func() { m.backUp(originOf(i), fmt.Sprint("host", i), m.data(size)) })
	}
	m.runFor(span)
}

func TestOneSnapshotFillsEveryPath(t *testing.T) {
	t.Parallel()
	for origin := range 4 {
		m := newMesh(t, 4)
		m.warm()
		snap := m.backUp(origin, "h", m.data(2000*mib))
		within(t, fmt.Sprint("from site ", origin), m.finish(), m.bound(snap), 1.12)
	}
}

func TestManySmallSnapshotsOfTheFarthestSiteAreTraded(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 4)
	m.warm()
	for i := range 400 {
		m.backUp(3, fmt.Sprint("host", i), m.data(5*mib))
	}
	within(t, "all", m.finish(), m.bound(m.snapshots...), 1.25)
}

func TestAShortNightEndsSoonAfterItsBound(t *testing.T) {
	t.Parallel()
	var took, bound time.Duration
	for seed := range uint64(8) {
		m := newMesh(t, 4)
		m.warm()
		m.night(seed, 48, 400*mib, time.Second/2)
		took, bound = took+time.Second/2+m.finish(), bound+m.bound(m.snapshots...)
	}
	within(t, "a night", took/8, bound/8, 1.25)
}

// The direct link must not be full of what others could relay when the last segments come.
func TestANightEndsSoonAfterHostsThatAreAboutAsFastAsTheLinks(t *testing.T) {
	t.Parallel()
	const nights = 16
	for _, span := range []time.Duration{2 * time.Second, 3500 * time.Millisecond} {
		var took, bound time.Duration
		m := newMesh(t, 4)
		m.warm()
		for range nights {
			m.snapshots = nil
			for i := range 24 {
				m.backUpOver(originOf(i), fmt.Sprint("host", i), m.data(105*mib/(i+1)), time.Duration(float64(span)*max(m.luck.Float64(), 1/float64(i+1))))
			}
			took, bound = took+m.finish(), bound+m.bound(m.snapshots...)
			m.runFor(time.Minute)
		}
		within(t, fmt.Sprint("hosts of ", span), took/nights, bound/nights, 1.3)
	}
}

func TestALongNightEndsAtItsBound(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 4)
	m.scaleRates(0.1)
	m.night(1, 600, 7000*mib, 30*time.Second)
	within(t, "the night", 30*time.Second+m.finish(), m.bound(m.snapshots...), 1.02)
}

func TestLinksOnWhichASegmentTakesAMinuteCarryNothingTwice(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 4)
	m.scaleRates(0.001)
	m.night(1, 125, 100*mib, 15*time.Minute)
	within(t, "the night", 15*time.Minute+m.finish(), max(15*time.Minute, m.bound(m.snapshots...)), 1.2)
	m.expectSentOnce()
}

func TestAVerySlowLinkIsNoWorseThanADeadOne(t *testing.T) {
	t.Parallel()
	night := func(mbit float64, known bool) (took time.Duration) {
		for seed := range uint64(4) {
			m := newMesh(t, 4)
			if known {
				m.setRate(0, 3, mbit)
			}
			m.warm()
			m.setRate(0, 3, mbit)
			m.night(seed, 48, 400*mib, time.Second/2)
			took += time.Second/2 + m.finish()
		}
		return took / 4
	}
	dead := night(0, false)
	for _, mbit := range []float64{20, 5, 1} {
		within(t, fmt.Sprint("just fallen to ", mbit, " Mbit/s"), night(mbit, false), dead, 1.1)
		within(t, fmt.Sprint("always at ", mbit, " Mbit/s"), night(mbit, true), dead, 1.1)
	}
}

func TestLinksThatChangeTenfoldAreFollowed(t *testing.T) {
	t.Parallel()
	for _, factor := range []float64{0.1, 10} {
		night := func(always bool) (time.Duration, *mesh) {
			m := newMesh(t, 4)
			m.scaleRates(min(1, 1/factor))
			if always {
				m.scaleRates(factor)
			}
			m.warm()
			if !always {
				m.scaleRates(factor)
			}
			m.night(1, 48, int(400*mib*min(1, 2*factor)), time.Second/2)
			return time.Second/2 + m.finish(), m
		}
		usual, _ := night(true)
		took, m := night(false)
		within(t, fmt.Sprint("with rates times ", factor), took, usual, 1.3)
		m.expectSentOnce()
	}
}

func TestALinkThatWasVerySlowIsUsedAgainOnceItIsNot(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 4)
	m.setRate(2, 3, 1)
	m.warm()
	m.setRate(2, 3, 400)
	snap := m.save(0, "h", m.data(6000*mib))
	snap.listed[1], snap.listed[2] = 1, 1
	m.publish(snap)
	within(t, "a backlog", m.finish(), TimeFor(snap.Bytes, 100e6), 1.15)
}

func TestALinkIsFilledWhateverTheGuessesAndHoweverBusyItsNodes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		share   float64
		service time.Duration
	}{{"small deltas", 1.0 / 16, 0}, {"noise", 4, 0}, {"busy nodes", 1, 1100 * time.Millisecond}} {
		m := newMesh(t, 2)
		m.setRate(0, 1, 200)
		m.service = c.service
		m.warm()
		for i := range int(100 / c.share) {
			m.publish(m.save(0, fmt.Sprint("host", i), guessed(m.data(10*mib), c.share)))
		}
		within(t, c.name, m.finish(), m.bound(m.snapshots...), 1.1)
	}
}

func TestCapsHoldOnAverage(t *testing.T) {
	t.Parallel()
	const limit = 5e6
	for name, set := range map[string]func(*site){"a link's": func(s *site) { s.cap = limit }, "a site's": func(s *site) { s.Cap(limit) }} {
		m := newMesh(t, 2)
		set(m.sites[1])
		var bytes int64
		for i := range 100 {
			snap := m.save(0, fmt.Sprint("host", i), guessed(m.data(10*mib), []float64{0.1, 4}[i%2]))
			m.publish(snap)
			bytes += snap.Bytes
		}
		if ratio := m.finish().Seconds() * limit / float64(bytes); ratio < 0.97 || ratio > 1.05 {
			t.Errorf("under %s cap it took %.2f times as long as it should", name, ratio)
		}
	}
}

func TestASlowLinkThatOnceStalledGetsTimeToShowItsRate(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 4)
	m.scaleRates(0.006)
	m.warm()
	m.sites[3].Link("0").rate = 5000
	snap := m.save(0, "h", m.data(300*mib))
	snap.listed[1], snap.listed[2] = 1, 1
	m.publish(snap)
	within(t, "a backlog", m.finish(), TimeFor(snap.Bytes, 600e3), 1.05)
}

func TestAfterALANTheLinksOfAMeshAreNotGivenTheWholeNightAtOnce(t *testing.T) {
	t.Parallel()
	night := func(earlier float64) (took time.Duration) {
		for seed := range uint64(4) {
			m := newMesh(t, 4)
			m.scaleRates(earlier)
			m.warm()
			m.scaleRates(0.15 / earlier)
			m.night(seed, 16, 120*mib, time.Second/2)
			took += time.Second/2 + m.finish()
		}
		return took / 4
	}
	within(t, "the first slow night", night(1.5), night(0.15), 1.15)
}

func TestALinkThatIsNeverFullShowsMostOfItsRate(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2)
	m.setRate(0, 1, 400)
	m.backUp(0, "h", m.data(mib))
	m.finish()
	if rate := m.sites[1].Link("0").Stats().Rate; rate < 30e6 || rate > 50e6 {
		t.Errorf("a link of 50 MB/s has shown %.0f", rate)
	}
}
