package wan

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

func TestASlowProbeGivesTheNextMoreTimeForAWhile(t *testing.T) {
	var p patience
	start := time.Unix(1e9, 0)
	for _, step := range []struct{ at, took, want time.Duration }{
		{0, 600 * ms, ProbeTimeout},
		{time.Second, 2 * time.Second, 8 * time.Second},
		{40 * time.Second, 300 * ms, 8 * time.Second},
		{65 * time.Second, 300 * ms, ProbeTimeout},
		{70 * time.Second, 10 * time.Second, longestProbe},
		{time.Hour, 300 * ms, ProbeTimeout},
	} {
		p.note(start.Add(step.at), step.took)
		if got := p.timeout(start.Add(step.at)); got != step.want {
			t.Errorf("at %v a probe gets %v, want %v", step.at, got, step.want)
		}
	}
}

func TestOnlyRepliesThatMayBeAheadOfACallRenewItsPatience(t *testing.T) {
	var a arrivals
	began := time.Now().Add(-time.Hour)
	a.note(began.Add(time.Second))
	if quiet := a.quiet(began); quiet >= time.Hour {
		t.Errorf("behind a reply that is arriving, it has waited %v in vain", quiet)
	}
	a.note(began.Add(time.Minute))
	if quiet := a.quiet(began); quiet < time.Hour {
		t.Errorf("passed by a later reply, it has waited only %v", quiet)
	}
}

// trickle is an rpc.Pacer that lets a few bytes through at a time. It notes whether a busy machine has held them up.
type trickle struct {
	last   atomic.Int64
	heldUp atomic.Bool
}

func (p *trickle) note() {
	now := time.Now().UnixNano()
	if last := p.last.Swap(now); time.Duration(now-last) > ProbeTimeout/6 {
		p.heldUp.Store(true)
	}
}

func (p *trickle) Admit(_ context.Context, size int, _ rpc.Sending) (int, error) {
	time.Sleep(ProbeTimeout / 50)
	p.note()
	return min(size, 10), nil
}

func TestAReplyThatIsArrivingOutlastsLostProbesAndItsPatience(t *testing.T) {
	long := rpc.Method[rpc.Empty, []byte]{Path: "/long", Allow: rpc.MeshNodes}
	for {
		l, there := linkTo(t, func(context.Context) {})
		var pacer trickle
		var sending atomic.Bool
		long.Handle(there[0].Mux, func(ctx context.Context, _ *rpc.Empty) (*[]byte, error) {
			sending.Store(true)
			rpc.Pace(ctx, &pacer)
			return new(make([]byte, 900)), nil
		})
		there[0].Mux.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			if call.Path == rpc.Ping.Path && sending.Load() {
				<-ctx.Done()
			}
			return handle()
		})
		pacer.last.Store(time.Now().UnixNano())
		_, err := Fetch(t.Context(), l, Transfer{Patience: 3 * ProbeTimeout / 2}, long, nil)
		pacer.note()
		if err == nil {
			return
		}
		if !pacer.heldUp.Load() { // Otherwise the link was right to give up.
			t.Fatal(err)
		}
	}
}
