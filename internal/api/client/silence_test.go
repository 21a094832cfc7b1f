package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// path is a host's way to a site, on which dials and arriving bytes can be held up.
type path struct {
	*client.Site
	rpc *rpc.Client
	// Dials, and the bytes of old and of new connections, wait until these times.
	dials, oldBytes, newBytes atomic.Pointer[time.Time]
	// trickle is how long each read takes, and work each call.
	trickle, work atomic.Int64
}

func hold(at *atomic.Pointer[time.Time], d time.Duration) { at.Store(new(time.Now().Add(d))) }

func heldUp(ctx context.Context, at *atomic.Pointer[time.Time]) bool {
	until := at.Load()
	return until != nil && !wait.Sleep(ctx, time.Until(*until))
}

type heldConn struct {
	net.Conn
	path   *path
	until  *atomic.Pointer[time.Time]
	closed context.Context //nolint:containedctx // Read has no other.
	close  context.CancelFunc
}

func (c heldConn) Read(p []byte) (int, error) {
	if heldUp(c.closed, c.until) || !wait.Sleep(c.closed, time.Duration(c.path.trickle.Load())) {
		return 0, net.ErrClosed
	}
	return c.Conn.Read(p)
}

func (c heldConn) SetDeadline(t time.Time) error {
	if !t.IsZero() && time.Until(t) < 0 { // The call has been given up.
		c.close()
	}
	return c.Conn.SetDeadline(t)
}

func (c heldConn) Close() error {
	c.close()
	return c.Conn.Close()
}

func newPath(t *testing.T, mesh *rpctest.Mesh, site string, nodes int) *path {
	p := &path{}
	var addrs []string
	for i := range nodes {
		n := mesh.Serve(site, site+"-"+string(rune('a'+i)))
		api.Ping.Handle(n.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
			return &api.PingResponse{Ready: true}, nil
		})
		which.Handle(n.Mux, func(ctx context.Context, _ *rpc.Empty) (*int, error) {
			wait.Sleep(ctx, time.Duration(p.work.Load()))
			return &i, nil
		})
		addrs = append(addrs, n.Addr)
	}
	p.rpc = rpc.NewClient(mesh.Host("h"), rpc.Options{Site: site, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if heldUp(ctx, &p.dials) {
			return nil, ctx.Err()
		}
		conn, err := mesh.Dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		held := heldConn{Conn: conn, path: p, until: &p.oldBytes}
		if p.newBytes.Load() != nil {
			held.until = &p.newBytes
		}
		held.closed, held.close = context.WithCancel(t.Context())
		return held, nil
	}})
	t.Cleanup(p.rpc.Close)
	p.Site = client.New(site, p.rpc, addrs)
	return p
}

func (p *path) pause(d time.Duration) {
	hold(&p.oldBytes, d)
	hold(&p.newBytes, d)
}

func (p *path) silence(d time.Duration) {
	p.pause(d)
	hold(&p.dials, d)
}

func TestOnlyASilentSiteIsLeftWithinSeconds(t *testing.T) {
	const long = 25 * time.Second
	for name, c := range map[string]struct {
		fault func(site, other *path)
		// says is part of the error. Without it the call must succeed.
		says string
	}{
		"every packet is lost":       {func(site, _ *path) { site.silence(long) }, "it takes no connection"},
		"and no connection was open": {func(site, _ *path) { site.rpc.Close(); site.silence(long) }, "it takes no connection"},
		"every node is paused":       {func(site, _ *path) { site.pause(long) }, "seem paused"},
		"a short outage":             {func(site, _ *path) { site.silence(5 * time.Second) }, ""},
		"a crowd of handshakes":      {func(site, _ *path) { site.rpc.Close(); hold(&site.newBytes, long) }, ""},
		"a busy site":                {func(site, _ *path) { site.work.Store(int64(2 * time.Minute)); hold(&site.newBytes, time.Hour) }, ""},
		"a slow line":                {func(site, _ *path) { site.trickle.Store(int64(4 * time.Second)) }, ""},
		"the host's own line is down": {func(site, other *path) {
			site.silence(long + time.Second)
			other.silence(long)
		}, ""},
	} {
		for size, nodes := range map[string]int{"small": 3, "large": 12} {
			virtual.Run(t, name+" at a "+size+" site", func(t *testing.T) {
				mesh := rpctest.NewMemoryMesh(t)
				site, other := newPath(t, mesh, "s", nodes), newPath(t, mesh, "o", 3)
				site.Others, site.Timing = []*client.Site{other.Site}, site.Timing.LastResort()
				if _, err := client.Call(t.Context(), site.Site, which, nil); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Second)
				c.fault(site, other)
				began := time.Now()
				_, err := client.Call(t.Context(), site.Site, which, nil)
				took := time.Since(began)
				if c.says == "" && err != nil {
					t.Errorf("after %v: %v", took, err)
				} else if c.says != "" && (!errors.Is(err, client.ErrUnreachable) || !strings.Contains(err.Error(), c.says) || took > 7*time.Second) {
					t.Errorf("after %v: %v", took, err)
				}
				time.Sleep(time.Minute) // The pings end.
			})
		}
	}
}

