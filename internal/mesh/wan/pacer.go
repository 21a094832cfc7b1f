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
	// While a backlog is being sent, and for pacerLife after, the queue is probed every queueProbeEvery.
	queueProbeEvery, pacerLife = 75 * time.Millisecond, 10 * time.Second
	// On a link whose probes are slow, so many would take a good part of it.
	slowProbeEvery = time.Second
	// A paced reply leaves in slices of sliceTime, and may catch up on burstTime after a pause.
	sliceTime, burstTime = 5 * time.Millisecond, 50 * time.Millisecond
	leastSlice           = 16 << 10
)

// pacer is the rpc.Pacer of the backlog that one node sends to one site.
type pacer struct {
	limiter      *rate.Limiter
	sent, resent atomic.Int64
	// roundTrip is the latest that Admit was given.
	roundTrip atomic.Int64
	// used says that a backlog is being sent.
	used chan struct{}
}

func newPacer() *pacer {
	return &pacer{limiter: rate.NewLimiter(rate.Inf, leastSlice), used: make(chan struct{}, 1)}
}

// Admit implements rpc.Pacer.
func (p *pacer) Admit(ctx context.Context, size int, conn rpc.Sending) (int, error) {
	wait.Wake(p.used)
	if limit := p.limiter.Limit(); limit != rate.Inf {
		size = min(size, max(leastSlice, int(float64(limit)*sliceTime.Seconds())))
		// Unlike WaitN, this can't fail when the limit falls meanwhile.
		if slot := p.limiter.ReserveN(time.Now(), size); slot.OK() && slot.Delay() > 0 && !wait.Sleep(ctx, slot.Delay()) {
			return 0, ctx.Err()
		}
	}
	return counter{p}.Admit(ctx, size, conn)
}

// counter is an rpc.Pacer that holds nothing back. The limit is found from all that is
// sent, or a backlog that had been a small part of that would be held to a crawl.
type counter struct{ pacer *pacer }

// Admit implements rpc.Pacer.
func (c counter) Admit(_ context.Context, size int, conn rpc.Sending) (int, error) {
	c.pacer.roundTrip.Store(int64(conn.RoundTrip))
	c.pacer.resent.Add(conn.Resent)
	c.pacer.sent.Add(int64(size))
	return size, nil
}

// setLimit takes bytes a second, or zero for none.
func (p *pacer) setLimit(limit float64) {
	if limit == 0 {
		p.limiter.SetLimit(rate.Inf)
		return
	}
	p.limiter.SetBurst(max(2*leastSlice, int(limit*burstTime.Seconds())))
	p.limiter.SetLimit(rate.Limit(max(limit, leastSlice)))
}

// followQueue sets the pacer's limit whenever it is in use, until ctx ends.
func (l *Link) followQueue(ctx context.Context, wg *sync.WaitGroup) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.pacer.used:
			l.yieldWhileUsed(ctx, wg)
			l.pacer.setLimit(0)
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
	samples := make(chan sample)
	for used := time.Now(); time.Since(used) < pacerLife; {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			select {
			case <-l.pacer.used:
				used = time.Now()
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
			if kernels := time.Duration(l.pacer.roundTrip.Load()); kernels > 0 {
				queueing = min(queueing, max(0, kernels-roundTrip))
			}
			limit := y.update(reading{time.Now(), queueing, l.pacer.sent.Load(), l.pacer.resent.Load()}, roundTrip)
			l.pacer.setLimit(limit)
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
