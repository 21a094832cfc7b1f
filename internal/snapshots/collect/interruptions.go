package collect

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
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

// protected is what an automatic collection must leave alone, besides the work of open pins. It is all in
// the site's state. A wrong clock, or a change of leader, can only make space wait or data be sent again.
type protected struct {
	interruptions []interruption
	// traces are interruptions to which the leader has yet to give a time.
	traces []pin.Trace
}

func (c *Collector) protectedIn(r kv.Reader) protected {
	return protected{recordedInterruptions(r), slices.DeleteFunc(pin.Traces(r), func(t pin.Trace) bool { return c.committed(r, t.Key) })}
}

// horizon returns the position after which packs are to be protected.
func (s protected) horizon() consensus.Position {
	horizon := consensus.Position(math.MaxUint64)
	for _, i := range s.interruptions {
		horizon = min(horizon, i.Since)
	}
	for _, t := range s.traces {
		horizon = min(horizon, t.Since)
	}
	return horizon
}

// dated returns the interruptions, with the traces among them. It leaves out those that are over
// period old, and work from before waived, which is where an operator last collected.
func (s protected) dated(now time.Time, period time.Duration, waived consensus.Position) []interruption {
	all := slices.DeleteFunc(slices.Clone(s.interruptions), func(i interruption) bool { return i.Since <= waived || now.Sub(i.Ended) > period })
	for _, t := range s.traces {
		switch n := len(all); {
		case t.Since <= waived:
		case n > 0 && all[n-1].Ended.After(now):
			all[n-1].Since = min(all[n-1].Since, t.Since)
		default:
			all = append(all, interruption{t.Since, now.Add(period / interruptionSteps)})
		}
	}
	return all
}

// dateInterruptions turns the traces of pins into interruptions, and ends those that no longer count.
func (c *Collector) dateInterruptions(ctx context.Context, waived consensus.Position) {
	var d dating
	var due bool
	c.Group.View(func(r kv.Reader, at consensus.Position) {
		s := c.protectedIn(r)
		d = dating{Interruptions: s.dated(time.Now(), c.Timing.Resume, waived), UpTo: at}
		due = len(pin.Traces(r)) > 0 || !sameInterruptions(d.Interruptions, s.interruptions)
	})
	if due {
		_, _ = recordDating.Propose(ctx, c.Group, &d) // The next look tries again.
	}
}

func sameInterruptions(a, b []interruption) bool {
	return slices.EqualFunc(a, b, func(a, b interruption) bool { return a.Since == b.Since && a.Ended.Equal(b.Ended) })
}
