package collect

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"
)

// longStep is the time from which a step gets a line in the log. At a large site that shows where a collection is, and which node holds it up.
const longStep = 10 * time.Second

// finishes has, at the leader, when each node last ended an order.
type finishes struct {
	mu     sync.Mutex
	byName map[string]time.Time
}

func (f *finishes) note(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byName == nil {
		f.byName = map[string]time.Time{}
	}
	f.byName[name] = time.Now()
}

// report logs a step that has just ended, if it was long.
func (f *finishes) report(log *slog.Logger, s step, began time.Time) {
	f.mu.Lock()
	ends := f.byName
	f.byName = nil
	f.mu.Unlock()
	if time.Since(began) < longStep {
		return
	}
	since := func(t time.Time) time.Duration { return t.Sub(began).Round(time.Second / 10) }
	details := []any{"step", s, "took", since(time.Now())}
	if names := slices.SortedFunc(maps.Keys(ends), func(a, b string) int { return cmp.Or(ends[a].Compare(ends[b]), cmp.Compare(a, b)) }); len(names) > 0 {
		last := len(names) - 1
		details = append(details, "nodes", len(names), "half_done", since(ends[names[last/2]]), "most_done", since(ends[names[last*9/10]]), "all_done", since(ends[names[last]]), "last", names[last])
	}
	log.Info("collection has ended a step", details...)
}
