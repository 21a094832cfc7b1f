package rpc

import (
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// Hundreds of flows on one thin line starve each other, until TCP gives them up. So one caller at one address has only as many
// replies on the line as it takes in windowTime, beyond firstWindow, and always one. Its others wait, with heartbeats, for those alone.
const (
	firstWindow, windowTime = 4 << 20, 4 * time.Second
	// A reply that waits looks again after pauses that double, up to longestLook.
	longestLook = 200 * time.Millisecond
)

// flow is what the kernel says of a connection's sending.
type flow struct {
	acked int64
	// blocked says that the reader takes nothing, so that the line is not in use.
	blocked bool
}

// windows has the replies that are on their way to hosts and operators. The zero value is ready.
type windows struct {
	mu       sync.Mutex
	byCaller map[string]*window
}

type window struct {
	sending []*passage
	// rate is what the replies that have ended took in a second, as of ended. It fades within seconds.
	rate  float64
	ended time.Time
}

// passage is one reply on its way.
type passage struct {
	caller string
	size   int64
	flow   func() flow
	// began is when it was let in, and acked what the connection had delivered by then.
	began time.Time
	acked int64
}

// passageOf returns nil for a reply that has no need of a window, or whose line can't be measured.
func (s *session) passageOf(caller string, size int64) *passage {
	c := s.conn.socket.Conn
	addr, isTCP := c.RemoteAddr().(*net.TCPAddr)
	if _, known := flowOf(c); size < LargeRequest || !isTCP || !known {
		return nil
	}
	return &passage{caller: caller + " " + addr.IP.String(), size: size, flow: func() flow {
		f, _ := flowOf(c) // A closed connection's reply is about to end.
		return f
	}}
}

func (w *window) fadedRate() float64 { return w.rate * math.Exp(-time.Since(w.ended).Seconds()) }

func (p *passage) rate(f flow) float64 {
	return float64(max(f.acked-p.acked, 0)) / max(time.Since(p.began).Seconds(), 1)
}

// tryEnter reports whether the reply may be sent now. leave must then follow.
func (all *windows) tryEnter(p *passage) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	w := all.byCaller[p.caller]
	if w == nil {
		w = &window{}
	}
	onLine, rate := int64(0), w.fadedRate()
	for _, other := range w.sending {
		f := other.flow()
		rate += other.rate(f)
		if !f.blocked {
			onLine += other.size
		}
	}
	if onLine > 0 && float64(onLine+p.size) > firstWindow+rate*windowTime.Seconds() {
		return false
	}
	if all.byCaller == nil {
		all.byCaller = map[string]*window{}
	}
	p.began, p.acked = time.Now(), p.flow().acked
	all.byCaller[p.caller], w.sending = w, append(w.sending, p)
	return true
}

// enter waits until tryEnter succeeds, and returns false if ctx ends first.
func (all *windows) enter(ctx context.Context, p *passage) bool {
	for pause := time.Millisecond; wait.Sleep(ctx, pause); pause = min(2*pause, longestLook) {
		if all.tryEnter(p) {
			return true
		}
	}
	return false
}

func (all *windows) leave(p *passage) {
	all.mu.Lock()
	defer all.mu.Unlock()
	w := all.byCaller[p.caller]
	w.sending = slices.DeleteFunc(w.sending, func(other *passage) bool { return other == p })
	w.rate, w.ended = w.fadedRate()+p.rate(p.flow()), time.Now()
	if len(w.sending) == 0 {
		delete(all.byCaller, p.caller)
	}
}
