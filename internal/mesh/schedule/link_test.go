package schedule

import (
	"testing"
	"time"
)

// drive keeps one link of 25 MB/s busy for that long. Each job moves what size says.
// It returns the most that was ever really in flight.
func drive(s *Scheduler[int], from time.Time, span time.Duration, size func(key int) int) (order []int, most int) {
	const trip = 200 * time.Millisecond
	s.Link("a").SetTrip(trip)
	return driveAt(s, from, span, 25e6, trip, size)
}

// driveAt is drive for a link of that rate, on which a job takes latency beyond its bytes' time.
func driveAt(s *Scheduler[int], from time.Time, span time.Duration, rate float64, latency time.Duration, size func(key int) int) (order []int, most int) {
	type landing struct {
		key  int
		at   time.Time
		idle bool
	}
	var flying []landing
	free, load := from, 0
	for now := from; now.Before(from.Add(span)); now = now.Add(5 * time.Millisecond) {
		for ; len(flying) > 0 && !flying[0].at.After(now); flying = flying[1:] {
			if flying[0].idle {
				s.Starved(flying[0].key)
			}
			s.Done(now, flying[0].key, size(flying[0].key))
			load -= size(flying[0].key)
		}
		for key, _, ok := s.Next(now); ok; key, _, ok = s.Next(now) {
			idle := free.Before(now)
			if idle {
				free = now
			}
			free = free.Add(TimeFor(size(key), rate))
			flying, order = append(flying, landing{key, free.Add(latency), idle}), append(order, key)
			load += size(key)
			most = max(most, load)
		}
	}
	return order, most
}

func add(s *Scheduler[int], now time.Time, first, n int, band Band, flow *Flow) {
	for key := first; key < first+n; key++ {
		s.Add(now, key, segment, band, flow)
		s.Held(key, "a")
	}
}

func TestNoiseAfterSmallDeltasDoesNotClogTheLink(t *testing.T) {
	const deltas = 8000
	size := func(key int) int {
		if key < deltas {
			return segment / 16
		}
		return worstYield * segment
	}
	s := New[int](1)
	add(s, epoch, 0, deltas, Fresh, &Flow{})
	if order, _ := drive(s, epoch, 25*time.Second, size); len(order) < deltas {
		t.Fatalf("only %d deltas went in 25 s, of %d that need 21 s", len(order), deltas)
	}
	later := epoch.Add(time.Minute)
	add(s, later, deltas, 200, Fresh, &Flow{})
	if _, most := drive(s, later, 10*time.Second, size); most > 45e6 {
		t.Errorf("%d bytes were in flight on a link that carries 25 million a second", most)
	}
}

func TestEachBandPassesTheNextButLeavesItATenth(t *testing.T) {
	for first := Fresh; first < Backlog; first++ {
		s := New[int](1)
		add(s, epoch, 0, 500, first+1, &Flow{Yield: Exact()})
		add(s, epoch, 500, 500, first, &Flow{Yield: Exact()})
		order, _ := drive(s, epoch, 20*time.Second, func(int) int { return segment })
		lower := 0
		for _, key := range order[:300] {
			if key < 500 {
				lower++
			}
		}
		if lower < 28 || lower > 32 {
			t.Errorf("the band after %d had %d of the first 300 segments", first, lower)
		}
	}
}

func TestTheBacklogMovesBehindTwoBusyBands(t *testing.T) {
	const each = 2000
	s := New[int](1)
	for band := Fresh; band < bands; band++ {
		add(s, epoch, int(band)*each, each, band, &Flow{Yield: Exact()})
	}
	order, _ := drive(s, epoch, time.Minute, func(int) int { return segment })
	var got [bands]int
	for _, key := range order[:1000] {
		got[key/each]++
	}
	if got[Fresh] < 890 || got[Newest] < 85 || got[Backlog] < 8 {
		t.Errorf("of 1,000 segments the bands had %v", got)
	}
}

