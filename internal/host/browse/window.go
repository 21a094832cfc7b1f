package browse

import (
	"maps"
	"sync"
	"time"
)

const (
	// maxAhead is how far all the readers of a Window together are fetched ahead of.
	maxAhead = streamBatches * batchBytes
	// maxWalks bounds the walks of a Window, each of which holds a stretch of a manifest.
	maxWalks = 16
	// A reader that has read nothing for readerIdle is no longer followed.
	readerIdle = 5 * time.Second
)

// Window divides one allowance for fetching ahead among the Sweeps, and the runs of Files,
// that are being read, so that memory does not grow with their number. The zero
// value is ready, and is safe for concurrent use.
type Window struct {
	mu sync.Mutex
	// seen has the time at which each reader last asked for its share.
	seen  map[any]time.Time
	aged  time.Time
	walks int
}

// share counts reader as active, and returns how far ahead of it to fetch.
func (w *Window) share(reader any) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if w.seen == nil {
		w.seen = map[any]time.Time{}
	}
	w.seen[reader] = now
	if now.Sub(w.aged) > time.Second {
		maps.DeleteFunc(w.seen, func(_ any, last time.Time) bool { return now.Sub(last) > readerIdle })
		w.aged = now
	}
	return maxAhead / int64(len(w.seen))
}

// leave gives up the share of a reader that has nothing left to fetch.
func (w *Window) leave(reader any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.seen, reader)
}

// beginWalk reports whether there is room for another walk. If so, endWalk must follow.
func (w *Window) beginWalk() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.walks == maxWalks {
		return false
	}
	w.walks++
	return true
}

func (w *Window) endWalk() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.walks--
}
