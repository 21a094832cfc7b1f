package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// attempt is a call at one node.
type attempt struct {
	call     *call
	node     *node
	began    time.Time
	withdraw context.CancelFunc
	// delivered says that the node has the whole of a large request, and unready what its last heartbeat said.
	delivered, unready atomic.Bool
	// sent says that the request is on a connection, and not waiting for a handshake.
	sent atomic.Bool
	// beaten says that a heartbeat has come. None does while the start of the request is being lost.
	beaten atomic.Bool
	// stalled belongs to the call's goroutine.
	stalled bool
}

// event is news from an attempt: its end, or a change in its node's health.
type event struct {
	attempt *attempt
	ended   bool
	resp    any
	err     error
	healthy bool
}

// run makes the attempt, and reports on it until it ends.
func (a *attempt) run(ctx context.Context) {
	defer a.withdraw()
	site := a.call.site
	result := make(chan event, 1)
	go func() {
		defer a.call.invoking.Done()
		resp, err := a.call.invoke(rpc.WithTrace(ctx, a.trace()), a.node.addr)
		site.release(a.node)
		result <- event{attempt: a, ended: true, resp: resp, err: err}
	}()

	check := time.NewTicker(site.Timing.Check)
	defer check.Stop()
	heard, healthy := a.began, true
	// Silence is counted in checks, so that time in which this process did not run is left out.
	var silence time.Duration
	for {
		select {
		case e := <-result:
			a.report(ctx, e)
			return
		case <-check.C:
		}
		if latest := site.rpc.Heard(a.node.addr); latest.After(heard) {
			site.noteSilence(silence)
			heard, silence = latest, 0
		} else {
			silence += site.Timing.Check
		}
		unready := a.unready.Load() || !a.beaten.Load() && site.saidUnready(a.node, a.began)
		// A node that has stalled must be heard again, not merely get more patience.
		if well := !unready && (silence == 0 || healthy && silence < site.stall(a.node)); well != healthy {
			healthy = well
			a.report(ctx, event{attempt: a, healthy: healthy})
		}
	}
}

func (a *attempt) trace() *rpc.Trace {
	return &rpc.Trace{
		Sent:      func() { a.sent.Store(true) },
		Heartbeat: func(ready bool) { a.unready.Store(!ready); a.beaten.Store(true) },
		Received: func(took time.Duration, rate uint64) {
			a.call.site.noteRate(rate)
			a.delivered.Store(true)
			a.call.lineFree(max(took, 1))
		},
	}
}

func (a *attempt) report(ctx context.Context, e event) {
	select {
	case a.call.events <- e:
	case <-ctx.Done():
	}
}
