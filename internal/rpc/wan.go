package rpc

import (
	"net"
	"net/http"
	"syscall"
	"time"
)

// wanWindow covers 1 Gbit/s over a round trip of half a second.
const wanWindow = 64 << 20

// A connection between sites is dropped when its other end has been silent for
// wanSilence. Unless it is Quiet, it is pinged after wanIdle of that.
const wanSilence, wanIdle = 10 * time.Second, 4 * time.Second

// defaultBuffer is the usual limit on a socket's send buffer.
const defaultBuffer = 4 << 20

// wanHTTP2 configures both ends of a connection between sites.
func wanHTTP2() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          1000,
		StrictMaxConcurrentRequests:   true,
		MaxReadFrameSize:              batchBytes,
		MaxReceiveBufferPerConnection: wanWindow,
		MaxReceiveBufferPerStream:     wanWindow,
	}
}

// control calls f with the socket of a connection, unless that is closed.
func control(c net.Conn, f func(socket uintptr)) {
	if tcp, ok := c.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(f)
		}
	}
}

// keepAlive notices within half a minute a peer that vanished in silence.
func keepAlive() net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 5 * time.Second, Count: 4}
}
