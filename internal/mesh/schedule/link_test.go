package schedule

import (
	"testing"
	"time"
)

// drive keeps one link of 25 MB/s busy for that long. Each job moves what size says.
// It returns the most that was ever really in flight.
func drive(s *Scheduler[int], from time.Time, span time.Duration, size func(key int) int) (order []int, most int) {
	type landing struct {
		key int
		at  time.Time
	}
	const trip = 200 * time.Millisecond
	s.Link("a").SetTrip(trip)
	var flying []landing
	free, load := from, 0
	for now := from; now.Before(from.Add(span)); now = now.Add(5 * time.Millisecond) {
		for ; len(flying) > 0 && !flying[0].at.After(now); flying = flying[1:] {
			s.Done(now, flying[0].key, size(flying[0].key))
			load -= size(flying[0].key)
		}
		for key, _, ok := s.Next(now); ok; key, _, ok = s.Next(now) {
			if free.Before(now) {
				free = now
			}
			free = free.Add(timeFor(size(key), 25e6))
			flying, order = append(flying, landing{key, free.Add(trip)}), append(order, key)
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
