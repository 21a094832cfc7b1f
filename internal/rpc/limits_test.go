package rpc_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/trust"
)

func TestEachRoleGetsOnlyItsOwnMethods(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	from := func(site string, role trust.Role) *trust.Credentials {
		return mesh.Issue(trust.Identity{Role: role, Site: site, Name: "x"})
	}
	callers := map[*trust.Credentials]rpc.Access{
		mesh.Node("a", "a-2"):     rpc.SiteNodes | rpc.MeshNodes,
		mesh.Node("b", "b-1"):     rpc.MeshNodes,
		mesh.Admin():              rpc.MeshAdmins | rpc.Admins,
		from("a", trust.Admin):    rpc.Admins,
		from("b", trust.Admin):    rpc.Restorers,
		from("b", trust.Restorer): rpc.Restorers,
		from("b", trust.Viewer):   rpc.Viewers,
		from("b", trust.Host):     rpc.Hosts,
		from("b", trust.Token):    rpc.Tokens,
		mesh.Issue(trust.Identity{Role: trust.Admin, Site: "a", Name: "expired", Expires: time.Now().Add(-time.Minute)}): 0,
	}
	for bit := range 8 {
		allow := rpc.Access(1) << bit
		method := rpc.Method[rpc.Empty, rpc.Empty]{Path: fmt.Sprint("/", allow), Allow: allow}
		method.Handle(server.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) { return nil, nil })
		for creds, access := range callers {
			want := rpc.Denied
			if access&allow != 0 {
				want = ""
			}
			if _, err := method.Call(t.Context(), mesh.Client(creds, rpc.Options{}), server.Addr, nil); rpc.CodeOf(err) != want {
				t.Errorf("%s calling a method for %08b got %v", creds.Identity(), allow, err)
			}
		}
	}
}

func TestClientRefusesTheWrongServer(t *testing.T) {
	mesh, other := rpctest.NewMesh(t), rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	if _, err := rpc.Ping.Call(t.Context(), mesh.Client(mesh.Admin(), rpc.Options{Site: "b"}), server.Addr, nil); err == nil || !strings.Contains(err.Error(), "not of b") {
		t.Errorf("another site's node gave %v", err)
	}
	if _, err := rpc.Ping.Call(t.Context(), other.Client(other.Admin(), rpc.Options{Site: "a"}), server.Addr, nil); !errors.Is(err, trust.ErrForeign) {
		t.Errorf("another mesh's node gave %v", err)
	}
}

// dialFrames opens a connection on which the test speaks for itself. It shows creds unless they are nil.
func dialFrames(t *testing.T, mesh *rpctest.Mesh, server *rpctest.Server, creds *trust.Credentials) net.Conn {
	t.Helper()
	config := mesh.Admin().ClientTLS("a", nil)
	config.GetClientCertificate, config.NextProtos = nil, []string{"meshvault/4"}
	if creds != nil {
		config.GetClientCertificate = creds.ClientTLS("", nil).GetClientCertificate
	}
	c, err := tls.Dial("tcp", server.Addr, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func requestFrame(path string, size int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{'Q', byte(len(path))}, uint32(size)), path...)
}

// awaitFrame returns the kind and label of the next frame that is one of kinds, or "closed".
func awaitFrame(c net.Conn, kinds string) string {
	for header := make([]byte, 6); ; {
		if _, err := io.ReadFull(c, header); err != nil {
			return "closed"
		}
		label := make([]byte, header[1])
		if _, err := io.ReadFull(c, label); err == nil && strings.Contains(kinds, string(header[0])) {
			return string(header[0]) + string(label)
		}
	}
}

func TestServerRefusesStrangersAndNonsense(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	serveEcho(server)
	send := func(creds *trust.Credentials, data []byte) string {
		c := dialFrames(t, mesh, server, creds)
		_, _ = c.Write(data) // The answer shows a failure too.
		return awaitFrame(c, "RF")
	}
	request := func(body string) []byte { return append(requestFrame(echo.Path, len(body)), body...) }
	empty, flood := request("\xa0"), request("\xa1\x61x\x9a\x00\x10\x00\x01"+strings.Repeat("\x00", 1<<20+1))
	host := mesh.Host("web")
	for name, c := range map[string]struct{ got, want string }{
		"a host":           {send(host, empty), "R"},
		"no credential":    {send(nil, empty), "Fdenied"},
		"another mesh":     {send(rpctest.NewMesh(t).Host("web"), empty), "closed"},
		"not a request":    {send(host, make([]byte, 6)), "closed"},
		"four gigabytes":   {send(host, requestFrame(echo.Path, 1<<32-1)), "Finvalid"},
		"not CBOR":         {send(host, request("\xff")), "Finvalid"},
		"a million values": {send(host, flood), "Finvalid"},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %q, want %q", name, c.got, c.want)
		}
	}
}

func TestANodeOfAnotherProtocolVersionIsRefused(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	oldNode := httptest.NewUnstartedServer(http.NotFoundHandler())
	oldNode.TLS = server.Creds.ServerTLS()
	certificate, err := oldNode.TLS.GetCertificate(nil)
	if err != nil {
		t.Fatal(err)
	}
	oldNode.TLS.Certificates = []tls.Certificate{*certificate}
	oldNode.StartTLS()
	defer oldNode.Close()
	for _, wan := range []bool{false, true} {
		_, err = rpc.Ping.Call(t.Context(), mesh.Client(server.Creds, rpc.Options{WAN: wan}), oldNode.Listener.Addr().String(), nil)
		if rpc.CodeOf(err) != rpc.Unavailable || !errors.Is(err, rpc.ErrVersion) {
			t.Errorf("a call to an old node got %v", err)
		}
	}
}

