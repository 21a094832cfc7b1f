package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

type note struct {
	rpc.Bulk
	Text string
	When time.Time
}

var echo = rpc.Method[note, note]{Path: "/echo", Allow: rpc.MeshNodes | rpc.Hosts, MaxBytes: 16 << 20, Aligned: true}

func serveEcho(server *rpctest.Server) {
	echo.Handle(server.Mux, func(ctx context.Context, req *note) (*note, error) {
		switch req.Text {
		case "full":
			return nil, fmt.Errorf("store: %w", rpc.Errorf(rpc.Full, "no room"))
		case "panic":
			panic("bug")
		case "hang":
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return req, nil
	})
}

// eachTransport runs a test over the pool, the WAN connection and the local path.
func eachTransport(t *testing.T, test func(t *testing.T, client *rpc.Client, server *rpctest.Server)) {
	t.Helper()
	for _, name := range []string{"lan", "wan", "local"} {
		t.Run(name, func(t *testing.T) {
			mesh := rpctest.NewMesh(t)
			server := mesh.Serve("a", "a-1")
			serveEcho(server)
			client := server.Client
			if name != "local" {
				client = mesh.Client(mesh.Node("b", "b-1"), rpc.Options{Site: "a", WAN: name == "wan"})
			}
			test(t, client, server)
		})
	}
}

func TestMessagesArriveIntact(t *testing.T) {
	data := make([]byte, 5<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	eachTransport(t, func(t *testing.T, client *rpc.Client, server *rpctest.Server) {
		var calls sync.WaitGroup
		for _, size := range []int{0, 1, 4000, 16 << 10, 16<<10 + 1, 64<<10 - 1, 64 << 10, 256 << 10, 256<<10 + 1, len(data)} {
			calls.Go(func() {
				req := &note{Text: "not UTF-8: \xff", When: time.Unix(1, 2)}
				req.Parts = [][]byte{data[:size/3], nil, data[size/3 : size]}
				got, err := echo.Call(t.Context(), client, server.Addr, req)
				if err != nil || got.Text != req.Text || !got.When.Equal(req.When) || !bytes.Equal(got.Bytes(), data[:size]) {
					t.Errorf("%d bytes came back changed; error: %v", size, err)
				}
			})
		}
		calls.Wait()
	})
}

func TestErrorsKeepTheirCode(t *testing.T) {
	eachTransport(t, func(t *testing.T, client *rpc.Client, server *rpctest.Server) {
		for want, req := range map[rpc.Code]*note{
			rpc.Full:     {Text: "full"},
			rpc.Internal: {Text: "panic"},
			rpc.Invalid:  {Bulk: rpc.Bulk{Parts: [][]byte{make([]byte, 17<<20)}}},
		} {
			if _, err := echo.Call(t.Context(), client, server.Addr, req); rpc.CodeOf(err) != want {
				t.Errorf("got %s (%v), want %s", rpc.CodeOf(err), err, want)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := echo.Call(ctx, client, server.Addr, &note{Text: "hang"})
		if rpc.CodeOf(err) != rpc.Unavailable || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a call past its deadline returned %v", err)
		}
	})
}

func TestPooledConnectionSurvivesRestart(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	client := mesh.Client(mesh.Host("web"), rpc.Options{Site: "a"})
	for range 20 {
		if _, err := rpc.Ping.Call(t.Context(), client, server.Addr, nil); err != nil {
			t.Fatal(err)
		}
		server.Restart()
	}
	server.Stop()
	if _, err := rpc.Ping.Call(t.Context(), client, server.Addr, nil); rpc.CodeOf(err) != rpc.Unavailable {
		t.Fatalf("a stopped server returned %v", err)
	}
}

func BenchmarkConnect(b *testing.B) {
	mesh := rpctest.NewMesh(b)
	server, host := mesh.Serve("a", "a-1"), mesh.Host("web")
	for b.Loop() {
		client := rpc.NewClient(host, rpc.Options{Site: "a"})
		if _, err := rpc.Ping.Call(b.Context(), client, server.Addr, nil); err != nil {
			b.Fatal(err)
		}
		client.Close()
	}
}

func TestAnAbandonedCallLeavesItsReplyToNobody(t *testing.T) {
	eachTransport(t, func(t *testing.T, client *rpc.Client, server *rpctest.Server) {
		for i := range 300 {
			hasty, cancel := context.WithTimeout(t.Context(), time.Duration(i)*time.Microsecond)
			_, _ = echo.Call(hasty, client, server.Addr, &note{Text: "abandoned"})
			cancel()
			if got, err := echo.Call(t.Context(), client, server.Addr, &note{Text: "wanted"}); err != nil || got.Text != "wanted" {
				t.Fatalf("the next call got %v, %v", got, err)
			}
		}
	})
}
