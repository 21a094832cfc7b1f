package buckets

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

// While the state changes, a node keeps a view of it every viewEvery. It drops a view once the next is viewsReach old.
const viewEvery, viewsReach = 250 * time.Millisecond, 5 * time.Second

// lately has a node's views of the last seconds. They say what a bucket had before a write was held up,
// which a leader that was elected meanwhile can't remember. The zero value has none.
type lately struct {
	mu sync.RWMutex
	// views has the oldest first.
	views []*datedView
}

// datedView has only changes that were made by a time.
type datedView struct {
	kv.Reader
	by time.Time
}

// run takes views until ctx ends.
func (l *lately) run(ctx context.Context, group *consensus.Group) {
	var holders sync.WaitGroup
	defer holders.Wait()
	for ctx.Err() == nil {
		changed, outdated := group.Changed(), make(chan struct{})
		holders.Go(func() {
			group.Look(func(r kv.Reader) {
				defer l.add(r)()
				<-outdated
				wait.Sleep(ctx, viewsReach)
			})
		})
		select {
		case <-changed:
		case <-ctx.Done():
		}
		wait.Sleep(ctx, viewEvery)
		close(outdated)
	}
}

func (l *lately) add(r kv.Reader) (remove func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	added := &datedView{r, time.Now()}
	l.views = append(l.views, added)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.views = slices.DeleteFunc(l.views, func(v *datedView) bool { return v == added })
	}
}

// seenBy returns writes that a bucket had by some time, or nil if no view is that old.
func (l *lately) seenBy(id bucket.ID, when time.Time) *journal.Seen {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, v := range slices.Backward(l.views) {
		if !v.by.After(when) {
			h := journal.Load(v.Reader, id)
			return new(h.Seen(v.Reader))
		}
	}
	return nil
}