func TestASilentSiteIsNotCalledOverloaded(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		site := newPath(t, rpctest.NewMemoryMesh(t), "s", 3)
		if _, err := client.Call(t.Context(), site.Site, which, nil); err != nil {
			t.Fatal(err)
		}
		site.silence(time.Minute)
		if _, err := client.Call(t.Context(), site.Site, which, nil); err == nil || !strings.HasSuffix(err.Error(), "it takes no connection") {
			t.Error(err)
		}
		time.Sleep(2 * time.Minute) // The pings end.
	})
}

func TestASilentSiteIsLeftOnlyForOneThatCanTakeTheWork(t *testing.T) {
	for name, can := range map[string]bool{"another can": true, "no other can": false} {
		virtual.Run(t, name, func(t *testing.T) {
			mesh := rpctest.NewMemoryMesh(t)
			site, other := newPath(t, mesh, "s", 3), newPath(t, mesh, "o", 3)
			site.Others, site.Fallbacks = []*client.Site{other.Site}, []*client.Site{other.Site}
			ctx := client.LeavingOnlyFor(t.Context(), func(string) bool { return can })
			if _, err := client.Call(ctx, site.Site, which, nil); err != nil {
				t.Fatal(err)
			}
			site.silence(20 * time.Second)
			if _, err := client.Call(ctx, site.Site, which, nil); errors.Is(err, client.ErrUnreachable) != can || err != nil && !can {
				t.Errorf("the call ends with %v", err)
			}
			time.Sleep(time.Minute) // The pings end.
		})
	}
}

func TestACallOutlastsItsFailuresWhileOtherRepliesFillTheLine(t *testing.T) {
	large := rpc.Method[rpc.Empty, []byte]{Path: "/large", Allow: which.Allow, Effect: which.Effect, ServedBy: which.ServedBy, Audit: which.Audit}
	for name, flowing := range map[string]bool{"replies arrive": true, "none does": false} {
		virtual.Run(t, name, func(t *testing.T) {
			mesh := rpctest.NewMemoryMesh(t)
			n, eases := mesh.Serve("s", "s-a"), time.Now().Add(2*time.Minute)
			api.Ping.Handle(n.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
				return &api.PingResponse{Ready: true}, nil
			})
			large.Handle(n.Mux, func(context.Context, *rpc.Empty) (*[]byte, error) { return new(make([]byte, 1<<20)), nil })
			which.Handle(n.Mux, func(context.Context, *rpc.Empty) (*int, error) {
				if time.Now().Before(eases) {
					return nil, rpc.Errorf(rpc.Unavailable, "connection reset")
				}
				return new(0), nil
			})
			caller := rpc.NewClient(mesh.Host("h"), rpc.Options{Site: "s", Dial: mesh.Dial})
			defer caller.Close()
			site := client.New("s", caller, []string{n.Addr})
			go func() {
				for flowing && time.Now().Before(eases) && wait.Sleep(t.Context(), 5*time.Second) {
					_, _ = client.Call(t.Context(), site, large, nil)
				}
			}()
			if _, err := client.Call(t.Context(), site, which, nil); (err == nil) != flowing {
				t.Errorf("the call ends with %v", err)
			}
			time.Sleep(time.Minute) // The pings end.
		})
	}
}
