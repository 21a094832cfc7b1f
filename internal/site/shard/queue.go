package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A spindle moves about 200 MB/s and seeks in 8 ms, so a gap of up to slowGap is
	// cheaper to read than to skip. Two requests at once keep it busy, and leave
	// the others here, where they can be sorted and joined.
	slowGap, slowDepth = 1 << 20, 2
	fastGap, fastDepth = 32 << 10, 16
	spindleRate        = 200e6
	// slowSeek is the delay of a read, beyond moving its bytes, that marks a disk as a spindle.
	slowSeek = 3 * time.Millisecond
	// mostWriters is how many workers writes can hold up: the mover's, and the one that frees space.
	mostWriters = 2
	// maxRead bounds what is joined into one read.
	maxRead = 8 << 20
	// A spindle reads for upkeep in slices of upkeepSlice, between which others go first. See journal/beside-a-rebuild.md.
	upkeepSlice = 4 << 20

	// A spindle counts as busy for busyFor after it has served anyone who waits. It then does upkeep one
	// operation at a time, and leaves readers, who tend to come back, as long again as they have used.
	busyFor = 500 * time.Millisecond
	// However many wait, upkeep gets one part in upkeepShare of the time, and waits for longestRest at most.
	upkeepShare, longestRest = 8, 500 * time.Millisecond
)

// queue orders the reads of one disk: those that someone waits for first, in one
// sweep across the volumes, with neighbours joined.
type queue struct {
	// read does one read.
	read func(r *request) (bad []int64, err error)
	// reads and writes tell when those hang.
	reads, writes *watchdog
	// spindle says that the disk is known to be slow to seek. Otherwise seek tells.
	spindle bool
	seek    atomic.Int64 // a moving average, in nanoseconds
	// served is when the disk last worked for someone who waited, in Unix nanoseconds.
	served atomic.Int64
	wake   chan struct{}

	mu      sync.Mutex
	waiting []*request
	// workers serve the queue, and running of them are in an operation.
	workers, running int
	// head is where the last read for someone who waited ended, and upkeepHead where upkeep's did.
	head, upkeepHead place
	// ended is when the last operation did. One that had begun by then was only waiting for it.
	ended time.Time
	// Upkeep may go from freeAt if nobody waits, and from upkeepAt in any case. inUpkeep counts what it is doing.
	freeAt, upkeepAt time.Time
	inUpkeep         int
}

// request is a read of whole pages, or else some other work for the disk.
type request struct {
	at         place
	buf        []byte
	direct     bool
	background bool
	work       func() error
	// writes says that the work changes files.
	writes bool
	// earlier is the slice that was last cut off its front.
	earlier *request

	ctx  context.Context
	done chan struct{}
	// bad is the offsets of the pages that could not be read.
	bad []int64
	err error
}

func (r *request) end() int64 { return r.at.Offset + int64(len(r.buf)) }

// cut makes a request of its own of the part of r before an offset.
func (r *request) cut(offset int64) *request {
	size := offset - r.at.Offset
	r.earlier = &request{at: r.at, buf: r.buf[:size], direct: r.direct, background: r.background, earlier: r.earlier, done: make(chan struct{})}
	r.at.Offset, r.buf = offset, r.buf[size:]
	return r.earlier
}

// finish ends r once its earlier slices have ended, which are under way.
func (r *request) finish() {
	if e := r.earlier; e != nil {
		<-e.done
		r.bad, r.err = append(e.bad, r.bad...), cmp.Or(e.err, r.err)
	}
	close(r.done)
}

func comparePlaces(a, b place) int {
	return cmp.Or(cmp.Compare(a.Volume, b.Volume), cmp.Compare(a.Offset, b.Offset))
}

func (q *queue) slow() bool { return q.spindle || time.Duration(q.seek.Load()) > slowSeek }

// gap returns how many unwanted bytes are worth reading to save an operation.
func (q *queue) gap() int64 {
	if q.slow() {
		return slowGap
	}
	return fastGap
}

// noteServed says that the disk has worked since began for someone who waited.
func (q *queue) noteServed(began time.Time) {
	now := time.Now()
	q.served.Store(now.UnixNano())
	q.mu.Lock()
	defer q.mu.Unlock()
	used := min(now.Sub(began), now.Sub(q.ended))
	q.ended, q.freeAt = now, now.Add(min(max(q.freeAt.Sub(now), 0)+used, longestRest))
}

func (q *queue) busy() bool { return time.Since(time.Unix(0, q.served.Load())) < busyFor }

// occupied reports whether any request waits or runs.
func (q *queue) occupied() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.workers > 0
}

// length returns how many requests wait.
func (q *queue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting)
}

