package collect

import (
	"math"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/pin"
)

// interruptionSteps is about how many interruptions are kept apart. Those that are closer in time count as one.
const interruptionSteps = 24

// interruption says that work which began at Since ended without a snapshot, at about Ended.
// What was stored since may be part of a backup that goes on later, here or at another site.
type interruption struct {
	Since consensus.Position
	Ended time.Time
}

// spared finds from the pins what an automatic collection must leave alone. A wrong
// clock, or a change of leader, can only make space wait or data be sent again.
type spared struct {
	// period is how long an interruption counts.
	period        time.Duration
	open          map[record.Key]consensus.Position
	interruptions []interruption
	// waived is where an operator last collected. Work from before spares nothing once it ends.
	waived consensus.Position
}

// observe is given the open pins, and a test for whether a pin's backup has made a snapshot.
func (s *spared) observe(now time.Time, pins []pin.Pin, committed func(record.Key) bool) {
	open := make(map[record.Key]consensus.Position, len(pins))
	for _, p := range pins {
		open[p.Key] = p.Since
	}
	for key, since := range s.open {
		if open[key] != since && since > s.waived && !committed(key) {
			s.interrupt(now, since)
		}
	}
	s.open = open
	s.interruptions = slices.DeleteFunc(s.interruptions, func(i interruption) bool { return now.Sub(i.Ended) > s.period })
}

func (s *spared) interrupt(now time.Time, since consensus.Position) {
	if n := len(s.interruptions); n > 0 && s.interruptions[n-1].Ended.After(now) {
		s.interruptions[n-1].Since = min(s.interruptions[n-1].Since, since)
		return
	}
	s.interruptions = append(s.interruptions, interruption{since, now.Add(s.period / interruptionSteps)})
}

func (s *spared) waive(at consensus.Position) { s.waived, s.interruptions = at, nil }

// horizon returns the position after which packs are to be spared.
func (s *spared) horizon() consensus.Position {
	horizon := consensus.Position(math.MaxUint64)
	for _, i := range s.interruptions {
		horizon = min(horizon, i.Since)
	}
	for _, since := range s.open { // It may be interrupted before the collection looks at the pins.
		if since > s.waived {
			horizon = min(horizon, since)
		}
	}
	return horizon
}

func sameInterruptions(a, b []interruption) bool {
	return slices.EqualFunc(a, b, func(a, b interruption) bool { return a.Since == b.Since && a.Ended.Equal(b.Ended) })
}
