package rpc

import (
	"net"

	"golang.org/x/sys/unix"
)

// deliveryRate returns the bytes a second at which the peer's kernel has lately taken
// a connection's data, or zero if that is unknown. No wait for a processor is part of it.
func deliveryRate(c net.Conn) (rate uint64) {
	control(c, func(socket uintptr) {
		if info, ok := tcpOption[unix.TCPInfo](socket, unix.TCP_INFO); ok {
			rate = info.Delivery_rate
		}
	})
	return rate
}