// do waits for r's turn and its end. If ctx ends first, or the disk hangs, r.buf may still be written to.
func (q *queue) do(ctx context.Context, r *request) error {
	ctx, cancel := context.WithCancel(ctx) // A request that is given up leaves the queue.
	defer cancel()
	r.ctx, r.done = ctx, make(chan struct{})
	depth := fastDepth
	if q.slow() {
		depth = slowDepth
	}
	dog := q.reads
	if r.writes {
		dog = q.writes
	}
	if dog.hangs() {
		return errHung
	} else if q.writes.hangs() {
		depth += mostWriters
	}
	q.mu.Lock()
	q.waiting = append(q.waiting, r)
	if q.workers < depth {
		q.workers++
		go q.serve() //nolint:gosec // It serves all requests, and ends with the last.
	}
	q.mu.Unlock()
	wait.Wake(q.wake)
	select {
	case <-r.done:
		return r.err
	case <-dog.hung():
		return errHung
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q *queue) serve() {
	for {
		batch, pause := q.next()
		switch {
		case len(batch) > 0:
			q.perform(batch)
		case pause > 0:
			wait.Nap(context.Background(), pause, q.wake)
		default:
			return
		}
	}
}

// next takes the requests for one operation, or says how long to wait. With
// neither, the worker has ended.
func (q *queue) next() (batch []*request, pause time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(r *request) bool { return r.ctx.Err() != nil })
	if len(q.waiting) == 0 {
		q.workers--
		return nil, 0
	}
	hasUpkeep := slices.ContainsFunc(q.waiting, func(r *request) bool { return r.background })
	hasOthers := slices.ContainsFunc(q.waiting, func(r *request) bool { return !r.background })
	background := hasUpkeep && q.inUpkeep == 0 && !time.Now().Before(q.upkeepAt)
	if !background && !hasOthers {
		if rest := min(time.Until(q.freeAt), time.Until(q.upkeepAt)); q.slow() && q.busy() && (rest > 0 || q.running > 0) {
			return nil, min(max(rest, slowSeek), busyFor/10)
		}
		background = true
	}
	slices.SortStableFunc(q.waiting, func(a, b *request) int { return comparePlaces(a.at, b.at) })
	eligible := func(r *request) bool { return r.background == background }
	head := &q.head
	if background {
		head = &q.upkeepHead
	}
	// Other work has no place in the sweep, and goes first.
	first := slices.IndexFunc(q.waiting, func(r *request) bool {
		return eligible(r) && (r.work != nil || comparePlaces(r.at, *head) >= 0)
	})
	if first < 0 {
		first = slices.IndexFunc(q.waiting, eligible)
	}
	if q.running++; background {
		q.inUpkeep++
	}
	return q.take(first, head), 0
}

// take removes a request from the sorted queue, with the reads that can join it, and moves head past them.
func (q *queue) take(first int, head *place) (batch []*request) {
	lead, last := q.waiting[first], first
	if lead.work != nil {
		q.waiting = slices.Delete(q.waiting, first, first+1)
		return []*request{lead}
	}
	sliced, limit := lead.background && q.slow(), max(lead.end(), lead.at.Offset+maxRead)
	if sliced {
		limit = lead.at.Offset + upkeepSlice
	}
	for *head = lead.at; last < len(q.waiting); last++ {
		r := q.waiting[last]
		if r.at.Volume != head.Volume || r.at.Offset > head.Offset+q.gap() || r.background != lead.background {
			break
		}
		if r.end() > limit {
			if sliced && r.at.Offset < limit {
				batch, head.Offset = append(batch, r.cut(limit)), limit
			}
			break
		}
		batch, head.Offset = append(batch, r), max(head.Offset, r.end())
	}
	q.waiting = slices.Delete(q.waiting, first, last)
	return batch
}

func (q *queue) perform(batch []*request) {
	lead, began := batch[0], time.Now()
	if !lead.background {
		q.served.Store(began.UnixNano())
	}
	if lead.work != nil {
		lead.err = lead.work()
	} else {
		delay := -time.Duration(float64(q.readTogether(batch)) / spindleRate * float64(time.Second))
		delay = min(max(delay+time.Since(began), 0), 4*slowSeek)
		// A loaded machine makes any read slow, but no spindle makes one quick. So quick ones weigh more.
		change := int64(delay) - q.seek.Load()
		q.seek.Add(min(change/16, change/2))
	}
	if !lead.background && lead.writes {
		q.noteServed(time.Now()) // A writer is not about to come back, and so is left no time.
	} else if !lead.background {
		q.noteServed(began)
	}
	q.mu.Lock()
	if q.running--; lead.background {
		q.inUpkeep, q.ended = q.inUpkeep-1, time.Now()
		q.upkeepAt = time.Now().Add(min((upkeepShare-1)*time.Since(began), longestRest))
	}
	q.mu.Unlock()
	for _, r := range batch {
		r.finish()
	}
}

// readTogether serves requests with one read, and returns its size.
func (q *queue) readTogether(batch []*request) int {
	lead := batch[0]
	if len(batch) == 1 {
		lead.bad, lead.err = q.read(lead)
		return len(lead.buf)
	}
	all, end := &request{at: lead.at}, int64(0)
	for _, r := range batch {
		all.direct, end = all.direct || r.direct, max(end, r.end())
	}
	var whole []byte
	all.buf, whole = bufferFor(all.direct && q.slow(), end-lead.at.Offset)
	defer buffer.Put(whole)
	bad, err := q.read(all)
	for _, r := range batch {
		copy(r.buf, all.buf[r.at.Offset-all.at.Offset:])
		r.bad = slices.DeleteFunc(slices.Clone(bad), func(at int64) bool { return at < r.at.Offset || at >= r.end() })
		r.err = err
	}
	return len(all.buf)
}
