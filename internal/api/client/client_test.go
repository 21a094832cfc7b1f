package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/test/virtual"
)

var which = rpc.Method[rpc.Empty, int]{Path: "/which", Allow: rpc.Hosts}

// node answers with its index, after asking its behaviour.
type node struct {
	*rpctest.Server
	paused    atomic.Bool
	unready   atomic.Bool
	calls     atomic.Int32
	behaviour atomic.Pointer[func() error]
}

// start serves a site in memory, for a test on virtual time.
func start(t *testing.T, behaviour func() error) (*client.Site, []*node) {
	site, nodes := startIn(t, rpctest.NewMemoryMesh(t), behaviour)
	endsInTime(t)
	return site, nodes
}

// endsInTime fails a test that has waited out a limit of an hour, which tests set where the client must not wait.
func endsInTime(t *testing.T) {
	began := time.Now()
	t.Cleanup(func() {
		if took := time.Since(began); took > time.Minute {
			t.Errorf("the test took %v", took)
		}
	})
}

func startIn(t *testing.T, mesh *rpctest.Mesh, behaviour func() error) (*client.Site, []*node) {
	var nodes []*node
	var addrs []string
	for i, name := range []string{"s-1", "s-2", "s-3"} {
		n := &node{Server: mesh.Serve("s", name)}
		n.behaviour.Store(&behaviour)
		hold := func(ctx context.Context) {
			if n.paused.Load() {
				<-ctx.Done()
			}
		}
		api.Ping.Handle(n.Mux, func(ctx context.Context, _ *rpc.Empty) (*api.PingResponse, error) {
			hold(ctx)
			return &api.PingResponse{Ready: !n.unready.Load(), Problem: "it says why"}, nil
		})
		n.Mux.Readiness(func() bool {
			hold(t.Context())
			return !n.unready.Load()
		})
		which.Handle(n.Mux, func(ctx context.Context, _ *rpc.Empty) (*int, error) {
			n.calls.Add(1)
			hold(ctx)
			return &i, (*n.behaviour.Load())()
		})
		nodes = append(nodes, n)
		addrs = append(addrs, n.Addr)
	}
	site := client.New("s", mesh.Client(mesh.Host("h"), rpc.Options{Site: "s"}), addrs)
	site.Timing.Check, site.Timing.Stall = 20*time.Millisecond, 2*rpc.Heartbeat
	site.Timing.FirstContact = site.Timing.Patience
	return site, nodes
}

func fine() error { return nil }

func TestDeadAndPausedNodesAreAvoided(t *testing.T) {
	for live := range 3 {
		virtual.Run(t, "", func(t *testing.T) {
			site, nodes := start(t, fine)
			nodes[(live+1)%3].Stop()
			paused := nodes[(live+2)%3]
			paused.paused.Store(true)
			site.Timing.Stall = time.Second
			for range 20 {
				if got, err := client.Call(t.Context(), site, which, nil); err != nil || *got != live {
					t.Fatal(got, err)
				}
			}
			if calls := paused.calls.Load(); calls > 2 {
				t.Errorf("the paused node was tried %d times", calls)
			}
		})
	}
}

func TestSlowCallOutlastsPatience(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		site, _ := start(t, func() error { time.Sleep(time.Second); return nil })
		site.Timing.Patience, site.Timing.FirstContact, site.Timing.Stall = time.Millisecond, time.Millisecond, time.Hour
		if _, err := client.Call(t.Context(), site, which, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestElectionAndBusySiteAreWaitedOut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		site, _ := start(t, func() error {
			if n := calls.Add(1); n < 8 {
				return rpc.Errorf([]rpc.Code{rpc.Busy, rpc.Unavailable, rpc.Unavailable}[n%3], "not now")
			}
			return nil
		})
		if _, err := client.Call(t.Context(), site, which, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestASiteWithTooManyNodesDownIsLeftWithoutTheUsualPatience(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		site, _ := start(t, func() error { return rpc.Errorf(rpc.NodesDown, "3 of its 6 nodes are down") })
		site.Timing.Outage, site.Timing.Patience, site.Timing.FirstContact = time.Millisecond, time.Hour, time.Hour
		if _, err := client.Call(t.Context(), site, which, nil); !errors.Is(err, client.ErrUnreachable) || !strings.Contains(err.Error(), "3 of its 6") {
			t.Error(err)
		}
	})
}

func TestAnOldMachinesRefusalDoesNotEndTheWaitForTheOthers(t *testing.T) {
	retired := func() error { return rpc.Errorf(rpc.Retired, "these are the old machines") }
	for _, code := range []rpc.Code{rpc.Busy, rpc.Unavailable} {
		virtual.Run(t, string(code), func(t *testing.T) {
			site, nodes := start(t, retired)
			site.Timing = site.Timing.LastResort()
			nodes[1].Stop()
			nodes[2].behaviour.Store(new(func() error {
				if nodes[0].calls.Load() == 0 || nodes[2].calls.Load() < 5 {
					return rpc.Errorf(code, "not yet")
				}
				return nil
			}))
			site.SetLive([]string{nodes[0].Addr})
			if got, err := client.Call(t.Context(), site, which, nil); err != nil || *got != 2 {
				t.Fatal(got, err)
			}
		})
	}
	virtual.Run(t, "a retired site is left once each node has said so or is gone", func(t *testing.T) {
		site, nodes := start(t, retired)
		site.Timing.Outage, site.Timing.Patience = time.Hour, time.Hour
		nodes[1].Stop()
		if _, err := client.Call(t.Context(), site, which, nil); rpc.CodeOf(err) != rpc.Retired || nodes[0].calls.Load()+nodes[2].calls.Load() != 2 {
			t.Fatal(err, nodes[0].calls.Load(), nodes[2].calls.Load())
		}
	})
}

func TestRefusalIsFinal(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		site, _ := start(t, func() error { calls.Add(1); return rpc.Errorf(rpc.Denied, "no") })
		site.Timing.Stall = time.Hour
		if _, err := client.Call(t.Context(), site, which, nil); rpc.CodeOf(err) != rpc.Denied || calls.Load() != 1 {
			t.Errorf("%v after %d calls", err, calls.Load())
		}
	})
}

