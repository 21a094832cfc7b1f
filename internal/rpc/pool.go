package rpc

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	maxIdlePerAddr = 64
	// A node dials each other node on nodeDials connections at a time. Otherwise the calls
	// that pile up at a busy site each start a handshake, which keeps it busy for good.
	// A dial that gets no answer keeps its turn only for dialTurn.
	nodeDials, dialTurn = 1, 2 * time.Second
	// An idle connection is closed after one or two sweeps, before its server would close it.
	sweepEvery = idleTimeout / 4
	// The reply to a cancelled call is awaited for lingerTime, and thrown away if it has at most lingerBytes.
	// Most lost a race against another node, and closing their connections makes handshakes when a site is busiest.
	lingerTime, lingerBytes = time.Second, 4 << 20
)

// pool makes HTTP/1.1 calls on the caller's own goroutine. Most calls in a site
// are tiny, and net/http's client hands each to two more goroutines.
type pool struct {
	dial        func(ctx context.Context, network, addr string) (net.Conn, error)
	dialsAtOnce int      // to each address
	lines       sync.Map // of *line, by address

	mu   sync.Mutex
	idle map[string][]*pooled // by address, the last used last
	// sweeping says that a sweep is due.
	sweeping bool
}

type pooled struct {
	net.Conn
	replies *bufio.Reader
	used    time.Time
	// interrupted receives once a call's end has set the deadline.
	interrupted chan struct{}
}

func (p *pool) exchange(ctx context.Context, addr, path string, request message, room room) ([]byte, error) {
	if c := p.take(addr); c != nil {
		reply, answered, err := p.call(ctx, c, addr, path, request, room)
		if answered || ctx.Err() != nil {
			return reply, err
		}
		// It may have died while it was idle, and then so have those that were idle for longer.
		p.drop(func(at string, other *pooled) bool { return at == addr && other.used.Before(c.used) })
	}
	fresh, err := p.connect(ctx, addr)
	if err != nil {
		return nil, err
	}
	reply, _, err := p.call(ctx, fresh, addr, path, request, room)
	return reply, err
}

// line is where the calls to one address wait for a connection.
type line struct {
	turns chan struct{} // holds an element for each dial that has its turn
	freed chan *pooled  // unbuffered
}

func (p *pool) line(addr string) *line {
	found, ok := p.lines.Load(addr)
	if !ok {
		found, _ = p.lines.LoadOrStore(addr, &line{make(chan struct{}, p.dialsAtOnce), make(chan *pooled)})
	}
	return found.(*line)
}

// connect opens a connection, or takes one that comes free first. The new one then
// goes to the pool, as it does if ctx ends, so that callers with little patience
// still get through to a node that greets a crowd.
func (p *pool) connect(ctx context.Context, addr string) (*pooled, error) {
	l, failed := p.line(addr), make(chan error, 1)
	opened, left := make(chan *pooled), make(chan struct{})
	defer close(left)
	for turns := l.turns; ; turns = nil {
		select {
		case c := <-opened:
			return c, nil
		case c := <-l.freed:
			return c, nil
		case err := <-failed:
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		case turns <- struct{}{}:
		}
		go func() {
			endTurn := sync.OnceFunc(func() { <-l.turns })
			defer time.AfterFunc(dialTurn, endTurn).Stop()
			conn, err := p.dial(context.WithoutCancel(ctx), "tcp", addr)
			if endTurn(); err != nil {
				failed <- err
				return
			}
			c := &pooled{Conn: conn, replies: bufio.NewReader(conn), interrupted: make(chan struct{}, 1)}
			select {
			case opened <- c:
			case <-left:
				p.put(addr, c)
			}
		}()
	}
}

