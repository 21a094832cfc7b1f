package rpctest

import (
	"context"
	"net"
	"sync"
	"syscall"
)

// backlog is how many connections may wait to be accepted, as on Linux.
const backlog = 4096

// network joins listeners and diallers in memory. A goroutine that waits for a
// socket would stop the clock of testing/synctest, and one that waits here does not.
type network struct {
	mu        sync.Mutex
	listeners map[string]*listener // by address
}

type address string

func (address) Network() string  { return "memory" }
func (a address) String() string { return string(a) }

func (n *network) listen(_ context.Context, addr string) (net.Listener, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[addr] != nil {
		return nil, &net.OpError{Op: "listen", Addr: address(addr), Err: syscall.EADDRINUSE}
	}
	n.listeners[addr] = &listener{n, addr, make(chan net.Conn, backlog)}
	return n.listeners[addr], nil
}

func (n *network) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[addr]
	if l == nil || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial", Addr: address(addr), Err: syscall.ECONNREFUSED}
	}
	up, down := newStream(), newStream()
	l.waiting <- &conn{in: up, out: down, local: address(addr), remote: "caller"}
	return &conn{in: down, out: up, local: "caller", remote: address(addr)}, nil
}

type listener struct {
	network *network
	addr    string
	waiting chan net.Conn
}

func (l *listener) Addr() net.Addr { return address(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.waiting; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

// Close frees the address, and ends the connections that were not accepted.
func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.addr] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.addr)
	close(l.waiting)
	for c := range l.waiting {
		_ = c.Close()
	}
	return nil
}
