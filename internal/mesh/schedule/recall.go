package schedule

import (
	"slices"
	"time"
)

// unsent is how far into a link's queue, beyond two round trips, a job must be
// for its sender not to have begun on it.
const unsent = 512 << 10

// Recall returns a started job that still waits at its sender, and that an idle
// link would deliver well before. The caller should cancel it and call Retry.
// So a link that stalls or was misjudged holds up no last segments.
func (s *Scheduler[K]) Recall(now time.Time) (key K, ok bool) {
	if s.recalled != nil {
		return key, false
	}
	for _, idle := range s.links {
		if idle.waiting > 0 || idle.owed == 0 || !idle.room(now) {
			continue
		}
		for _, l := range s.links {
			if j := l.overdue(now, idle); j != nil {
				s.recalled, j.moved = j, true
				return j.Key, true
			}
		}
	}
	return key, false
}

// overdue returns the last job in flight that would do better on the other link, or nil.
func (l *Link[K]) overdue(now time.Time, other *Link[K]) *Job[K] {
	rate, ahead := l.progress(now), l.load
	for _, j := range slices.Backward(l.flying) {
		size := j.flight.size
		if ahead -= size; l == other || timeFor(ahead-unsent, rate) < 2*l.roundTrip() {
			break
		}
		if !j.moved && slices.Contains(j.holders, other.Site) && other.arrival(now, size)+other.roundTrip() < timeFor(ahead+size, rate) {
			return j
		}
	}
	return nil
}