// call reports whether a reply began. It gives c back to the pool, or closes it.
func (p *pool) call(ctx context.Context, c *pooled, addr, path string, request message, room room) (reply []byte, answered bool, err error) {
	undisturbed := context.AfterFunc(ctx, func() {
		_ = c.SetDeadline(time.Unix(1, 0)) // It fails only on a closed connection.
		c.interrupted <- struct{}{}
	})
	sendErr := send(c, path, request) // A node that stopped reading may yet have said why.
	var resp *http.Response
	_, err = c.replies.Peek(1)
	silent := errors.Is(err, os.ErrDeadlineExceeded)
	if err == nil {
		resp, err = http.ReadResponse(c.replies, nil) //nolint:bodyclose // It is read to its end, or the connection is closed.
	}
	if answered = err == nil; answered {
		reply, err = readReply(resp, addr, room)
	}
	sound := answered && sendErr == nil && atEnd(resp)
	if !undisturbed() {
		<-c.interrupted
		_ = c.SetDeadline(time.Time{})
	}
	switch {
	case sound:
		p.put(addr, c)
		return reply, true, err
	case silent && sendErr == nil && errors.Is(ctx.Err(), context.Canceled):
		go p.linger(addr, c)
	default:
		_ = c.Close()
	}
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	return reply, answered, err
}

// linger gives c back to the pool once the reply that nobody wants has passed, or else closes it.
func (p *pool) linger(addr string, c *pooled) {
	_ = c.SetDeadline(time.Now().Add(lingerTime))  // Reading reports a closed connection.
	resp, err := http.ReadResponse(c.replies, nil) //nolint:bodyclose // as in call
	if err == nil {
		_, err = io.Copy(io.Discard, io.LimitReader(resp.Body, lingerBytes))
	}
	if err == nil && atEnd(resp) && c.SetDeadline(time.Time{}) == nil {
		p.put(addr, c)
	} else {
		_ = c.Close()
	}
}

// atEnd reports whether the connection is ready for another call.
func atEnd(resp *http.Response) bool {
	n, err := resp.Body.Read(make([]byte, 1))
	return n == 0 && err == io.EOF && !resp.Close
}

func send(c net.Conn, path string, request message) error {
	w := batchWriters.Get().(*bufio.Writer)
	w.Reset(c)
	for _, text := range []string{
		"POST ", path, " HTTP/1.1\r\nHost: meshvault\r\nContent-Type: " + mediaType + "\r\nContent-Length: ",
		strconv.FormatInt(request.size(), 10), "\r\n\r\n",
	} {
		_, _ = w.WriteString(text) // Flush reports the first error.
	}
	for _, part := range request {
		_, _ = w.Write(part)
	}
	err := w.Flush()
	w.Reset(nil)
	batchWriters.Put(w)
	return err
}

func (p *pool) take(addr string) (c *pooled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if idle := p.idle[addr]; len(idle) > 0 {
		c = idle[len(idle)-1]
		p.idle[addr] = slices.Delete(idle, len(idle)-1, len(idle))
	}
	return c
}

func (p *pool) put(addr string, c *pooled) {
	select {
	case p.line(addr).freed <- c:
		return
	default:
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle[addr]) == maxIdlePerAddr {
		_ = c.Close()
		return
	}
	c.used, p.idle[addr] = time.Now(), append(p.idle[addr], c)
	if !p.sweeping {
		p.sweeping = true
		time.AfterFunc(sweepEvery, p.sweep)
	}
}

func (p *pool) sweep() {
	p.drop(func(_ string, c *pooled) bool { return time.Since(c.used) > sweepEvery })
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sweeping = len(p.idle) > 0; p.sweeping {
		time.AfterFunc(sweepEvery, p.sweep)
	}
}

// drop closes the idle connections that match.
func (p *pool) drop(match func(addr string, c *pooled) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, idle := range p.idle {
		p.idle[addr] = slices.DeleteFunc(idle, func(c *pooled) bool {
			doomed := match(addr, c)
			if doomed {
				_ = c.Close()
			}
			return doomed
		})
		if len(p.idle[addr]) == 0 {
			delete(p.idle, addr)
		}
	}
}
