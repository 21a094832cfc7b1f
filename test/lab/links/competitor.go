package links

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Competitors are TCP flows of someone else, which send as fast as CUBIC lets them.
type Competitors struct {
	received atomic.Int64
	conns    []net.Conn
	running  sync.WaitGroup
}

// Compete starts that many flows from one site to another. The link must not be cut.
func (n *Network) Compete(ctx context.Context, from, to, flows int) (*Competitors, error) {
	var listener net.Listener
	if err := n.At(to, func() (err error) {
		listener, err = new(net.ListenConfig).Listen(ctx, "tcp", n.Address(to)+":0")
		return err
	}); err != nil {
		return nil, err
	}
	defer listener.Close()
	c := &Competitors{}
	c.conns = make([]net.Conn, 2*flows)
	var dials errgroup.Group
	for i := range flows {
		dials.Go(func() error {
			return n.At(from, func() (err error) {
				c.conns[i], err = dialCUBIC(ctx, listener.Addr().String())
				return err
			})
		})
	}
	err := dials.Wait()
	for i := flows; i < len(c.conns) && err == nil; i++ {
		c.conns[i], err = listener.Accept()
	}
	if err != nil {
		c.Stop()
		return nil, fmt.Errorf("start a CUBIC flow: %w", err)
	}
	for i := range flows {
		c.running.Go(func() { flood(c.conns[i]) })
		c.running.Go(func() { _, _ = io.Copy(counter{&c.received}, c.conns[flows+i]) }) // It ends with Stop.
	}
	return c, nil
}

func dialCUBIC(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) {
			err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
		})
		return errors.Join(closed, err)
	}}
	return dialer.DialContext(ctx, "tcp", addr)
}

// flood writes until the connection is closed.
func flood(c net.Conn) {
	for zeros := make([]byte, 64<<10); ; {
		if _, err := c.Write(zeros); err != nil {
			return
		}
	}
}

type counter struct{ total *atomic.Int64 }

func (c counter) Write(p []byte) (int, error) {
	c.total.Add(int64(len(p)))
	return len(p), nil
}

// Received returns the payload that has arrived so far.
func (c *Competitors) Received() int64 { return c.received.Load() }

// Stop ends the flows, and drops what they have not sent.
func (c *Competitors) Stop() {
	for _, conn := range c.conns {
		if tcp, open := conn.(*net.TCPConn); open {
			_, _ = tcp.SetLinger(0), tcp.Close()
		}
	}
	c.running.Wait()
}
