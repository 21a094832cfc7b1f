package replicate

import (
	"runtime"
	"time"

	"meshvault/internal/format/segment"
)

const (
	// strongRate is the bytes a second from the links for which one processor is enough at the greatest effort.
	strongRate = 0.9e6
	// From so long a queue on the links, harder compression pays however fast they are.
	thoroughAfter, strongAfter = 10 * time.Second, 2 * time.Minute
	// A site is quiet once it has had at most quietTransfers at a time for quietAfter.
	quietTransfers, quietAfter = 3, 5 * time.Second
	// quietBytes bounds the compressed files that a quiet site waits for, to have them
	// opened. A few processors are slower at that than a fast link is at carrying them.
	quietBytes = 256 << 20
)

// thrift is what the director remembers to choose between bytes and processor time.
type thrift struct {
	// crowded is when the site last had many transfers.
	crowded time.Time
	// deferred is the bytes of the offers that it has passed over, the last at lastDeferred.
	deferred     int
	lastDeferred time.Time
}

// effort returns how hard senders should work to save bytes now. It needs the director's mutex.
func (d *director) effort() segment.Effort {
	now := time.Now()
	if d.queue.Transfers() > quietTransfers {
		d.thrift.crowded = now
	}
	processors := runtime.GOMAXPROCS(0) * len(d.Group.Live())
	switch drain := d.queue.Drain(); {
	case d.queue.Capacity() < strongRate*float64(processors) || drain > strongAfter:
		return segment.Strong
	case drain > thoroughAfter:
		return segment.Thorough
	case now.Sub(d.thrift.crowded) > quietAfter:
		return segment.Open
	default:
		return segment.Quick
	}
}

// defers reports whether to pass over an offer of chunks that may travel as far
// fewer bytes once their snapshot's manifest is known. It needs the director's mutex.
func (d *director) defers(o *offer) bool {
	if !o.Later || o.Body != nil {
		return false
	}
	t, effort := &d.thrift, d.effort()
	if time.Since(t.lastDeferred) > time.Minute {
		t.deferred = 0
	}
	if effort == segment.Quick {
		return false
	}
	t.deferred, t.lastDeferred = t.deferred+o.Size, time.Now()
	return effort > segment.Open || t.deferred <= quietBytes
}
