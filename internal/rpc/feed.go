package rpc

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// A Sender asks for a sign of life with its first message after askEvery, and
	// gives its connection up if none comes within feedPatience.
	askEvery, feedPatience = time.Second, 3 * time.Second
	// askLabel marks the message that asks.
	askLabel = "?"
	// maxBatch is the most messages that a Receiver gets at once.
	maxBatch = 1024
)

// Feed describes messages that flow one way between two nodes of a site, in order and without
// answers. Each costs a fraction of a call. They may be lost, when the connection or the receiver fails.
type Feed[Opening any] struct {
	// Path starts with a slash, and is unique on a node.
	Path string
	// MaxBytes bounds a message, and what waits for a slow receiver.
	MaxBytes int64
}

// Receiver takes the messages of one Sender.
type Receiver struct {
	// Take gets them in order, and small ones that were sent together at once. An error closes the connection.
	Take func(messages [][]byte) error
	// Life closes the connection when it ends.
	Life context.Context

	maxBytes int64
}

func (f Feed[Opening]) opener() Method[Opening, Empty] {
	return Method[Opening, Empty]{Path: f.Path, Allow: SiteNodes, Prompt: true}
}

type sessionKey struct{}

// Handle serves the feed on mux. accept is called for each new Sender, and must return at once.
func (f Feed[Opening]) Handle(mux *Mux, accept func(*Opening) (Receiver, error)) {
	f.opener().Handle(mux, func(ctx context.Context, opening *Opening) (*Empty, error) {
		s, framed := ctx.Value(sessionKey{}).(*session)
		if !framed {
			return nil, Errorf(Invalid, "%s needs a connection of its own", f.Path)
		}
		receiver, err := accept(opening)
		if err == nil {
			receiver.maxBytes = f.MaxBytes
			s.receiver = &receiver
		}
		return nil, err
	})
}

// receive passes on the rest of the connection's frames, which must all be messages.
func (s *session) receive() {
	defer context.AfterFunc(s.receiver.Life, s.hangUp)()
	var batch [][]byte
	for {
		f, err := s.frames.read(s.conn)
		if err != nil || f.kind != messageFrame && f.kind != lastMessageFrame || f.size > s.receiver.maxBytes {
			return
		}
		if f.label == askLabel && s.conn.writeFrame(readyFrame, "", nil) != nil {
			return
		}
		body := make([]byte, f.size)
		if s.conn.readFull(body) != nil {
			return
		}
		batch = append(batch, body)
		if f.kind == messageFrame && f.size <= recordBytes && len(batch) < maxBatch {
			continue
		}
		if s.mux.Vet(s.conn.peer) != nil || s.receiver.Take(batch) != nil {
			return
		}
		batch = nil
	}
}

// Sender is the sending end of a Feed. It is safe for concurrent use.
type Sender struct {
	conn     *pooled
	out      *backlog
	maxBytes int64

	mu       sync.Mutex
	asked    time.Time
	awaiting bool
}

// Open connects to the node at addr. The caller must then call Run.
func (f Feed[Opening]) Open(ctx context.Context, c *Client, addr string, opening *Opening) (*Sender, error) {
	request, err := encode(opening)
	if err != nil {
		return nil, err
	}
	conn := c.pool.take(addr)
	if conn == nil {
		if conn, err = c.pool.connect(ctx, addr); err != nil {
			return nil, err
		}
	}
	if _, state, err := conn.call(ctx, f.Path, request, f.opener().room); err != nil {
		if state == complete {
			c.pool.put(addr, conn)
		} else {
			_ = conn.Close()
		}
		return nil, err
	}
	out := &backlog{Conn: conn.socket.Conn}
	conn.socket.Conn = out
	return &Sender{conn: conn, out: out, maxBytes: f.MaxBytes, asked: time.Now()}, nil
}

// ErrBacklog means that a Sender has dropped messages, because its receiver is far behind.
var ErrBacklog = errors.New("the receiver is too far behind")

// Send writes messages on the caller's goroutine, and never waits for the receiver.
func (s *Sender) Send(messages [][]byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var frames []byte
	var dropped error
	room := s.maxBytes - s.out.size()
	for i, m := range messages {
		if int64(len(frames)) > room {
			dropped = ErrBacklog
			break
		}
		kind := messageFrame
		if i == len(messages)-1 {
			kind = lastMessageFrame
		}
		frames = append(frame{kind, s.nextLabel(), int64(len(m))}.append(frames), m...)
	}
	_, err := s.conn.Write(frames)
	return errors.Join(err, dropped)
}

// nextLabel asks for a sign of life if one is due. The caller holds mu.
func (s *Sender) nextLabel() string {
	if s.awaiting || time.Since(s.asked) < askEvery {
		return ""
	}
	s.awaiting, s.asked = true, time.Now()
	_ = s.conn.SetReadDeadline(s.asked.Add(feedPatience)) // Run reports a closed connection.
	return askLabel
}

// Run returns once the connection has failed or ctx has ended. The Sender is then closed.
func (s *Sender) Run(ctx context.Context) {
	defer s.conn.Close()
	defer context.AfterFunc(ctx, func() { _ = s.conn.Close() })()
	for {
		if f, err := s.conn.frames.read(s.conn); err != nil || f.kind != readyFrame {
			return
		}
		s.mu.Lock()
		s.awaiting = false
		_ = s.conn.SetReadDeadline(time.Time{}) // Reading reports a closed connection.
		s.mu.Unlock()
	}
}
