package network

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// window is how much may be unread before a write waits.
const window = 32 << 20

// segment is some bytes of a stream, or with none its end.
type segment struct {
	data    []byte
	arrives time.Time
}

// pipe is one direction of a connection. It has one reader and one writer at a
// time. They wait on timers, so that delivery needs no goroutine.
type pipe struct {
	from, to *Host

	unsent, sent             []segment
	unsentBytes, unreadBytes int
	// lastArrival keeps the stream in order. A stall moves it ahead.
	lastArrival time.Time
	onLink      bool // It waits for its turn on the link.
	// lostAgain are the times at which packets will be lost after a timeout.
	lostAgain []time.Time
	// resent counts those that have passed, and delivered is what that was when the pipe was last empty.
	resent, delivered uint32

	reading, writing side
}

// side is one end of a pipe.
type side struct {
	wake     *time.Timer
	deadline time.Time
	// err is what it gets from failsAt on.
	err     error
	failsAt time.Time
}

func newPipe(from, to *Host) *pipe {
	return &pipe{from: from, to: to, reading: side{wake: time.NewTimer(0)}, writing: side{wake: time.NewTimer(0)}}
}

func (s *side) fail(after time.Duration, err error) {
	if at := time.Now().Add(after); s.err == nil || at.Before(s.failsAt) {
		s.err, s.failsAt = err, at
		s.wake.Reset(0)
	}
}

func (s *side) check(op string) error {
	switch now := time.Now(); {
	case s.err != nil && !now.Before(s.failsAt):
		return &net.OpError{Op: op, Net: "tcp", Err: s.err}
	case !s.deadline.IsZero() && !now.Before(s.deadline):
		return &net.OpError{Op: op, Net: "tcp", Err: os.ErrDeadlineExceeded}
	}
	return nil
}

// wait blocks until there is news, or the side fails, or until a time that is not zero.
func (s *side) wait(until time.Time) {
	for _, t := range [...]time.Time{s.deadline, s.failsAt} {
		if until.IsZero() || !t.IsZero() && t.Before(until) {
			until = t
		}
	}
	s.wake.Stop()
	if !until.IsZero() {
		s.wake.Reset(time.Until(until))
	}
	<-s.wake.C
}

func (s *side) setDeadline(t time.Time) error {
	s.deadline = t
	s.wake.Reset(0)
	return nil
}

// sendBuffer returns how much may have yet to leave before a write waits. It is scaled with the link.
func (p *pipe) sendBuffer() int {
	if p.from.Site == p.to.Site {
		return 4 << 20
	}
	return max(4<<10, int(p.from.network.links[p.from.Site][p.to.Site].shape.BytesPerSecond()/50))
}

func (p *pipe) queue(data []byte) {
	p.unsent = append(p.unsent, segment{data: data})
	p.unsentBytes += len(data)
	p.unreadBytes += len(data)
	p.send()
}

// send starts what is unsent on its way, unless the way is cut.
func (p *pipe) send() {
	n := p.from.network
	switch {
	case len(p.unsent) == 0 || p.onLink || n.isCut(p.from, p.to):
	case p.from.Site == p.to.Site || n.Chatter > 0 && p.unsentBytes <= n.Chatter:
		p.depart(p.unsentBytes)
	default:
		n.links[p.from.Site][p.to.Site].join(p)
	}
}

// depart moves up to so many bytes past the link.
func (p *pipe) depart(most int) {
	if arrives := time.Now().Add(p.from.network.delay(p.from, p.to)); arrives.After(p.lastArrival) {
		p.lastArrival = arrives
	}
	if len(p.sent) == 0 {
		p.reading.wake.Reset(0)
	}
	for len(p.unsent) > 0 && (most > 0 || len(p.unsent[0].data) == 0) {
		data := p.unsent[0].data
		if len(data) > most {
			data, p.unsent[0].data = data[:most], data[most:]
		} else {
			p.unsent[0], p.unsent = segment{}, p.unsent[1:]
		}
		most -= len(data)
		p.unsentBytes -= len(data)
		p.sent = append(p.sent, segment{data, p.lastArrival})
	}
	p.writing.wake.Reset(0)
}

// conn is one end of a connection.
type conn struct {
	id      int // negative at the end that accepted
	in, out *pipe
	closed  bool
}

func (c *conn) Read(into []byte) (n int, err error) {
	p := c.in
	for {
		if err := p.reading.check("read"); err != nil || len(into) == 0 {
			return 0, err
		}
		if len(p.sent) == 0 {
			p.reading.wait(time.Time{})
		} else if next := p.sent[0].arrives; next.After(time.Now()) {
			p.reading.wait(next)
		} else {
			break
		}
	}
	for n < len(into) && len(p.sent) > 0 && len(p.sent[0].data) > 0 && !p.sent[0].arrives.After(time.Now()) {
		copied := copy(into[n:], p.sent[0].data)
		n += copied
		if p.sent[0].data = p.sent[0].data[copied:]; len(p.sent[0].data) == 0 {
			p.sent[0], p.sent = segment{}, p.sent[1:]
		}
	}
	if n == 0 {
		return 0, io.EOF
	}
	if p.unreadBytes > window {
		p.writing.wake.Reset(0)
	}
	p.unreadBytes -= n
	return n, nil
}

func (c *conn) Write(data []byte) (int, error) {
	p := c.out
	for p.writing.check("write") == nil && (p.unsentBytes > p.sendBuffer() || p.unreadBytes > window) {
		p.writing.wait(time.Time{})
	}
	if err := p.writing.check("write"); err != nil || len(data) == 0 {
		return 0, err
	}
	for _, trouble := range p.from.network.troubles {
		stall, reset := (*trouble)(p.from, p.to)
		if reset {
			c.abort(0, syscall.ECONNRESET)
			return len(data), nil
		}
		if until := time.Now().Add(stall); until.After(p.lastArrival) {
			p.lastArrival = until
		}
	}
	p.suffer(len(data))
	p.queue(bytes.Clone(data))
	return len(data), nil
}

// Close lets the peer read what has been written, however late that arrives.
func (c *conn) Close() error {
	if c.closed {
		return net.ErrClosed
	}
	host := c.out.from
	c.closed = true
	c.in.reading.fail(0, net.ErrClosed)
	c.out.writing.fail(0, net.ErrClosed)
	c.out.queue(nil)
	if !host.network.isCut(host, c.out.to) {
		c.in.writing.fail(max(time.Until(c.out.lastArrival), host.network.delay(host, c.out.to)), syscall.EPIPE)
	}
	delete(host.conns, c.id)
	if c.out.to.conns[-c.id] == nil {
		delete(host.network.conns, max(c.id, -c.id))
	}
	return nil
}

// abort loses all that has not been sent, and has both ends fail after a time.
func (c *conn) abort(after time.Duration, err error) {
	for _, p := range []*pipe{c.in, c.out} {
		p.unsent, p.unsentBytes = nil, 0
		p.reading.fail(after, err)
		p.writing.fail(after, err)
	}
}

func (c *conn) LocalAddr() net.Addr  { return tcpAddr(cmp.Or(c.out.from.Address, clientAddress)) }
func (c *conn) RemoteAddr() net.Addr { return tcpAddr(cmp.Or(c.out.to.Address, clientAddress)) }

const clientAddress = "127.0.0.1:1"

func (c *conn) SetReadDeadline(t time.Time) error  { return c.in.reading.setDeadline(t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.out.writing.setDeadline(t) }

func (c *conn) SetDeadline(t time.Time) error {
	return cmp.Or(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}
