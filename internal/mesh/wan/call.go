package wan

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// Call makes a call with a small reply. If it is Unavailable, the next goes to another node.
func Call[Req, Resp any](ctx context.Context, l *Link, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	wait.Wake(l.probeSoon)
	to := l.partner(0)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(to.answering, cancel)()
	reply, err := m.Call(ctx, l.control, to.addr, req)
	if rpc.CodeOf(err) == rpc.Unavailable {
		l.blame(to)
	}
	return reply, err
}

// Transfer describes a call with a large reply.
type Transfer struct {
	// Turn counts earlier tries. Each is made at another node.
	Turn int
	// Avoided, unless it is nil, has the address of a node that is not to be asked, and gets that of one
	// which fails this try. Earlier tries may have been made by other nodes, which count their turns from elsewhere.
	Avoided *string
	// Size is an estimate of the reply.
	Size int
	// Patience is a backstop, on the wait for each piece of the reply, or of one that may be ahead of it.
	// A node that is dead or paused fails the call long before.
	Patience time.Duration
}

// Fetch makes a call with a large reply. A node that fails it or runs out
// of patience is passed over from then on, unless the fault is the request's.
func Fetch[Req, Resp any](ctx context.Context, l *Link, t Transfer, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	wait.Wake(l.probeSoon)
	if t.Size > 0 {
		l.gateway.Store(true)
	}
	to := l.partner(t.Turn)
	if t.Avoided != nil && *t.Avoided == to.addr {
		to = l.partner(t.Turn + 1)
	}
	call, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	var own arrivals
	call = rpc.WithTrace(call, &rpc.Trace{Piece: func() { own.note(began); l.arrivals.note(began) }})
	defer time.AfterFunc(t.Patience, func() {
		for wait.Sleep(call, t.Patience-min(own.quiet(began), l.arrivals.quiet(began))) {
			if min(own.quiet(began), l.arrivals.quiet(began)) >= t.Patience {
				cancel()
			}
		}
	}).Stop()
	defer context.AfterFunc(to.answering, cancel)()
	defer time.AfterFunc(ProbeTimeout, func() { l.awaitSilence(call, to.addr); cancel() }).Stop()
	for {
		loan := l.bulk.borrow(call, t.Size)
		reply, err := m.Call(loan.ctx, loan.client, to.addr, req)
		replaced := loan.end()
		code := rpc.CodeOf(err)
		if code == rpc.Unavailable && replaced && call.Err() == nil {
			continue
		}
		if (code == rpc.Unavailable || code == rpc.Internal) && (ctx.Err() == nil || errors.Is(context.Cause(ctx), ErrStalled)) {
			l.blame(to)
			if t.Avoided != nil {
				*t.Avoided = to.addr
			}
		}
		return reply, err
	}
}

// arrivals notes when a piece of a reply last began to arrive, and when that reply was asked for.
type arrivals struct {
	mu        sync.Mutex
	at, asked time.Time
}

func (a *arrivals) note(asked time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.at, a.asked = time.Now(), asked
}

// quiet returns how long a call that began at that time has waited in vain. Replies leave in the order in which they
// are ready, so those of about its own time count for it. Later ones do not, or a call that hangs would never end.
func (a *arrivals) quiet(began time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.at.After(began) && a.asked.Sub(began) < ProbeTimeout {
		return time.Since(a.at)
	}
	return time.Since(began)
}

// awaitSilence returns when ctx ends or the node at addr is silent. The
// regular probes speak only for the partner at a site that is in reach.
func (l *Link) awaitSilence(ctx context.Context, addr string) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, ProbeTimeout) {
		if addr != l.partner(0).addr || !l.Reachable() {
			if _, alive, _ := l.probe(ctx, addr); !alive {
				return
			}
		}
	}
}

// Await makes a call with a large reply that may be hours in coming. It shares the first
// connection with Fetch, and fails if that is replaced or the node falls silent.
func Await[Req, Resp any](ctx context.Context, l *Link, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	to := l.partner(0)
	client, current := l.bulk.first()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(to.answering, cancel)()
	defer context.AfterFunc(current, cancel)()
	return m.Call(ctx, client, to.addr, req)
}
