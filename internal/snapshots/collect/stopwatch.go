package collect

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// stopwatch adds up how long a collection spends on each step, over all its attempts.
type stopwatch struct {
	current step
	since   time.Time
	spent   map[step]time.Duration
	// waited is how long the first of its operators had waited before it began, for another collection
	// or an earlier leader. lastWaited is the same for the last.
	waited, lastWaited time.Duration
	// reached is that of the Collector.
	reached func(context.Context, step)
	// ended, if set, is told of each step that has ended.
	ended func(s step, began time.Time)
}

func (c *Collector) newStopwatch(waiting []request) *stopwatch {
	w := &stopwatch{reached: c.reached, ended: func(s step, began time.Time) { c.finishes.report(c.Log, s, began) }}
	for i, r := range waiting {
		waited := time.Since(r.since)
		if w.waited = max(w.waited, waited); i == 0 || waited < w.lastWaited {
			w.lastWaited = waited
		}
	}
	return w
}

// isLate reports whether other sites and pins have had their time since the operators asked. A new leader does not give it again.
func (w *stopwatch) isLate() bool { return w.lastWaited >= fetchPatience }

// turnTo ends the current step, and returns it.
func (w *stopwatch) turnTo(next step) (ended step) {
	if w.spent == nil {
		w.spent = map[step]time.Duration{}
	} else {
		w.spent[w.current] += time.Since(w.since)
		if w.ended != nil {
			w.ended(w.current, w.since)
		}
	}
	ended, w.current, w.since = w.current, next, time.Now()
	return ended
}

// fetchPatience is how long a collection waits while no manifest comes, and how long an operator waits for those of a small store in all.
// What the operator has already waited comes off that, down to leastPatience. A large store has more on their way, and up to mostPatience.
const fetchPatience, leastPatience, mostPatience = 10 * time.Second, 3 * time.Second, time.Hour

// deadline returns when an operator has waited enough for manifests, at a store of that size.
func (w *stopwatch) deadline(stored uint64) time.Time {
	patience := min(fetchPatience*time.Duration(stored/largeStore+1), mostPatience)
	return time.Now().Add(max(patience-w.waited, leastPatience) - w.spent[stepFetch] - w.spent[stepCover])
}

// stop describes the steps for the log.
func (w *stopwatch) stop() string {
	w.turnTo("")
	var parts []string
	for _, s := range slices.Sorted(maps.Keys(w.spent)) {
		parts = append(parts, fmt.Sprintf("%s %.2fs", s, w.spent[s].Seconds()))
	}
	return strings.Join(parts, ", ")
}

// enter begins a step.
func (w *stopwatch) enter(ctx context.Context, s step) {
	w.turnTo(s)
	if w.reached != nil {
		w.reached(ctx, s)
	}
}
