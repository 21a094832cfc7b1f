package rpc_test

import (
	"context"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/trust"
)

// Otherwise the kernel sends a request that a cut has held up once the line is back, long after its command has ended.
func TestOnlyANodesSocketGoesOnSendingOnceItIsClosed(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	for creds, drops := range map[*trust.Credentials]bool{mesh.Host("web"): true, mesh.Admin(): true, mesh.Node("a", "a-2"): false} {
		var dialled net.Conn
		client := rpc.NewClient(creds, rpc.Options{Dial: func(ctx context.Context, network, addr string) (_ net.Conn, err error) {
			dialled, err = new(net.Dialer).DialContext(ctx, network, addr)
			return dialled, err
		}})
		defer client.Close()
		if _, err := rpc.Ping.Call(t.Context(), client, server.Addr, nil); err != nil {
			t.Fatal(err)
		}
		raw, err := dialled.(*net.TCPConn).SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		linger := new(unix.Linger)
		_ = raw.Control(func(socket uintptr) {
			linger, err = unix.GetsockoptLinger(int(socket), unix.SOL_SOCKET, unix.SO_LINGER)
		})
		if err != nil || (*linger == unix.Linger{Onoff: 1}) != drops {
			t.Errorf("the socket of %s has %+v: %v", creds.Identity(), linger, err)
		}
	}
}
