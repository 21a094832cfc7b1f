package wan

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// While a backlog is being sent or replies meet a queue, and for pacerLife after, the queue is probed every queueProbeEvery.
	queueProbeEvery, pacerLife = 75 * time.Millisecond, 10 * time.Second
	// On a link whose probes are slow, so many would take a good part of it.
	slowProbeEvery = time.Second
	// A paced reply leaves in slices of sliceTime, and may catch up on burstTime after a pause.
	sliceTime, burstTime = 5 * time.Millisecond, 50 * time.Millisecond
	leastSlice           = 16 << 10
)

// pacer holds back the large replies that one node sends to one site.
type pacer struct {
	// all keeps them to their half of a shared link, and backlog has some of them make way.
	all, backlog *rate.Limiter
	// pause is locked while nothing may leave. metering says that pauses are being made, so that replies must leave in slices.
	pause    sync.RWMutex
	metering atomic.Bool
	// sent counts them all. A limit that was found from a backlog's bytes alone would hold a small one to a crawl.
	sent, resent atomic.Int64
	// conn is the latest that Admit was given.
	conn atomic.Pointer[rpc.Sending]
	// used says that replies are being sent, and usedByBacklog that some are a backlog's.
	used          chan struct{}
	usedByBacklog atomic.Bool
}

func newPacer() *pacer {
	p := &pacer{all: rate.NewLimiter(rate.Inf, leastSlice), backlog: rate.NewLimiter(rate.Inf, leastSlice), used: make(chan struct{}, 1)}
	p.conn.Store(&rpc.Sending{})
	return p
}

// lane is the rpc.Pacer of tonight's replies, or of a backlog's.
type lane struct {
	*pacer
	yields bool
}

// Admit implements rpc.Pacer.
func (p lane) Admit(ctx context.Context, size int, conn rpc.Sending) (int, error) {
	p.conn.Store(&conn)
	p.resent.Add(conn.Resent)
	if p.yields {
		p.usedByBacklog.Store(true)
	}
	wait.Wake(p.used)
	if p.metering.Load() && p.all.Limit() == rate.Inf {
		size = min(size, 4*leastSlice)
	}
	if p.yields {
		size = take(ctx, p.backlog, size)
	}
	size = take(ctx, p.all, size)
	p.pause.RLock()
	defer p.pause.RUnlock()
	p.sent.Add(int64(size))
	return size, ctx.Err()
}

// take waits until a limiter lets some of size bytes pass, or ctx ends, and returns how many.
func take(ctx context.Context, limiter *rate.Limiter, size int) int {
	if limit := limiter.Limit(); limit != rate.Inf {
		size = min(size, max(leastSlice, int(float64(limit)*sliceTime.Seconds())))
		// Unlike WaitN, this can't fail when the limit falls meanwhile.
		if slot := limiter.ReserveN(time.Now(), size); slot.OK() && slot.Delay() > 0 {
			wait.Sleep(ctx, slot.Delay())
		}
	}
	return size
}

// setLimit takes bytes a second, or zero for none, and the time on which replies may catch up.
func setLimit(limiter *rate.Limiter, limit float64, burst time.Duration) {
	if limit == 0 {
		limiter.SetLimit(rate.Inf)
		return
	}
	limiter.SetBurst(max(2*leastSlice, int(limit*burst.Seconds())))
	limiter.SetLimit(rate.Limit(max(limit, leastSlice)))
}

// needsProbes reports whether a backlog has been sent since the last call, or the link has a queue that others may be making.
func (l *Link) needsProbes() bool {
	trip := l.RoundTrip()
	return l.pacer.usedByBacklog.Swap(false) || trip > 0 && l.pacer.conn.Load().RoundTrip > trip+max(trip/targetShare, leastTarget)
}

// followQueue sets the pacer's limits whenever it is in use, until ctx ends.
func (l *Link) followQueue(ctx context.Context, wg *sync.WaitGroup) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.pacer.used:
		}
		if l.needsProbes() {
			l.yieldWhileUsed(ctx, wg)
			l.pacer.metering.Store(false)
			setLimit(l.pacer.all, 0, 0)
			setLimit(l.pacer.backlog, 0, 0)
		}
	}
}

func (l *Link) yieldWhileUsed(ctx context.Context, wg *sync.WaitGroup) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tick := time.NewTicker(queueProbeEvery)
	defer tick.Stop()
	var y yielder
	var probed time.Time
	var half halver
	samples, dips := make(chan sample), make(chan dip)
	for used := time.Now(); time.Since(used) < pacerLife; {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			select {
			case <-l.pacer.used:
				if l.needsProbes() {
					used = time.Now()
				}
			default:
			}
			if time.Since(probed) >= slowProbeEvery || l.slowness() < 2 {
				probed = time.Now()
				wg.Go(func() { l.probeQueue(ctx, samples) })
			}
		case s := <-samples:
			l.mu.Lock()
			l.path.add(s)
			queueing, roundTrip := l.path.queueing(s), l.path.least.roundTrip
			l.mu.Unlock()
			if kernels := l.pacer.conn.Load().RoundTrip; kernels > 0 {
				queueing = min(queueing, max(0, kernels-roundTrip))
			}
			now := reading{time.Now(), queueing, l.pacer.sent.Load(), l.pacer.resent.Load()}
			limit := y.update(now, roundTrip)
			setLimit(l.pacer.backlog, limit, burstTime)
			setLimit(l.pacer.all, half.limit(limit), halfBurst)
			l.pacer.metering.Store(limit > 0)
			if length := half.due(now, roundTrip, limit > 0); length > 0 {
				wg.Go(func() { l.dip(ctx, length, dips) })
			}
		case d := <-dips:
			half.add(d)
		}
	}
}

func (l *Link) probeQueue(ctx context.Context, samples chan<- sample) {
	if s, err := ping(ctx, l.probes, l.partner(0).addr, ProbeTimeout); err == nil {
		select {
		case samples <- s:
		case <-ctx.Done():
		}
	}
}
