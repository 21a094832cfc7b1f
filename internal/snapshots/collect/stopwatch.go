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

// fetchPatience is the least time that a collection has for the snapshots which other sites have yet to send.
const fetchPatience = 10 * time.Second

// patienceLeft returns what is left of that time, which is otherwise as long as the collection's own work. Replication goes on to fetch the manifests.
func (w *stopwatch) patienceLeft() time.Duration {
	return max(fetchPatience, w.spent[stepMark]+w.spent[stepCopy]) - w.spent[stepFetch] - w.spent[stepCover]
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
