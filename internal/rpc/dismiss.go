package rpc

// Dismiss resets the connections of hosts and operators, who then repeat their calls at another node.
// They would wait for as long as anything at all trickles in from this one.
func (m *Mux) Dismiss() {
	for c := range m.dismissable.Range {
		conn := c.(*acceptedConn)
		if tcp, ok := conn.socket.Conn.(interface{ SetLinger(seconds int) error }); ok {
			_ = tcp.SetLinger(0) // It drops what the kernel has yet to send, and fails only if that is done.
		}
		_ = conn.Close()
	}
}
