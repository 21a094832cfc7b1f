package client_test

import (
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

// blackHole returns an address that ignores attempts to connect, as a dead site's
// does: that of a listener whose queue is full.
func blackHole(t *testing.T) string {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	raw, err := listener.SyscallConn()
	check(err)
	check(raw.Control(func(fd uintptr) { check(syscall.Listen(int(fd), 0)) }))
	first, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	t.Cleanup(func() { _, _ = first.Close(), listener.Close() })
	return listener.Addr().String()
}

func TestASiteThatTakesNoConnectionIsLeftOnceAnotherDoes(t *testing.T) {
	t.Parallel()
	alive, _ := startIn(t, rpctest.NewMesh(t), fine)
	mesh := rpctest.NewMesh(t)
	dead := client.New("d", mesh.Client(mesh.Host("h"), rpc.Options{Site: "d"}), []string{blackHole(t)})
	dead.Timing.FirstContact, dead.Timing.Patience, dead.Fallbacks = time.Hour, time.Hour, []*client.Site{alive}
	if _, err := client.Call(t.Context(), dead, which, nil); !errors.Is(err, client.ErrUnreachable) || !strings.Contains(err.Error(), "accepts a connection") {
		t.Error(err)
	}
}
