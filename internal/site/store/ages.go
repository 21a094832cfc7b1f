package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/wait"
)

// freshFor is how long a pack counts as only just written.
const freshFor = time.Hour

// ages tells the fresh packs from the others. The table has no dates, so a node notes each minute which pack is the last.
type ages struct {
	mu    sync.Mutex
	notes []ageNote
}

type ageNote struct {
	at   time.Time
	last packtable.Number
}

func (n ageNote) stale() bool { return time.Since(n.at) > freshFor }

// noteAges runs until ctx ends.
func (tb *Table) noteAges(ctx context.Context) {
	for tb.group.WaitReady(ctx) == nil {
		if _, led := tb.group.Leader(); led { // A node that is cut off knows nothing of the latest packs.
			note := ageNote{time.Now(), tb.Summary().Last}
			tb.ages.mu.Lock()
			tb.ages.notes = append(slices.DeleteFunc(tb.ages.notes, ageNote.stale), note)
			tb.ages.mu.Unlock()
		}
		wait.Sleep(ctx, time.Minute)
	}
}

// isFresh reports whether pack n is known to have been written within freshFor.
func (a *ages) isFresh(n packtable.Number) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(a.notes, func(note ageNote) bool { return note.last < n && !note.stale() })
}