func TestATinyFirstDeliveryDoesNotMakeALinkWaitForHours(t *testing.T) {
	s := New[int](1)
	add(s, epoch, 0, 1, Fresh, &Flow{})
	drive(s, epoch, time.Second, func(int) int { return 200 })
	later := epoch.Add(time.Minute)
	add(s, later, 1, 2, Fresh, &Flow{Yield: Exact()})
	s.Next(later)
	s.Next(later)
	if p := s.Link("a").Patience(); p > 5*time.Minute {
		t.Errorf("a sender that hangs would be given %v", p)
	}
}

func TestACapHoldsOnAverageWhenSizesAreGuessedWrong(t *testing.T) {
	const limit, span = 5e6, 200 * time.Second
	for name, size := range map[string]func(key int) int{
		"small":       func(int) int { return segment / 16 },
		"large":       func(int) int { return worstYield * segment },
		"alternating": func(key int) int { return []int{segment / 32, worstYield * segment}[key/10%2] },
	} {
		s, moved := New[int](1), 0
		s.Link("a").Cap(limit)
		for first := 0; first < 20000; first += 10 {
			add(s, epoch.Add(time.Duration(first)*time.Second), first, 10, Backlog, &Flow{})
		}
		order, most := drive(s, epoch, span, size)
		for _, key := range order {
			moved += size(key)
		}
		used := float64(moved) / (limit * span.Seconds())
		if t.Logf("%s: %.2f of the cap, and at most %d in flight", name, used, most); used > 1.03 || used < 0.9 {
			t.Errorf("%s segments used %.2f of the cap", name, used)
		}
	}
}

// As after a cut, when each dataset's newest snapshot is planned once another has arrived.
func TestALineOfSmallDeltasFillsTheLink(t *testing.T) {
	const flows, each, span = 6000, 10, 2 * time.Minute
	s := New[int](1)
	for i := range flows {
		add(s, epoch.Add(time.Duration(i)*time.Second), i*each, each, Newest, &Flow{})
	}
	order, _ := drive(s, epoch, span, func(int) int { return segment / 16 })
	if used := float64(len(order)) * segment / 16 / (25e6 * span.Seconds()); used < 0.75 {
		t.Errorf("%.2f of the link was used", used)
	} else {
		t.Logf("%.2f of the link was used", used)
	}

	later := epoch.Add(time.Hour)
	for key := range flows * each {
		s.Remove(key)
	}
	add(s, later, 0, 200, Newest, &Flow{})
	if _, most := drive(s, later, 10*time.Second, func(int) int { return worstYield * segment }); most > 100e6 {
		t.Errorf("then noise put %d bytes in flight, which is over four seconds' worth", most)
	} else {
		t.Logf("then noise put %d bytes in flight", most)
	}
}

func TestALinkBetweenBusyNodesIsFilled(t *testing.T) {
	for _, c := range []struct {
		rate                float64
		trip, latency, span time.Duration
	}{
		{100e6, 2 * time.Millisecond, 300 * time.Millisecond, 30 * time.Second},
		{50e6, 160 * time.Millisecond, 1100 * time.Millisecond, 2 * time.Minute},
	} {
		s := New[int](1)
		add(s, epoch, 0, 6000, Fresh, &Flow{Yield: Exact()})
		s.Link("a").SetTrip(c.trip)
		order, _ := driveAt(s, epoch, c.span, c.rate, c.latency, func(int) int { return segment })
		if used := float64(len(order)) * segment / (c.rate * c.span.Seconds()); used < 0.85 {
			t.Errorf("with a round trip of %v and fetches of %v, %.2f of the link was used", c.trip, c.latency, used)
		} else {
			t.Logf("%.2f of the link was used", used)
		}
	}
}

func TestASmallSnapshotPassesLargeOnesThatAreOverdue(t *testing.T) {
	const large, each = 4, 100
	s := New[int](1)
	for i := range large {
		add(s, epoch, i*each, each, Fresh, &Flow{Yield: Exact(), Size: each * segment})
	}
	whole, later := func(int) int { return segment }, epoch.Add(5*time.Second)
	add(s, later, large*each, 2, Fresh, &Flow{Size: 2 * segment})
	if order, _ := drive(s, later, time.Second, whole); order[0] < large*each || order[1] < large*each {
		t.Errorf("segments went in the order %v", order)
	}
}
