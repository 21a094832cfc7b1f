package rpc

import "net"

// Dismiss resets the connections of hosts and operators, who then repeat their calls at another node.
// They would wait for as long as anything at all trickles in from this one.
func (m *Mux) Dismiss() {
	for c := range m.dismissable.Range {
		conn := c.(*acceptedConn)
		dropUnsentOnClose(conn.socket.Conn)
		_ = conn.Close()
	}
}

// dropUnsentOnClose has the kernel reset a connection when it is closed, or its process ends.
func dropUnsentOnClose(c net.Conn) {
	if tcp, ok := c.(interface{ SetLinger(seconds int) error }); ok {
		_ = tcp.SetLinger(0) // It fails only if the connection is closed already.
	}
}
