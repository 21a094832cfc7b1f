package rpc

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxPiece bounds how long a reply keeps others waiting, and what a cancelled one still sends.
	maxPiece = 640 << 10
	// maxUnanswered bounds the bytes of one connection's requests, each with its callOverhead.
	maxUnanswered = 2 * maxMultiplexedRequest
)

// Pacer holds back a reply on its way to another site.
type Pacer interface {
	// Admit waits until some of the next size bytes may leave, and returns how many.
	Admit(ctx context.Context, size int, conn Sending) (int, error)
}

// Sending is what the kernel says of a connection, so a busy process can't distort it. It is zero where that is unknown.
type Sending struct {
	// RoundTrip is the connection's of late.
	RoundTrip time.Duration
	// Resent is the bytes that it has sent again since a Pacer was last told.
	Resent int64
	// Unsent, unless it is nil, tells at any later time how many bytes wait in its socket.
	Unsent func() int
}

type multiplexedKey struct{}

// Pace makes the reply of the call from another site which a handler is serving pass through p.
func Pace(ctx context.Context, p Pacer) {
	if s, ok := ctx.Value(multiplexedKey{}).(*multiplexedStream); ok {
		s.pacer = p
	}
}

// multiplexedSession is the server's end of a connection from another site.
type multiplexedSession struct {
	conn *acceptedConn
	// writing holds an element while a frame is being sent, and serial while a Serial reply is.
	writing, serial turn
	// cancels has what ends each call that is under way, by its number.
	cancels sync.Map
	// resent is the bytes that pacers have been told were sent again.
	resent atomic.Int64
}

// turn is a lock that is given in order of arrival.
type turn chan struct{}

func (t turn) take(ctx context.Context) error {
	if ctx.Err() == nil {
		select {
		case t <- struct{}{}:
			return nil
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (t turn) end() { <-t }

func (m *Mux) serveMultiplexed(ctx context.Context, c *acceptedConn) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = c.Close() })
	s := &multiplexedSession{conn: c, writing: make(turn, 1), serial: make(turn, 1)}
	unanswered := semaphore.NewWeighted(maxUnanswered)
	for frames := new(frameReader); ; {
		f, number, err := frames.readNumbered(c)
		if err == nil && f.kind == cancelFrame && f.size == 0 {
			if cancel, ok := s.cancels.Load(number); ok {
				cancel.(context.CancelFunc)()
			}
			continue
		}
		if err != nil || f.kind != requestFrame || f.size > maxMultiplexedRequest || unanswered.Acquire(ctx, f.size+callOverhead) != nil {
			return
		}
		stream := &multiplexedStream{session: s, number: number, request: make([]byte, f.size)}
		if _, err := io.ReadFull(c, stream.request); err != nil {
			return
		}
		callCtx, cancel := context.WithCancel(context.WithValue(ctx, multiplexedKey{}, stream))
		s.cancels.Store(number, cancel)
		calls.Go(func() {
			defer unanswered.Release(f.size + callOverhead)
			defer s.cancels.Delete(number)
			defer cancel()
			if err := m.dispatch(callCtx, call{caller: c.peer, path: f.label, size: f.size, stream: stream}); err != nil {
				_ = s.write(callCtx, failureFrame, numbered(number, string(wireCode(err))), failureBody(err)) // Then the caller has gone.
			}
		})
	}
}

func (s *multiplexedSession) write(ctx context.Context, kind frameKind, label string, body message) error {
	if err := s.writing.take(ctx); err != nil {
		return err
	}
	defer s.writing.end()
	return s.conn.writeFrame(kind, label, body)
}

// multiplexedStream is the server's end of one call from another site.
type multiplexedStream struct {
	session *multiplexedSession
	number  uint32
	request []byte
	pacer   Pacer
}

func (s *multiplexedStream) readBody(body []byte) error {
	copy(body, s.request)
	s.request = nil
	return nil
}

func (s *multiplexedStream) writeReply(ctx context.Context, m message, serial bool) (err error) {
	if serial {
		if err := s.session.serial.take(ctx); err != nil {
			return err
		}
		defer s.session.serial.end()
	}
	left := int(m.size())
	label := numbered(s.number, numbered(uint32(min(left, maxReplyBytes+1)), ""))
	for left > 0 && err == nil {
		size := min(left, maxPiece)
		if s.pacer != nil {
			conn := sendingOf(s.session.conn.socket.Conn)
			conn.Resent -= s.session.resent.Swap(conn.Resent)
			if size, err = s.pacer.Admit(ctx, size, conn); err != nil {
				return err
			}
		}
		var piece message
		piece, m = m.cut(size)
		left -= size
		err = s.session.write(ctx, replyFrame, label, piece)
	}
	return err
}
