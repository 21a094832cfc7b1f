package rpc_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meshvault/internal/rpc"
	"meshvault/internal/rpc/rpctest"
	"meshvault/internal/trust"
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

func TestServerRefusesStrangersAndNonsense(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	serveEcho(server)
	post := func(creds *trust.Credentials, version int, body string) int {
		config := mesh.Admin().ClientTLS("a", nil)
		config.GetClientCertificate = nil
		if creds != nil {
			config.GetClientCertificate = creds.ClientTLS("", nil).GetClientCertificate
		}
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		resp, err := client.Post("https://"+server.Addr+echo.Path, fmt.Sprint("application/vnd.meshvault.", version), strings.NewReader(body))
		if err != nil {
			return 0
		}
		defer resp.Body.Close()
		return resp.StatusCode
	}
	const empty = "\xa0"
	flood := "\xa1\x61x\x9a\x00\x10\x00\x01" + strings.Repeat("\x00", 1<<20+1)
	host := mesh.Host("web")
	for name, c := range map[string]struct{ got, want int }{
		"a host":           {post(host, 2, empty), http.StatusOK},
		"no credential":    {post(nil, 2, empty), http.StatusForbidden},
		"another mesh":     {post(rpctest.NewMesh(t).Host("web"), 2, empty), 0},
		"another version":  {post(host, 1, empty), http.StatusServiceUnavailable},
		"not CBOR":         {post(host, 2, "\xff"), http.StatusBadRequest},
		"a million values": {post(host, 2, flood), http.StatusBadRequest},
	} {
		if c.got != c.want {
			t.Errorf("%s: got status %d, want %d", name, c.got, c.want)
		}
	}
}

func TestCallsQueueWithinTheBudget(t *testing.T) {
	const callers, reserve = 100, 32 << 20
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	method := rpc.Method[rpc.Empty, rpc.Empty]{Path: "/work", Allow: rpc.Hosts, Reserve: reserve}
	var running atomic.Int64
	proceed := make(chan struct{})
	method.Handle(server.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) {
		defer running.Add(-1)
		if n := running.Add(1); n*reserve > 384<<20 {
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

func TestSlowSendersDoNotStopOthers(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	upload := rpc.Method[note, note]{Path: "/upload", Allow: rpc.Hosts, Reserve: 64 << 20}
	upload.Handle(server.Mux, func(_ context.Context, req *note) (*note, error) { return req, nil })
	for i := range 20 {
		c, err := tls.Dial("tcp", server.Addr, mesh.Host(fmt.Sprint("slow-", i)).ClientTLS("a", nil))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		fmt.Fprint(c, "POST /upload HTTP/1.1\r\nHost: a\r\nContent-Type: application/vnd.meshvault.2\r\nContent-Length: 1000000\r\nExpect: 100-continue\r\n\r\n")
		// The node asks for the body once it has admitted the call.
		if _, err := io.ReadFull(c, make([]byte, len("HTTP/1.1 100"))); err != nil {
			t.Fatal(err)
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
