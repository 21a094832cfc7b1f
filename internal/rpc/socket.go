package rpc

import (
	"net"
	"syscall"
	"time"
)

// wanWindow covers 1 Gbit/s over a round trip of half a second.
const wanWindow = 64 << 20

// defaultBuffer is the usual limit on a socket's send buffer.
const defaultBuffer = 4 << 20

// control calls f with the socket of a connection, unless that is closed.
func control(c net.Conn, f func(socket uintptr)) {
	if tcp, ok := c.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(f)
		}
	}
}

// A peer that vanished in silence is noticed after silenceLimit, whether or not data is on its way.
// Linux applies the limit for data to keepalive probes too, so a shorter one would override their count.
const (
	keepAliveIdle, keepAliveInterval, keepAliveCount = 10 * time.Second, 5 * time.Second, 4

	silenceLimit = keepAliveIdle + keepAliveCount*keepAliveInterval
)

func dropWhenSilent(socket uintptr) { dropAfter(socket, silenceLimit) }

func keepAlive() net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: keepAliveIdle, Interval: keepAliveInterval, Count: keepAliveCount}
}
