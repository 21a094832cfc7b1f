package rpc

import (
	"bufio"
	"context"
)

// Prepare opens one more connection to addr, for a call that is soon to come.
// Unlike a ping, it leaves the connection free as soon as the handshake ends.
// A failure is left for that call to meet. It is not for a WAN client.
func (c *Client) Prepare(ctx context.Context, addr string) {
	if conn, err := c.pool.dial(ctx, "tcp", addr); err == nil {
		c.pool.put(addr, &pooled{Conn: conn, replies: bufio.NewReader(conn), interrupted: make(chan struct{}, 1)})
	}
}