func TestUnreachable(t *testing.T) {
	for name, fail := range map[string]func(*client.Site, *node){
		"stopped":   func(s *client.Site, n *node) { n.Stop(); s.Timing.FirstContact = time.Hour },
		"paused":    func(s *client.Site, n *node) { n.paused.Store(true); s.Timing.Patience = 300 * time.Millisecond },
		"no quorum": func(s *client.Site, _ *node) { s.Timing.Patience = 300 * time.Millisecond },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			site, nodes := start(t, func() error { return rpc.Errorf(rpc.Unavailable, "no leader") })
			for _, n := range nodes {
				fail(site, n)
			}
			_, err := client.Call(t.Context(), site, which, nil)
			if !errors.Is(err, client.ErrUnreachable) || errors.Is(err, client.ErrCrowded) != (name != "stopped") {
				t.Error(err)
			}
		})
	}
}

func TestASiteThatCannotServeIsLeftEarly(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		site, nodes := start(t, func() error {
			if calls.Add(1) == 1 {
				return nil
			}
			return rpc.Errorf(rpc.Unavailable, "not now")
		})
		site.Timing.Patience = time.Hour
		if _, err := client.Call(t.Context(), site, which, nil); err != nil {
			t.Fatal(err)
		}
		nodes[0].Stop()
		nodes[1].paused.Store(true)
		nodes[2].unready.Store(true)
		if _, err := client.Call(t.Context(), site, which, nil); !errors.Is(err, client.ErrUnreachable) || errors.Is(err, client.ErrCrowded) || !strings.Contains(err.Error(), "it says why") {
			t.Error(err)
		}
	})
}

func TestASiteThatSaysWhyIsNotCalledOverloaded(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		site, nodes := start(t, func() error { return rpc.Errorf(rpc.Unavailable, "not now") })
		for _, n := range nodes {
			n.unready.Store(true)
		}
		if _, err := client.Call(t.Context(), site, which, nil); err == nil || !strings.HasSuffix(err.Error(), "it says why") {
			t.Error(err)
		}
	})
}

func TestOneUnreadyNodeIsNoOutage(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var serving atomic.Bool
		site, nodes := start(t, func() error {
			if !serving.Load() {
				return rpc.Errorf(rpc.Unavailable, "not now")
			}
			return nil
		})
		site.Timing.Outage = time.Second
		time.AfterFunc(2*time.Second, func() { serving.Store(true) })
		nodes[0].unready.Store(true)
		if _, err := client.Call(t.Context(), site, which, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestAReadThatEndsBeforeItsPinOpensLeavesNone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		site, nodes := start(t, fine)
		site.Timing.Stall = time.Hour
		ctx, finish := context.WithCancel(t.Context())
		defer finish()
		var open atomic.Int32
		for _, n := range nodes {
			api.Renew.Handle(n.Mux, func(context.Context, *api.RenewRequest) (*api.RenewResponse, error) {
				open.Add(1)
				finish()
				time.Sleep(50 * time.Millisecond)
				return &api.RenewResponse{}, nil
			})
			api.End.Handle(n.Mux, func(context.Context, *api.EndRequest) (*rpc.Empty, error) {
				open.Add(-1)
				return nil, nil
			})
		}
		if release, err := site.Pin(ctx, record.ID{1}); err == nil {
			release()
		}
		if open.Load() != 0 {
			t.Errorf("%d pins are left open", open.Load())
		}
	})
}

