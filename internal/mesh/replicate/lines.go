package replicate

import (
	"context"
	"sync"

	"meshvault/internal/rpc"
)

const (
	// maxLines bounds the connections of one link.
	maxLines = 64
	// openBytes is what the connections that are opened ahead of need can hold between them.
	openBytes = 48 << 20
)

// lines are one node's connections for segments from one other site. As few as
// possible are used: one alone finds the link's rate and keeps its queue short,
// while many overflow the queue, and leave last segments crawling on the unlucky ones.
type lines struct {
	all []*line

	mu sync.Mutex
	// own and theirs are the rpc.Reach of the two ends.
	own, theirs int
}

type line struct {
	client *rpc.Client
	// waiting is the expected bytes of its transfers.
	waiting int
}

func newLines(dial func() *rpc.Client, reach int) *lines {
	ls := &lines{own: reach, theirs: reach}
	for range maxLines {
		ls.all = append(ls.all, &line{client: dial()})
	}
	return ls
}

// open connects those that a night is likely to need. A fetch dials again if this fails.
func (ls *lines) open(ctx context.Context, addr string) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, l := range ls.all[:min(openBytes/ls.own+1, len(ls.all))] {
		wg.Go(func() { _, _ = ping(ctx, l.client, addr, probeTimeout) })
	}
}

// first is the connection that is used before all others.
func (ls *lines) first() *rpc.Client { return ls.all[0].client }

func (ls *lines) close() {
	for _, l := range ls.all {
		l.client.Close()
	}
}

// busy reports whether any transfer is under way.
func (ls *lines) busy() bool { return ls.busyFrom(0) }

// several reports whether any is under way on another connection than the first.
func (ls *lines) several() bool { return ls.busyFrom(1) }

func (ls *lines) busyFrom(first int) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.all[first:] {
		if l.waiting > 0 {
			return true
		}
	}
	return false
}

// borrow returns the first connection that could keep more in flight, or else the least busy.
func (ls *lines) borrow(size int) (client *rpc.Client, giveBack func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	best := ls.all[0]
	for _, l := range ls.all {
		if l.waiting < best.waiting {
			best = l
		}
		if best.waiting < min(ls.own, ls.theirs) {
			break
		}
	}
	size = max(size, 1)
	best.waiting += size
	return best.client, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		best.waiting -= size
	}
}

// learn notes the other end's reach.
func (ls *lines) learn(reach int) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if reach > 0 {
		ls.theirs = reach
	}
}
