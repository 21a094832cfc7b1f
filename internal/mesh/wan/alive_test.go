package wan

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestTrafficExplainsOnlyLostProbesAndOnlyForAWhile(t *testing.T) {
	here := rpctest.NewMesh(t).Serve("a", "a-1")
	for name, c := range map[string]struct {
		err           error
		lost, silence time.Duration
		want          bool
	}{
		"probes are lost":        {context.DeadlineExceeded, ProbeTimeout, time.Second, true},
		"a connection has died":  {syscall.ECONNRESET, ProbeTimeout, time.Second, true},
		"the link is cut":        {context.DeadlineExceeded, ProbeTimeout / 2, 3 * ProbeTimeout / 2, false},
		"it works one way":       {context.DeadlineExceeded, lostToTraffic, 0, false},
		"the site has stopped":   {syscall.ECONNREFUSED, ProbeTimeout, 0, false},
		"it has another version": {rpc.ErrVersion, ProbeTimeout, 0, false},
	} {
		l := New(here.Creds, here.Mux, "b")
		l.SetNodes([]string{"b-1"}, 0)
		l.missed("b-1", true, rpc.Errorf(rpc.Unavailable, "%w", c.err))
		l.lost = time.Now().Add(-c.lost)
		if got := l.Alive(c.silence); got != c.want {
			t.Errorf("%s: alive: %v", name, got)
		}
	}
}

func TestProbesThatAreCutShortAfterAHandshakeGetMoreTime(t *testing.T) {
	t.Parallel()
	mesh := rpctest.NewMesh(t)
	here, there := mesh.Serve("a", "a-1"), mesh.Serve("b", "b-1")
	there.Mux.Intercept(func(ctx context.Context, _ rpc.Request, _ func() error) error {
		<-ctx.Done()
		return ctx.Err()
	})
	l := New(here.Creds, here.Mux, "b")
	l.SetNodes([]string{there.Addr}, 0)
	l.lost = time.Now().Add(-ProbeTimeout)
	for deadline := time.Now().Add(time.Minute); l.slowness() == 1; l.hangUp() {
		if _, alive, _ := l.probe(t.Context(), there.Addr); alive || time.Now().After(deadline) {
			t.Fatalf("alive: %v, and the next probe gets no more time", alive)
		}
	}
}
