package expiry_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASiteThatCallsIsNotGoneThoughNoneCanCallIt(t *testing.T) {
	virtual.Test(t, testASiteThatCallsIsNotGoneThoughNoneCanCallIt)
}

func testASiteThatCallsIsNotGoneThoughNoneCanCallIt(t *testing.T) {
	m := start(t, nil)
	m.snapshot()
	m.Cut(m.a, m.c)
	c, witness := m.c.Leader(), m.b.Leader()
	c.Mux.Intercept(func(ctx context.Context, _ rpc.Request, handle func() error) error {
		if rpc.Caller(ctx).Site != "c" {
			return rpc.Errorf(rpc.Unavailable, "no route")
		}
		return handle()
	})
	// These calls stand in for the probes of replication, which this mesh lacks.
	var probing sync.WaitGroup
	probing.Go(func() {
		for probes := m.Client(c.Creds, rpc.Options{}); wait.Sleep(t.Context(), 100*time.Millisecond); {
			_, _ = rpc.Ping.Call(t.Context(), probes, witness.Addr, nil)
		}
	})
	t.Cleanup(probing.Wait)
	for _, s := range []*gossiptest.Site{m.a, m.b} {
		s.Eventually("the loss of contact", func() bool {
			return slices.ContainsFunc(s.Gossip(s.Leader()).Contacts(), func(c gossip.Contact) bool { return c.Site == "c" && !c.Up })
		})
	}
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}}, rpc.Conflict)
}