func TestAnOpenConnectionCarriesNothingToANodeThatIsRevoked(t *testing.T) {
	for _, wan := range []bool{false, true} {
		mesh := rpctest.NewMesh(t)
		honest, stolen := mesh.Serve("a", "a-1"), mesh.Serve("a", "a-2")
		var revoked atomic.Bool
		honest.Mux.Guard(func(id trust.Identity) error {
			if revoked.Load() && id.Name == "a-2" {
				return rpc.Errorf(rpc.Denied, "revoked")
			}
			return nil
		})
		var told atomic.Int32
		stolen.Mux.Observe(func(rpc.Outcome) { told.Add(1) })
		client := mesh.Client(honest.Creds, rpc.Options{WAN: wan, Local: honest.Mux})
		if _, err := rpc.Ping.Call(t.Context(), client, stolen.Addr, nil); err != nil {
			t.Fatal(err)
		}
		revoked.Store(true)
		_, toStolen := rpc.Ping.Call(t.Context(), client, stolen.Addr, nil)
		_, fromStolen := rpc.Ping.Call(t.Context(), stolen.Client, honest.Addr, nil)
		if rpc.CodeOf(toStolen) != rpc.Unavailable || rpc.CodeOf(fromStolen) != rpc.Unavailable || told.Load() > 1 {
			t.Errorf("calls got %v and %v, and %d arrived", toStolen, fromStolen, told.Load())
		}
	}
}

func TestAHandlerLearnsThatItsCallerHasGone(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	ended := make(chan struct{})
	echo.Handle(server.Mux, func(ctx context.Context, _ *note) (*note, error) {
		<-ctx.Done()
		close(ended)
		return nil, ctx.Err()
	})
	c := dialFrames(t, mesh, server, mesh.Host("web"))
	if _, err := c.Write(append(requestFrame(echo.Path, 1), 0xa0)); err != nil || awaitFrame(c, "+") != "+" {
		t.Fatal("no heartbeat came:", err)
	}
	_ = c.Close()
	<-ended
}

func TestCallsQueueWithinTheBudget(t *testing.T) {
	const callers, reserve = 100, 32 << 20
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	method := rpc.Method[rpc.Empty, rpc.Empty]{Path: "/work", Allow: rpc.Hosts, Reserve: reserve, Work: rpc.Transfer}
	var running atomic.Int64
	proceed := make(chan struct{})
	method.Handle(server.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) {
		defer running.Add(-1)
		if n := running.Add(1); n*reserve > 256<<20 {
			t.Errorf("%d calls ran at once", n)
		}
		<-proceed
		return nil, nil
	})
	var calls sync.WaitGroup
	for i := range callers {
		client := mesh.Client(mesh.Host(fmt.Sprint("host-", i)), rpc.Options{})
		calls.Go(func() {
			if _, err := method.Call(t.Context(), client, server.Addr, nil); err != nil {
				t.Error(err)
			}
		})
	}
	for running, waiting := 0, 0; running+waiting < callers && !t.Failed(); running, waiting = server.Mux.Load() {
		time.Sleep(time.Millisecond)
	}
	if _, err := rpc.Ping.Call(t.Context(), mesh.Client(mesh.Host("late"), rpc.Options{}), server.Addr, nil); err != nil {
		t.Errorf("a ping behind a full queue got %v", err)
	}
	close(proceed)
	calls.Wait()
}

func TestACallThatNeedsAllItsShareDoesNotWaitForALongSmallOne(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server, client := mesh.Serve("a", "a-1"), mesh.Client(mesh.Admin(), rpc.Options{})
	long := rpc.Method[rpc.Empty, rpc.Empty]{Path: "/long", Allow: rpc.Admins}
	large := rpc.Method[rpc.Bulk, rpc.Empty]{Path: "/large", Allow: rpc.Admins, MaxBytes: 80 << 20, Reserve: 1 << 30}
	begun := make(chan struct{})
	long.Handle(server.Mux, func(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
		close(begun)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	large.Handle(server.Mux, func(context.Context, *rpc.Bulk) (*rpc.Empty, error) { return &rpc.Empty{}, nil })
	go func() { _, _ = long.Call(t.Context(), client, server.Addr, nil) }()
	<-begun
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := large.Call(ctx, client, server.Addr, &rpc.Bulk{Parts: [][]byte{make([]byte, 70<<20)}}); err != nil {
		t.Error(err)
	}
}

func TestSlowSendersDoNotStopOthers(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	upload := rpc.Method[note, note]{Path: "/upload", Allow: rpc.Hosts, Reserve: 64 << 20, Work: rpc.Transfer}
	upload.Handle(server.Mux, func(_ context.Context, req *note) (*note, error) { return req, nil })
	for i := range 20 {
		c := dialFrames(t, mesh, server, mesh.Host(fmt.Sprint("slow-", i)))
		if _, err := c.Write(requestFrame(upload.Path, 1_000_000)); err != nil || awaitFrame(c, "[") != "[" {
			t.Fatal("the call was not admitted:", err)
		}
	}
	if _, err := upload.Call(t.Context(), mesh.Client(mesh.Host("fast"), rpc.Options{}), server.Addr, nil); err != nil {
		t.Fatal(err)
	}
}

func TestListenOnAnAddressOfAnotherMachine(t *testing.T) {
	for _, addr := range []string{"192.0.2.1:0", "node-a.example:0"} {
		listener, err := rpc.Listen(t.Context(), addr)
		if err != nil {
			t.Fatal(err)
		}
		if bound := listener.Addr().(*net.TCPAddr); !bound.IP.IsUnspecified() {
			t.Errorf("for %s it bound %s", addr, bound)
		}
		_ = listener.Close()
	}
}
