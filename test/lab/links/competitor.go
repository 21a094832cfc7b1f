package links

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// competitorMark is the type of service in the competitors' packets, by which the links count them apart.
const competitorMark = 0x20

// competitors are TCP flows of someone else, which send as fast as CUBIC lets them.
type competitors struct {
	conns   []net.Conn
	running sync.WaitGroup
}

// Compete starts that many CUBIC flows from one site to another. The link must not be cut.
func (n *Network) Compete(ctx context.Context, from, to, flows int) (stop func(), err error) {
	var listener net.Listener
	if err := n.At(to, func() (err error) {
		listener, err = (&net.ListenConfig{Control: asCompetitor}).Listen(ctx, "tcp", n.Address(to)+":0")
		return err
	}); err != nil {
		return nil, err
	}
	defer listener.Close()
	c := &competitors{}
	c.conns = make([]net.Conn, 2*flows)
	var dials errgroup.Group
	for i := range flows {
		dials.Go(func() error {
			return n.At(from, func() (err error) {
				c.conns[i], err = (&net.Dialer{Control: asCompetitor}).DialContext(ctx, "tcp", listener.Addr().String())
				return err
			})
		})
	}
	err = dials.Wait()
	for i := flows; i < len(c.conns) && err == nil; i++ {
		c.conns[i], err = listener.Accept()
	}
	if err != nil {
		c.stop()
		return nil, fmt.Errorf("start a CUBIC flow: %w", err)
	}
	for i := range flows {
		c.running.Go(func() { flood(c.conns[i]) })
		c.running.Go(func() { _, _ = io.Copy(io.Discard, c.conns[flows+i]) }) // It ends with stop.
	}
	return c.stop, nil
}

func asCompetitor(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic"),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TOS, competitorMark),
		)
	})
	return errors.Join(closed, err)
}

// flood writes until the connection is closed.
func flood(c net.Conn) {
	for zeros := make([]byte, 64<<10); ; {
		if _, err := c.Write(zeros); err != nil {
			return
		}
	}
}

// stop ends the flows, and drops what they have not sent.
func (c *competitors) stop() {
	for _, conn := range c.conns {
		if tcp, open := conn.(*net.TCPConn); open {
			_, _ = tcp.SetLinger(0), tcp.Close()
		}
	}
	c.running.Wait()
}
