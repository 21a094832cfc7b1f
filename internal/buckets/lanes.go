package buckets

import (
	"context"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// lanes lets the callers for each bucket take turns, and lets those who wait share the next turn.
// Each waiting job has a waiting caller, which bounds them. The zero value is ready.
type lanes[Job any] struct {
	mu   sync.Mutex
	open map[bucket.ID]*lane[Job]
}

type lane[Job any] struct {
	// turn holds a token while somebody has the turn.
	turn    chan struct{}
	callers int
	waiting []*waiter[Job]
}

type waiter[Job any] struct {
	job  Job
	size int
	// served is set before done is closed, unless the run has panicked.
	served bool
	done   chan struct{}
}

var errBroken = rpc.Errorf(rpc.Unavailable, "a request that ran together with this one hit a bug")

func (ls *lanes[Job]) enter(id bucket.ID, w ...*waiter[Job]) *lane[Job] {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.open == nil {
		ls.open = map[bucket.ID]*lane[Job]{}
	}
	l := ls.open[id]
	if l == nil {
		l = &lane[Job]{turn: make(chan struct{}, 1)}
		ls.open[id] = l
	}
	l.callers, l.waiting = l.callers+1, append(l.waiting, w...)
	return l
}

// leave takes back the caller's job, if that is given and still waits.
func (ls *lanes[Job]) leave(id bucket.ID, unserved *waiter[Job]) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.open[id]
	if unserved != nil {
		l.waiting = slices.DeleteFunc(l.waiting, func(w *waiter[Job]) bool { return w == unserved })
	}
	if l.callers--; l.callers == 0 {
		delete(ls.open, id)
	}
}

func gaveUp(ctx context.Context) error {
	return rpc.Errorf(rpc.Unavailable, "waiting for the bucket: %w", ctx.Err())
}

// hold takes a bucket's turn until release is called.
func (ls *lanes[Job]) hold(ctx context.Context, id bucket.ID) (release func(), err error) {
	l := ls.enter(id)
	select {
	case l.turn <- struct{}{}:
		return func() {
			<-l.turn
			ls.leave(id, nil)
		}, nil
	case <-ctx.Done():
		ls.leave(id, nil)
		return nil, gaveUp(ctx)
	}
}

// share returns nil once some caller's run has had the job. A run gets the oldest jobs, until their sizes add up to limit.
// After an error, one may still be using the job.
func (ls *lanes[Job]) share(ctx context.Context, id bucket.ID, job Job, size, limit int, run func([]Job)) error {
	w := &waiter[Job]{job: job, size: size, done: make(chan struct{})}
	l := ls.enter(id, w)
	defer ls.leave(id, w)
	for {
		select {
		case <-w.done:
			if !w.served {
				return errBroken
			}
			return nil
		case <-ctx.Done():
			return gaveUp(ctx)
		case l.turn <- struct{}{}:
			select {
			case <-w.done:
				<-l.turn
			default:
				ls.serve(l, limit, run)
			}
		}
	}
}

// serve uses the turn, and gives it back.
func (ls *lanes[Job]) serve(l *lane[Job], limit int, run func([]Job)) {
	defer func() { <-l.turn }()
	var jobs []Job
	ls.mu.Lock()
	for _, w := range l.waiting {
		jobs = append(jobs, w.job)
		if limit -= w.size; limit <= 0 {
			break
		}
	}
	taken := slices.Clone(l.waiting[:len(jobs)])
	l.waiting = slices.Delete(l.waiting, 0, len(jobs))
	ls.mu.Unlock()
	served := false
	defer func() {
		for _, w := range taken {
			w.served = served
			close(w.done)
		}
	}()
	run(jobs)
	served = true
}
