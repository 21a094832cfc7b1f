package replicate

import (
	"context"
	"sync"
	"time"

	"meshvault/internal/rpc"
	"meshvault/internal/wait"
)

const (
	// A site is probed every probeEvery, or every probeBusy while segments are coming from it.
	probeEvery, probeBusy = 5 * time.Second, 500 * time.Millisecond
	probeTimeout          = 3 * time.Second
	// knockEvery spaces out the tries at a site that is lost. One in knocksPerTurn goes to another node.
	knockEvery, knocksPerTurn = 200 * time.Millisecond, 5
	// runUpBytes is what a new connection carries in its first four round trips.
	runUpBytes = 200 << 10
)

// tend measures the round trip and keeps the connections to the buddy open, so
// that a night does not begin with handshakes.
func (p *peer) tend(ctx context.Context) {
	defer p.hangUp()
	var opening sync.WaitGroup
	defer opening.Wait()
	for warm := ""; ctx.Err() == nil; {
		if !p.reachable() {
			p.hangUp() // After a cut, TCP would wait long before it tried them again.
			p.knock(ctx)
			opening.Go(func() { p.runUp(ctx) })
		}
		addr := p.buddy(0).addr
		if addr != warm {
			opening.Go(func() { _, _ = ping(ctx, p.data.first(), addr, probeTimeout) })
		}
		switch {
		case !p.probe(ctx, addr):
			warm = ""
			wait.Sleep(ctx, knockEvery/2)
		case warm != addr: // It is probed again at once, since that time included a handshake.
			p.data.open(ctx, addr)
			warm = addr
		default:
			for rested := time.Duration(0); rested < probeEvery; rested += probeBusy {
				if began := time.Now(); !wait.Nap(ctx, probeBusy, p.doubt) || time.Since(began) < probeBusy || p.data.busy() {
					break
				}
			}
		}
	}
}

func (p *peer) hangUp() {
	p.control.Close()
	p.data.close()
}

// knock returns once one of the site's nodes accepts connections, and makes that
// the buddy. The tries overlap: one that began during the cut would take seconds
// to repeat its first packet. Once the whole site has proved silent, most go to this
// node's first buddy, so that after a cut the links have different gateways again.
func (p *peer) knock(ctx context.Context) {
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	var tries sync.WaitGroup
	defer tries.Wait()
	var first sync.Once
	for try, turn := 0, 0; ctx.Err() == nil; try++ {
		addr, patience := p.firstBuddy(), 2*(knockEvery+p.trip())
		if try < int(probeTimeout/knockEvery) || try%knocksPerTurn == 0 {
			addr, patience, turn = p.buddy(turn).addr, probeTimeout, turn+1
		}
		tries.Go(func() {
			if p.accepts(ctx, addr, patience) {
				first.Do(func() { p.turnTo(addr); answered() })
			}
		})
		wait.Sleep(ctx, knockEvery)
	}
}

// accepts knocks for the control connection and the first for segments at once.
func (p *peer) accepts(ctx context.Context, addr string, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var data sync.WaitGroup
	defer data.Wait()
	data.Go(func() { p.data.first().Accepts(ctx, addr) })
	return p.control.Accepts(ctx, addr)
}

// runUp has a gateway's new connection begin to find its rate, which it does only as
// bytes pass. The first segments can't be asked for until offers have come, two round trips later.
func (p *peer) runUp(ctx context.Context) {
	p.mu.Lock()
	gateway := p.place == p.gateway
	p.mu.Unlock()
	if gateway {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		_, _ = getRunUp.Call(ctx, p.data.first(), p.buddy(0).addr, nil) // Segments come without it too.
	}
}

func serveRunUp(context.Context, *rpc.Empty) (*rpc.Bulk, error) {
	return &rpc.Bulk{Parts: [][]byte{make([]byte, runUpBytes)}}, nil
}

func (p *peer) probe(ctx context.Context, addr string) bool {
	const remembered = 64 // five idle minutes, after which a route that has become longer is believed
	wasInReach := p.reachable()
	trip, err := ping(ctx, p.control, addr, probeTimeout)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.pass(addr)
		if wasInReach { // Otherwise it may have begun before a heal, and says nothing of calls begun since.
			p.silence()
			p.heard, p.silence = context.WithCancel(ctx)
		}
		if p.lost.IsZero() {
			p.lost = time.Now()
		}
		return false
	}
	p.lost = time.Time{}
	p.trips = append(p.trips[max(0, len(p.trips)-remembered):], trip)
	wait.Wake(p.outbox.wake)
	return true
}

func ping(ctx context.Context, c *rpc.Client, addr string, timeout time.Duration) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	_, err := rpc.Ping.Call(ctx, c, addr, &rpc.Empty{})
	return time.Since(start), err
}
