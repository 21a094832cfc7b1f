package consensus

import (
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// A node times two steps: a sync of its log, and how late it wakes from a sleep. It crawls at one if that has taken over
// slowStep each time, more than once and for crawlAfter in all, and crawlFactor times as long as the slowest at most voters.
const (
	slowStep    = 200 * time.Millisecond
	crawlAfter  = time.Second
	crawlFactor = 8
)

// gauge follows how long one kind of step takes. One goroutine at a time takes them.
type gauge struct {
	mu sync.Mutex
	// began is when the step under way did, or zero.
	began time.Time
	// streak is the time that the latest steps took, as far back as all were slow.
	// quickest is the least of them, and the first ended at streakFrom.
	streak, quickest time.Duration
	streakFrom       time.Time
	// slowest is the longest of the last seconds' steps, and ended at slowestAt.
	slowest   time.Duration
	slowestAt time.Time
	suspicion suspicion
}

// reading is what a node tells the others of a gauge.
type reading struct {
	// Slowest is the longest that a step has lately taken. It is zero only from a program that has no gauges.
	Slowest time.Duration
	Crawls  bool
}

// measure takes a step.
func (g *gauge) measure(step func()) {
	began := time.Now()
	g.mu.Lock()
	g.began = began
	g.mu.Unlock()
	step()
	g.note(time.Since(began))
}

// note takes the time of a step that has ended.
func (g *gauge) note(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.began = time.Time{}
	if took >= g.slowest || time.Since(g.slowestAt) > leastProbation {
		g.slowest, g.slowestAt = took, time.Now()
	}
	switch {
	case took < slowStep:
		g.streak = 0
	case g.streak == 0:
		g.streak, g.quickest, g.streakFrom = took, took, time.Now()
	default:
		g.streak, g.quickest = g.streak+took, min(g.quickest, took)
	}
	g.suspicion.pass()
}

// underWay returns for how long the present step has lasted.
func (g *gauge) underWay() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.began.IsZero() {
		return 0
	}
	return time.Since(g.began)
}

func (g *gauge) read() reading {
	present := g.underWay()
	g.mu.Lock()
	defer g.mu.Unlock()
	return reading{max(g.slowest, present, 1), g.suspicion.raised}
}

// compare raises suspicion if the gauge shows a crawl. theirs picks the same gauge from another node's word.
func (g *gauge) compare(p *peers, members membership, theirs func(*hello) reading) {
	present := g.underWay()
	if present < slowStep {
		present = 0
	}
	g.mu.Lock()
	streak, own, from := g.streak+present, g.quickest, g.streakFrom
	slow := g.streak > 0 && streak > max(own, crawlAfter)
	g.mu.Unlock()
	if !slow {
		return
	}
	quick, voters := 0, members.voters()
	p.each(voters, func(w *watch) {
		if other := theirs(&w.last).Slowest; w.answered.Before(from) { // It may have slowed down as well.
			wait.Wake(w.again)
		} else if other > 0 && other*crawlFactor < own {
			quick++
		}
	})
	if quick >= quorum(len(voters)) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.suspicion.raise()
	}
}
