package rpc

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
)

const (
	// Heartbeat is how often a node tells a host or an operator that it is still at their call.
	// Nodes probe each other anyway, and get one only to show whether they have hung up.
	Heartbeat     = 250 * time.Millisecond
	nodeHeartbeat = time.Second
	// ParkedHeartbeat is Heartbeat for a call that Parks, of which a node may have thousands.
	ParkedHeartbeat = 2 * time.Second

	// LargeRequest is the least size for which Trace.Received is called.
	LargeRequest = 64 << 10

	// stallTimeout is how long an admitted call may move no bytes.
	stallTimeout = time.Minute
	// maxDiscardBytes is how much of a refused request is read and thrown away,
	// so that its sender sees the refusal and not a broken connection.
	maxDiscardBytes = 64 << 20
)

// session serves the calls that come in frames on one connection, in turn and on one goroutine.
type session struct {
	mux    *Mux
	conn   *acceptedConn
	frames frameReader
	// confirms says that the client answers each askFrame.
	confirms bool
	// unread is what is left of the present request's body, and broken says that no other can follow.
	unread int64
	broken bool
	// receiver is set by a call that opens a Feed.
	receiver *Receiver

	// hangUp ends the context of the calls.
	hangUp   context.CancelFunc
	interval time.Duration
	mu       sync.Mutex // keeps a heartbeat from following the answer
	pulse    *time.Timer
	working  bool
	parked   bool
}

func (m *Mux) serveFrames(ctx context.Context, c *acceptedConn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = c.Close() })
	s := &session{mux: m, conn: c, hangUp: hangUp, interval: nodeHeartbeat}
	if c.peer.Role != trust.Node {
		s.interval = Heartbeat
	}
	s.pulse = time.AfterFunc(s.interval, s.beat)
	defer s.pulse.Stop()

	ctx = context.WithValue(ctx, sessionKey{}, s)
	for calls := ctx; !s.broken; {
		if s.receiver != nil {
			s.receive()
			return
		}
		var deadline time.Time
		if c.peer.Role != trust.Node {
			deadline = time.Now().Add(idleTimeout)
		}
		_ = c.SetReadDeadline(deadline) // Reading reports a closed connection.
		switch f, err := s.frames.read(c); {
		case err == nil && f.kind == requestFrame:
			s.serve(calls, f)
		case err == nil && f == frame{kind: purposeFrame, label: confirmsLabel}:
			s.confirms = true
		case err == nil && f.kind == purposeFrame && f.size == 0:
			calls = WithPurpose(ctx, parsePurpose(f.label))
		default:
			return
		}
	}
}

func (s *session) serve(ctx context.Context, request frame) {
	s.unread = request.size
	s.setWorking(true)
	ctx, cancel := context.WithCancel(ctx)
	err := s.mux.dispatch(ctx, call{caller: s.conn.peer, path: request.label, size: request.size, stream: s})
	cancel()
	if err == nil {
		return
	}
	if !s.broken && s.conn.peer.Role != "" && s.unread <= maxDiscardBytes {
		_, _ = io.CopyN(io.Discard, s, s.unread) // The refusal is sent either way.
	}
	s.setWorking(false)
	sendErr := s.conn.writeFrame(failureFrame, string(wireCode(err)), failureBody(err))
	s.broken = s.broken || sendErr != nil || s.unread > 0
}

// Read reads the request's body, and gives up on a caller that stalls.
func (s *session) Read(p []byte) (int, error) {
	if s.unread > smallPart { // Less is within the deadline of the bytes before it.
		_ = s.conn.SetReadDeadline(time.Now().Add(stallTimeout)) // Reading reports a closed connection.
	}
	n, err := s.conn.readSome(p)
	s.unread -= int64(n)
	s.broken = err != nil
	return n, err
}

func (s *session) readBody(body []byte) error {
	_, err := io.ReadFull(s, body)
	return err
}

// report tells a host or an operator how far a request of that size has come, if it is large.
func (s *session) report(kind frameKind, size int64) {
	if size >= LargeRequest {
		_ = s.conn.writeFrame(kind, "", nil) // Reading or replying fails too if this does.
	}
}

func (s *session) writeReply(_ context.Context, m message, _ bool) error {
	s.setWorking(false)
	err := s.conn.writeFrame(replyFrame, "", m)
	s.broken = err != nil
	return err
}

func (s *session) setWorking(working bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.working, s.parked = working, false
	if working {
		s.pulse.Reset(s.interval)
	} else {
		s.pulse.Stop()
	}
}

// park slows the heartbeats of the present call.
func (s *session) park() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parked = true
	s.pulse.Reset(ParkedHeartbeat)
}

// beat sends a heartbeat. Nothing reads the connection during a call, so this
// is also how the node learns that the caller has gone.
func (s *session) beat() {
	kind := readyFrame
	if s.conn.peer.Role != trust.Node && !s.mux.ready() {
		kind = unreadyFrame
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.working {
		return
	}
	switch {
	case s.conn.writeFrame(kind, "", nil) != nil:
		s.hangUp()
	case s.parked:
		s.pulse.Reset(ParkedHeartbeat)
	default:
		s.pulse.Reset(s.interval)
	}
}
