package rpctest

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// latency is how long bytes take to arrive. Without any, virtual time would
// stand still for as long as someone makes calls in a loop.
const latency = 200 * time.Microsecond

// conn is one end of a connection in memory. Unlike net.Pipe's, its writes never
// wait: callers hold a mutex while they write, and waiting for a mutex stops virtual time.
type conn struct {
	in, out       *stream
	local, remote address
}

// stream is one direction of a connection.
type stream struct {
	mu                          sync.Mutex
	packets                     []packet
	readerClosed, writerClosed  bool
	readDeadline, writeDeadline time.Time
	changed                     chan struct{} // closed and replaced by each change
}

type packet struct {
	data    []byte
	arrives time.Time
}

func newStream() *stream { return &stream{changed: make(chan struct{})} }

// change calls f under the mutex, and has the readers look again.
func (s *stream) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	close(s.changed)
	s.changed = make(chan struct{})
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }

func (c *conn) Read(p []byte) (int, error) {
	s := c.in
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch {
		case s.readerClosed:
			return 0, net.ErrClosed
		case passed(s.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case s.readable():
			return s.take(p), nil
		case s.writerClosed && len(s.packets) == 0:
			return 0, io.EOF
		}
		s.await()
	}
}

func (s *stream) readable() bool { return len(s.packets) > 0 && passed(s.packets[0].arrives) }

// take moves into p as much as fits of what has arrived.
func (s *stream) take(p []byte) (n int) {
	for n < len(p) && s.readable() {
		first := &s.packets[0]
		copied := copy(p[n:], first.data)
		n += copied
		if first.data = first.data[copied:]; len(first.data) == 0 {
			first.data, s.packets = nil, s.packets[1:]
		}
	}
	return n
}

// await releases the mutex until the next change, arrival or deadline.
func (s *stream) await() {
	var arrival, deadline <-chan time.Time
	if len(s.packets) > 0 {
		arrival = time.After(time.Until(s.packets[0].arrives))
	}
	if !s.readDeadline.IsZero() {
		deadline = time.After(time.Until(s.readDeadline))
	}
	changed := s.changed
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case <-changed:
	case <-arrival:
	case <-deadline:
	}
}

func (c *conn) Write(p []byte) (n int, err error) {
	s := c.out
	s.change(func() {
		switch {
		case s.writerClosed:
			err = net.ErrClosed
		case passed(s.writeDeadline):
			err = os.ErrDeadlineExceeded
		case s.readerClosed:
			err = &net.OpError{Op: "write", Addr: c.remote, Err: syscall.EPIPE}
		case len(p) > 0:
			n, s.packets = len(p), append(s.packets, packet{bytes.Clone(p), time.Now().Add(latency)})
		}
	})
	return n, err
}

func (c *conn) Close() error {
	c.in.change(func() { c.in.readerClosed, c.in.packets = true, nil })
	c.out.change(func() { c.out.writerClosed = true })
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // It never fails.
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.readDeadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writeDeadline = t })
	return nil
}
