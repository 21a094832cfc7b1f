package replicate

import (
	"context"
	"sync"
	"time"
)

// A node keeps at most maxWalks walks of each kind, for walkLife each.
const maxWalks, walkLife = 8, 10 * time.Minute

// walks keeps long diffs alive between the requests for their pages, so that the work on a large
// snapshot is linear. A request says where its page starts, so losing a walk costs only time.
type walks[Key comparable, Page any] struct {
	mu      sync.Mutex
	waiting map[position[Key]]*walk[Page]
	running sync.WaitGroup
	closed  bool
}

// position is where a page starts: after that many items of the diff.
type position[Key comparable] struct {
	key  Key
	skip int
}

// walk is a goroutine that has its next page ready, or is making it.
type walk[Page any] struct {
	pages  chan paged[Page]
	stop   context.CancelFunc
	parked time.Time
}

type paged[Page any] struct {
	page Page
	// next is the skip of the following page, or zero after the last.
	next int
	err  error
}

// pageMaker hands each page but the last to emit, which fails if the rest is not needed.
type pageMaker[Page any] func(ctx context.Context, emit func(page Page, next int) error) (last Page, err error)

// page returns the page at a position and the skip of the next, from a walk that waits there or else a new one.
func (ws *walks[Key, Page]) page(ctx context.Context, key Key, skip int, makePages pageMaker[Page]) (page Page, next int, err error) {
	w := ws.take(ctx, position[Key]{key, skip}, makePages)
	var p paged[Page]
	select {
	case p = <-w.pages:
	case <-ctx.Done():
		p.err = ctx.Err()
	}
	if p.next == 0 {
		w.stop()
	} else {
		ws.park(position[Key]{key, p.next}, w)
	}
	return p.page, p.next, p.err
}

func (ws *walks[Key, Page]) take(ctx context.Context, at position[Key], makePages pageMaker[Page]) *walk[Page] {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w := ws.waiting[at]; w != nil {
		delete(ws.waiting, at)
		return w
	}
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx)) //nolint:gosec // the walk keeps stop
	w := &walk[Page]{pages: make(chan paged[Page]), stop: stop}
	send := func(p paged[Page]) error {
		select {
		case w.pages <- p:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	run := func() {
		last, err := makePages(ctx, func(page Page, next int) error { return send(paged[Page]{page: page, next: next}) })
		_ = send(paged[Page]{page: last, err: err})
	}
	if ws.closed {
		go run() // It ends with its one request.
	} else {
		ws.running.Go(run)
	}
	return w
}

// park keeps a walk. If there are too many, it drops the one that is quickest to make again.
func (ws *walks[Key, Page]) park(at position[Key], w *walk[Page]) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.closed || ws.waiting[at] != nil {
		w.stop()
		return
	}
	if ws.waiting == nil {
		ws.waiting = map[position[Key]]*walk[Page]{}
	}
	ws.waiting[at], w.parked = w, time.Now()
	if len(ws.waiting) <= maxWalks {
		return
	}
	for other := range ws.waiting {
		if other.skip < at.skip {
			at = other
		}
	}
	ws.waiting[at].stop()
	delete(ws.waiting, at)
}

// expire drops the walks that have waited since before that time.
func (ws *walks[Key, Page]) expire(before time.Time) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for at, w := range ws.waiting {
		if ws.closed || w.parked.Before(before) {
			w.stop()
			delete(ws.waiting, at)
		}
	}
}

// close returns once no walk runs.
func (ws *walks[Key, Page]) close() {
	ws.mu.Lock()
	ws.closed = true
	ws.mu.Unlock()
	ws.expire(time.Time{})
	ws.running.Wait()
}
