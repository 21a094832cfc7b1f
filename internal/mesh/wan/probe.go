package wan

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// ProbeTimeout is how long a node of another site may be silent before its calls fail, unless its answers have lately been slow.
	ProbeTimeout = 3 * time.Second
	// lostToTraffic is how long a link's own traffic may explain that no probe gets through. After that it works only one way, or for other nodes.
	lostToTraffic = time.Minute
	// A site is probed every probeIdle, or every probeBusy while the link is in use.
	probeIdle, probeBusy = 4 * time.Second, 500 * time.Millisecond
	// A gateway probes every probeGateway, so that it has connections for a new route before they are needed.
	probeGateway = 1500 * time.Millisecond
	// redialEvery spaces out the tries at a site that is lost. One in redialsPerTurn goes to another node.
	redialEvery, redialsPerTurn = 200 * time.Millisecond, 5
)

// keepProbing measures the path and keeps the connections to the partner open,
// so that a night does not begin with handshakes.
func (l *Link) keepProbing(ctx context.Context, wg *sync.WaitGroup, answered func()) {
	for open := ""; ctx.Err() == nil; {
		if !l.Reachable() {
			l.hangUp() // After a cut, TCP would wait long before it tried them again.
			l.redial(ctx)
		}
		addr := l.partner(0).addr
		if addr != open {
			l.open(ctx, wg, addr, l.control, l.bulk.clients(1)[0])
		}
		wasReachable := l.Reachable()
		s, alive, err := l.probe(ctx, addr)
		if err != nil && alive {
			continue
		}
		if err != nil {
			l.missed(addr, wasReachable, err)
			open = ""
			wait.Sleep(ctx, redialEvery/2)
			continue
		}
		verdict := l.heard(s, addr == open)
		answered()
		if verdict == rerouted {
			l.bulk.replace()
		}
		switch {
		case addr != open || verdict == rerouted:
			l.open(ctx, wg, addr, l.bulk.likely()...)
			open = addr
		case verdict == usual:
			l.rest(ctx)
		}
	}
}

// open connects clients in the background. A call dials again if this fails.
func (l *Link) open(ctx context.Context, wg *sync.WaitGroup, addr string, clients ...*rpc.Client) {
	for _, c := range clients {
		wg.Go(func() { _, _ = ping(ctx, c, addr, ProbeTimeout) })
	}
}

// rest waits until the next probe is due.
func (l *Link) rest(ctx context.Context) {
	began := time.Now()
	if !wait.Nap(ctx, probeBusy, l.probeNow) || time.Since(began) < probeBusy || l.bulk.busy() {
		return
	}
	idle := probeIdle
	if l.gateway.Load() {
		idle = probeGateway
	}
	select {
	case <-ctx.Done():
	case <-l.probeNow:
	case <-l.probeSoon:
	case <-time.After(idle - probeBusy):
	}
}

// heard takes an answer. Its times count only if the connection was open, and so needed no handshake.
func (l *Link) heard(s sample, timed bool) verdict {
	l.bulk.learn(s.window)
	s.busy = l.bulk.busy()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lost = time.Time{}
	if !timed {
		return usual
	}
	return l.path.judge(s)
}

func (l *Link) missed(addr string, wasReachable bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pass(addr)
	l.refused = !mayBeLoss(err)
	if wasReachable { // Otherwise it may have begun before a heal, and says nothing of calls begun since.
		l.silenced()
		l.answering, l.silenced = context.WithCancel(context.Background())
	}
	if l.lost.IsZero() {
		l.lost = time.Now()
	}
}

// mayBeLoss reports whether lost packets can explain an error: the call ran out of time, or one end gave up the connection.
func mayBeLoss(err error) bool {
	return slices.ContainsFunc([]error{context.DeadlineExceeded, syscall.ETIMEDOUT, syscall.ECONNRESET, io.EOF}, func(loss error) bool { return errors.Is(err, loss) })
}

// redial returns once one of the site's nodes accepts connections, and makes that
// the partner. The tries overlap: one that began during the cut would take seconds
// to repeat its first packet. Once the whole site has proved silent, most go to this
// node's first partner, so that after a cut the links have different gateways again.
func (l *Link) redial(ctx context.Context) {
	ctx, accepted := context.WithCancel(ctx)
	defer accepted()
	var tries sync.WaitGroup
	defer tries.Wait()
	var first sync.Once
	for try, turn := 0, 0; ctx.Err() == nil; try++ {
		addr, patience := l.firstPartner(), 2*(redialEvery+l.RoundTrip())
		if try < int(ProbeTimeout/redialEvery) || try%redialsPerTurn == 0 {
			addr, patience, turn = l.partner(turn).addr, ProbeTimeout, turn+1
		}
		tries.Go(func() {
			if l.accepts(ctx, addr, patience) {
				first.Do(func() { l.turnTo(addr); accepted() })
			}
		})
		wait.Sleep(ctx, redialEvery)
	}
}

// accepts dials for small calls and for bulk at once, since those are what a returning site waits for.
func (l *Link) accepts(ctx context.Context, addr string, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() { l.bulk.clients(1)[0].Accepts(ctx, addr) })
	others.Go(func() { l.control.Accepts(ctx, addr) })
	return l.probes.Accepts(ctx, addr)
}

var errOtherMachines = errors.New("the address leads to the site's other machines")

// probe pings a node. One that does not answer in time is alive all the same if its bulk is still arriving.
func (l *Link) probe(ctx context.Context, addr string) (s sample, alive bool, err error) {
	began := time.Now()
	l.mu.Lock()
	timeout := l.patience.timeout(began)
	l.mu.Unlock()
	s, err = ping(ctx, l.probes, addr, timeout)
	if err == nil && s.superseded != l.ToOldMachines {
		l.hangUp() // A new connection looks the name up again.
		return s, false, errOtherMachines
	}
	took := time.Since(began)
	if alive = err == nil || took >= timeout && l.bulk.quiet(addr) < timeout/2; alive {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.patience.note(time.Now(), took)
		if addr == l.nodeAt(l.passed) {
			l.lost = time.Time{}
		}
	} else if took >= timeout && !l.Reachable() && l.Silence(addr) < took {
		// Its handshake had begun. Without more time, each further node's would be cut short too.
		l.mu.Lock()
		defer l.mu.Unlock()
		l.patience.note(time.Now(), took)
	}
	return s, alive, err
}

func ping(ctx context.Context, c *rpc.Client, addr string, timeout time.Duration) (sample, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	began := time.Now()
	pong, err := rpc.Ping.Call(ctx, c, addr, nil)
	if err != nil {
		return sample{}, err
	}
	there := time.Duration(pong.Started + int64(pong.Uptime) - began.UnixNano())
	return sample{at: began, delays: delays{time.Since(began), there}, clock: pong.Started, window: pong.Window, superseded: pong.Superseded}, nil
}
