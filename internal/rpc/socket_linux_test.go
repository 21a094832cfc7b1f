package rpc

import (
	"context"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnAcceptedConnectionCanUseTheBufferThatItIsGiven(t *testing.T) {
	listener := must(Listen(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	dialled := must(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer dialled.Close()
	accepted := must(listener.Accept())
	defer accepted.Close()

	var buffer, window int
	control(accepted, func(socket uintptr) {
		tuneForWAN(socket)
		buffer = must(unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_RCVBUF))
		window = must(unix.GetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP))
	})
	if buffer < wanWindow {
		t.Skip("this process may not force a buffer, so the kernel tunes the window")
	}
	if window < buffer/2 {
		t.Errorf("a buffer of %d bytes has a window of at most %d", buffer, window)
	}
}

// Linux counts a closed window as silence, so the limit is also how long a client may pause in a download.
func TestADoorsUserMayPauseForOverAMinute(t *testing.T) {
	listener := must(Listen(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	dialled := must(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer dialled.Close()
	accepted := must(listener.Accept())
	defer accepted.Close()

	control(accepted, dropWhenSilent)
	Authenticated(context.WithValue(t.Context(), connKey{}, &acceptedConn{conn: conn{socket: &socket{Conn: accepted}}}), "web")
	control(accepted, func(socket uintptr) {
		if ms := must(unix.GetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)); ms <= 60_000 {
			t.Errorf("the kernel resets the connection after %d ms", ms)
		}
	})
}