func TestConcurrentCallsSpreadOverNodes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var arrived, done sync.WaitGroup
		arrived.Add(6)
		site, nodes := start(t, func() error { arrived.Done(); arrived.Wait(); return nil })
		site.Timing.Stall = time.Hour
		for range 6 {
			done.Go(func() { _, _ = client.Call(t.Context(), site, which, nil) })
		}
		done.Wait()
		for i, n := range nodes {
			if n.calls.Load() != 2 {
				t.Errorf("node %d got %d calls", i, n.calls.Load())
			}
		}
	})
}

// awaitingSites returns a maker of sites that answer Await.
func awaitingSites(t *testing.T) func(string, func() (*api.AwaitResponse, error)) *client.Site {
	mesh := rpctest.NewMemoryMesh(t)
	endsInTime(t)
	return func(name string, await func() (*api.AwaitResponse, error)) *client.Site {
		server := mesh.Serve(name, name+"-1")
		api.Await.Handle(server.Mux, func(context.Context, *api.AwaitRequest) (*api.AwaitResponse, error) { return await() })
		return client.New(name, mesh.Client(mesh.Host("h"), rpc.Options{Site: name}), []string{server.Addr})
	}
}

func TestAWaitDoesNotCountOnASiteThatHasLostTheSnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		site := awaitingSites(t)
		lacks := func() (*api.AwaitResponse, error) { return nil, rpc.Errorf(rpc.NotFound, "it is not listed") }
		wiped := site("a", lacks)
		if listed, err := wiped.Await(t.Context(), &api.SnapshotInfo{ID: [32]byte{1}}, 2, site("c", lacks)); !errors.Is(err, client.ErrSnapshotGone) {
			t.Errorf("with no copy left, the wait ends with %v, %v", listed, err)
		}

		var asked atomic.Int32
		other := site("b", func() (*api.AwaitResponse, error) {
			return &api.AwaitResponse{Done: true, Sites: []string{"a", "b", "c"}[:min(1+asked.Add(1), 3)]}, nil
		})
		if listed, err := wiped.Await(t.Context(), &api.SnapshotInfo{ID: [32]byte{1}}, 2, other); err != nil || strings.Join(listed, " ") != "b c" {
			t.Errorf("with a copy elsewhere, the wait ends with %v, %v", listed, err)
		}
	})
}

func TestAWaitForOtherSitesOutlastsItsOwn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		site := awaitingSites(t)
		var asked atomic.Int32
		away := site("a", func() (*api.AwaitResponse, error) { return nil, rpc.Errorf(rpc.Unavailable, "it is stopping") })
		other := site("b", func() (*api.AwaitResponse, error) {
			if asked.Add(1) == 1 {
				return nil, rpc.Errorf(rpc.NotFound, "it has not arrived")
			}
			return &api.AwaitResponse{Done: true, Sites: []string{"a", "b"}}, nil
		})
		away.Timing.Patience, other.Timing.Patience = 0, 0
		if listed, err := away.Await(t.Context(), &api.SnapshotInfo{ID: [32]byte{1}}, 2, other); err != nil || len(listed) != 2 {
			t.Errorf("the wait ends with %v, %v", listed, err)
		}
	})
}

func TestAPausedRackCostsANewClientSecondsWhereverItBegins(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mesh := rpctest.NewMemoryMesh(t)
		var addrs []string
		for i := range 12 {
			server := mesh.Serve("s", fmt.Sprint("s-", i))
			api.Ping.Handle(server.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
				return &api.PingResponse{Ready: true}, nil
			})
			which.Handle(server.Mux, func(context.Context, *rpc.Empty) (*int, error) { return &i, nil })
			addrs = append(addrs, server.Addr)
		}
		dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
			if slices.Contains(addrs[:4], addr) {
				unanswered, _ := net.Pipe()
				context.AfterFunc(t.Context(), func() { _ = unanswered.Close() })
				return unanswered, nil
			}
			return mesh.Dial(ctx, network, addr)
		}
		var calls sync.WaitGroup
		for range 4 * len(addrs) {
			time.Sleep(time.Microsecond) // The time chooses the first node.
			c := rpc.NewClient(mesh.Host("h"), rpc.Options{Site: "s", Dial: dial})
			t.Cleanup(c.Close)
			site := client.New("s", c, addrs)
			calls.Go(func() {
				began := time.Now()
				if _, err := client.Call(t.Context(), site, which, nil); err != nil || time.Since(began) > 10*time.Second {
					t.Errorf("a call took %v: %v", time.Since(began), err)
				}
			})
		}
		calls.Wait()
	})
}
