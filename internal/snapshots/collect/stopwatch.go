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
	// waited is how long an operator had waited before it began, for another collection or an earlier leader.
	waited time.Duration
	// reached is that of the Collector.
	reached func(context.Context, step)
}

// turnTo ends the current step, and returns it.
func (w *stopwatch) turnTo(next step) (ended step) {
	if w.spent == nil {
		w.spent = map[step]time.Duration{}
	} else {
		w.spent[w.current] += time.Since(w.since)
	}
	ended, w.current, w.since = w.current, next, time.Now()
	return ended
}

// fetchPatience is how long a collection has for the snapshots that other sites have yet to send.
// What its operator has already waited comes off that, down to leastPatience.
const fetchPatience, leastPatience = 10 * time.Second, 3 * time.Second

// longWork is how much marking and copying earn a collection no more patience. A small site's can take that long when it is busy.
const longWork = time.Minute

// patienceLeft returns what is left of that time, or of as long as the collection's own work took beyond longWork. Replication goes on to fetch the manifests.
func (w *stopwatch) patienceLeft() time.Duration {
	return max(fetchPatience-w.waited, leastPatience, w.spent[stepMark]+w.spent[stepCopy]-longWork) - w.spent[stepFetch] - w.spent[stepCover]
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
