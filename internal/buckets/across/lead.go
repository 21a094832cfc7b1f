package across

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// workers is how many buckets are tended at once.
	workers = 32
	// pause lies between two looks at what has changed.
	pause = 10 * time.Millisecond
	// The wait after a failure doubles from firstRetry to lastRetry.
	firstRetry, lastRetry = 200 * time.Millisecond, 30 * time.Second
)

// agenda is the leader's list of the buckets that need a look.
type agenda struct {
	mu sync.Mutex
	// due has the time of each one's next look, and retry its last wait after a failure.
	due     map[bucket.ID]time.Time
	retry   map[bucket.ID]time.Duration
	running map[bucket.ID]bool

	// These are the catalog's and the site's, as of the last look.
	format version.Format
	change uint64
	placed members.Placement
}

func (s *Service) lead(ctx context.Context) {
	a := &agenda{due: map[bucket.ID]time.Time{}, retry: map[bucket.ID]time.Duration{}, running: map[bucket.ID]bool{}}
	t := &tender{Service: s, agenda: a}
	s.tender.Store(t)
	defer s.tender.CompareAndSwap(t, nil)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { t.tellOfStalls(ctx) })
	ended := make(chan struct{}, 1)
	for wait.Sleep(ctx, pause) {
		changed := s.Group.Changed()
		s.Group.Look(func(r kv.Reader) { a.follow(r, s.Catalog) })
		ready, idle := a.take(time.Now())
		for _, id := range ready {
			running.Go(func() {
				defer wait.Wake(ended)
				again, err := t.tend(ctx, id)
				if retry := a.finish(id, again, err); retry > time.Second && ctx.Err() == nil {
					s.Log.Warn("a bucket could not be brought in step with the other sites yet", "host", id.Owner, "bucket", id.Name, "error", err)
				}
			})
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-ended:
		case <-time.After(idle):
		}
	}
}

// follow makes the buckets due whose snapshots have changed, or all of them if the keepers or the format have.
func (a *agenda) follow(r kv.Reader, c *catalog.Catalog) {
	if rebuild.IsReplaying(r) { // The catalog may show a past on which no site should act.
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	changed, next := c.Buckets.Changed(r, a.change)
	if next == 0 {
		return
	}
	if placed := c.Mesh.Placement(r); !placed.Equal(a.placed) || kv.Format(r) != a.format {
		changed, _ = c.Buckets.Changed(r, 0)
		a.placed, a.format = placed, kv.Format(r)
	}
	for _, name := range changed {
		if id := (bucket.ID{Owner: name.Host, Name: name.Bucket}); a.retry[id] == 0 || a.running[id] {
			a.due[id] = time.Time{}
		}
	}
	a.change = next
}

// take returns the buckets to tend now, and the time until the next is due.
func (a *agenda) take(now time.Time) (ready []bucket.ID, idle time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	idle = time.Hour
	for id, at := range a.due {
		if at.After(now) {
			idle = min(idle, at.Sub(now))
		} else if !a.running[id] && len(a.running) < workers {
			delete(a.due, id)
			ready, a.running[id] = append(ready, id), true
		}
	}
	return ready, idle
}

// retryNow ends a bucket's wait after its failures.
func (a *agenda) retryNow(id bucket.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.retry, id)
	a.due[id] = time.Time{}
}

// unfinished returns the buckets that are being tended, or that wait for a worker or another try.
func (a *agenda) unfinished() map[bucket.ID]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	ids := maps.Clone(a.running)
	for id, at := range a.due {
		if a.retry[id] > 0 || at.Before(time.Now()) {
			ids[id] = true
		}
	}
	return ids
}

// finish takes the result of tend, and returns the wait before another try if that failed.
func (a *agenda) finish(id bucket.ID, again time.Duration, err error) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.running, id)
	if err != nil {
		a.retry[id] = min(max(2*a.retry[id], firstRetry), lastRetry)
		a.due[id] = time.Now().Add(a.retry[id])
		return a.retry[id]
	}
	delete(a.retry, id)
	if _, changed := a.due[id]; !changed && again > 0 {
		a.due[id] = time.Now().Add(again)
	}
	return 0
}
