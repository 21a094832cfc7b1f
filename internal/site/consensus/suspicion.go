package consensus

import "time"

const (
	// A link or a disk must behave for leastProbation before it is trusted again. That time
	// grows fourfold, up to mostProbation, if it fails within mostProbation of being trusted.
	leastProbation, mostProbation = 4 * time.Second, 32 * time.Second
)

// suspicion is raised at once and ends slowly, so that a fault which comes and goes counts as one.
type suspicion struct {
	raised bool
	since  time.Time // when it was raised
	// changed is the time of the last fault, or else that at which the suspicion ended.
	changed   time.Time
	probation time.Duration
}

// raise notes a fault.
func (s *suspicion) raise() {
	switch {
	case s.raised:
	case time.Since(s.changed) < mostProbation:
		s.probation = min(4*s.probation, mostProbation)
	default:
		s.probation = leastProbation
	}
	if !s.raised {
		s.since = time.Now()
	}
	s.raised, s.changed = true, time.Now()
}

// pass notes a test that found no fault.
func (s *suspicion) pass() {
	if s.raised && time.Since(s.changed) > s.probation {
		s.raised, s.changed = false, time.Now()
	}
}

// persists reports whether there was more than one burst of faults.
func (s *suspicion) persists() bool { return s.raised && s.changed.Sub(s.since) > leastProbation }
