package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// Unless it is Quiet, a connection between sites is pinged after pingAfter
// of silence, and dropped if nothing comes within pingPatience.
const pingAfter, pingPatience = 4 * time.Second, 6 * time.Second

var errSilent = errors.New("it has stopped answering")

// multiplexed is the client's end of a connection to another site.
type multiplexed struct {
	// life ends with the connection, for a cause.
	life context.Context //nolint:containedctx // see above
	end  context.CancelCauseFunc
	wake chan struct{}

	mu sync.Mutex
	// calls are those that somebody waits for, and last is the number of the latest.
	calls map[uint32]*pendingCall
	last  uint32
	// unsent are the frames that wait for the writer.
	unsent []unsentFrame
	// open says that it has connected, and closing that it ends with its last call.
	open, closing bool
	// socket is nil until it has connected.
	socket net.Conn
}

type unsentFrame struct {
	kind   frameKind
	number uint32
	path   string
	body   []byte
}

// pendingCall belongs to the connection's reader until done is closed.
type pendingCall struct {
	room   room
	trace  *Trace
	reply  []byte
	filled int
	err    error
	done   chan struct{}
}

func (c *Client) exchangeMultiplexed(ctx context.Context, addr, path string, request message, room room) ([]byte, error) {
	if request.size() > maxMultiplexedRequest {
		return nil, Errorf(Invalid, "a request of %d bytes is too large to send to another site", request.size())
	}
	body := bytes.Join(request, nil) // The writer may outlast a cancelled call. Requests between sites are small.
	for retried := false; ; retried = true {
		call, heard := &pendingCall{room: room, trace: traceOf(ctx), done: make(chan struct{})}, c.Heard(addr)
		m, number, wasOpen := c.beginCall(addr, call, path, body)
		select {
		case <-call.done:
			return call.reply, call.err
		case <-ctx.Done():
			m.abandon(number)
			return nil, ctx.Err()
		case <-m.life.Done():
		}
		select {
		case <-call.done:
			return call.reply, call.err
		default:
		}
		// A connection that said nothing may have died while it was idle.
		if err := context.Cause(m.life); retried || !wasOpen || errors.Is(err, errSilent) || !c.Heard(addr).Equal(heard) {
			return nil, err
		}
	}
}

// beginCall queues a request on the connection to addr, which it opens if there is none.
func (c *Client) beginCall(addr string, call *pendingCall, path string, body []byte) (m *multiplexed, number uint32, wasOpen bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m = c.multiplexed[addr]; m == nil || m.life.Err() != nil {
		m = &multiplexed{wake: make(chan struct{}, 1), calls: map[uint32]*pendingCall{}}
		m.life, m.end = context.WithCancelCause(context.Background())
		c.multiplexed[addr] = m
		go func() { m.end(c.runMultiplexed(addr, m)) }()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.last++
	m.calls[m.last] = call
	m.enqueue(unsentFrame{requestFrame, m.last, path, body})
	return m, m.last, m.open
}

// enqueue needs the mutex.
func (m *multiplexed) enqueue(f unsentFrame) {
	m.unsent = append(m.unsent, f)
	wait.Wake(m.wake)
}

// forget needs the mutex. It reports whether somebody was waiting for the call.
func (m *multiplexed) forget(number uint32) bool {
	_, awaited := m.calls[number]
	delete(m.calls, number)
	if m.closing && len(m.calls) == 0 {
		m.end(io.ErrClosedPipe)
	}
	return awaited
}

func (m *multiplexed) abandon(number uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i := slices.IndexFunc(m.unsent, func(f unsentFrame) bool { return f.number == number }); i >= 0 {
		m.unsent = slices.Delete(m.unsent, i, i+1)
		m.forget(number)
	} else if m.forget(number) {
		m.enqueue(unsentFrame{kind: cancelFrame, number: number})
	}
}

// closeWhenIdle is for a connection that gets no further calls.
func (m *multiplexed) closeWhenIdle() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closing = true
	if len(m.calls) == 0 {
		m.end(io.ErrClosedPipe)
	}
}

// runMultiplexed connects, and sends the requests until the connection ends.
func (c *Client) runMultiplexed(addr string, m *multiplexed) error {
	conn, err := c.dial(m.life, addr)
	if err != nil {
		return err
	}
	context.AfterFunc(m.life, func() { _ = conn.Close() })
	m.mu.Lock()
	m.socket = conn.socket.Conn
	m.mu.Unlock()
	go func() { m.end(m.readAnswers(conn)) }()
	if !c.options.Quiet {
		go c.keepAlive(addr, m)
	}
	for {
		select {
		case <-m.wake:
		case <-m.life.Done():
			return nil
		}
		if frames := m.takeUnsent(); len(frames) > 0 {
			if _, err := conn.Write(frames); err != nil {
				return err
			}
		}
	}
}

func (m *multiplexed) takeUnsent() (frames []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, f := range m.unsent {
		frames = append(frame{f.kind, numbered(f.number, f.path), int64(len(f.body))}.append(frames), f.body...)
	}
	m.unsent, m.open = nil, true
	return frames
}

func (c *Client) keepAlive(addr string, m *multiplexed) {
	ping := must(encode(&Empty{}))[0]
	for wait.Sleep(m.life, pingAfter-time.Since(c.Heard(addr))) {
		heard := c.Heard(addr)
		if time.Since(heard) < pingAfter {
			continue
		}
		m.mu.Lock()
		m.last++
		m.enqueue(unsentFrame{requestFrame, m.last, Ping.Path, ping})
		m.mu.Unlock()
		if wait.Sleep(m.life, pingAfter) && c.Heard(addr).Equal(heard) && wait.Sleep(m.life, pingPatience-pingAfter) && c.Heard(addr).Equal(heard) {
			m.end(errSilent)
		}
	}
}

func (m *multiplexed) readAnswers(conn *conn) error {
	for frames := new(frameReader); ; {
		f, number, err := frames.readNumbered(conn)
		if err != nil {
			return err
		}
		m.mu.Lock()
		call := m.calls[number]
		m.mu.Unlock()
		if call == nil {
			_, err = io.CopyN(io.Discard, conn, f.size)
		} else if err = call.read(conn, f); err == nil && (call.err != nil || call.filled == len(call.reply)) {
			close(call.done)
			m.mu.Lock()
			m.forget(number)
			m.mu.Unlock()
		}
		if err != nil {
			return err
		}
	}
}

// read takes the body of a failure, or of a piece of the reply.
func (call *pendingCall) read(conn *conn, f frame) (err error) {
	if f.kind == failureFrame {
		var failure *Error
		if failure, err = conn.readFailure(f); err == nil {
			call.reply, call.err = nil, failure
		}
		return err
	}
	size, _, ok := cutNumber(f.label)
	if !ok || f.kind != replyFrame || size > maxReplyBytes {
		return errFrame
	}
	if call.reply == nil {
		call.reply = call.room(int(size))
	}
	rest := call.reply[call.filled:]
	if f.size > int64(len(rest)) {
		return errFrame
	}
	if call.trace != nil && call.trace.Piece != nil {
		call.trace.Piece()
	}
	call.filled += int(f.size)
	return conn.readFull(rest[:f.size])
}
