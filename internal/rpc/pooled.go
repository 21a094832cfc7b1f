package rpc

import (
	"context"
	"errors"
	"io"
	"time"
)

// The reply to a cancelled call is awaited for drainTime, and thrown away if it has at most drainBytes.
// Most lost a race against another node, and closing their connections makes handshakes when a site is busiest.
const drainTime, drainBytes = time.Second, 4 << 20

// pooled is the client's end of a connection that carries frames.
type pooled struct {
	*conn
	frames frameReader
	used   time.Time
	// interrupted receives once a call's end has set the deadline.
	interrupted chan struct{}
}

func newPooled(c *conn) *pooled { return &pooled{conn: c, interrupted: make(chan struct{}, 1)} }

// callState says how far a call has come on its connection.
type callState int

const (
	unanswered callState = iota // The connection may have died while it was idle.
	awaited                     // The request is sent, and nothing of the answer has been read.
	cutShort                    // The node has the request, but the connection is of no more use.
	complete                    // The connection is ready for another call.
)

// call makes one call on the caller's goroutine.
func (c *pooled) call(ctx context.Context, path string, request message, room room) (reply []byte, state callState, err error) {
	undisturbed := context.AfterFunc(ctx, func() {
		_ = c.SetDeadline(time.Unix(1, 0)) // It fails only on a closed connection.
		c.interrupted <- struct{}{}
	})
	trace := traceOf(ctx)
	if trace != nil && trace.Sent != nil {
		trace.Sent()
	}
	sent := c.send(path, request, trace)
	answer, reports, err := c.awaitAnswer(trace, ctx.Err)
	switch {
	case err == nil:
		reply, state, err = c.readAnswer(answer, room)
	case errors.Is(ctx.Err(), context.Canceled):
		state = awaited
	case reports > 0:
		state = cutShort
	}
	if state != complete && state != awaited {
		_ = c.Close()
	}
	if sendErr := sent(); sendErr != nil && state == unanswered {
		err = sendErr
	} else if sendErr != nil {
		state = cutShort
	}
	if !undisturbed() {
		<-c.interrupted
		_ = c.SetDeadline(time.Time{})
	}
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	return reply, state, err
}

// send starts to write a request, and returns a function that waits for the end of that.
// Only a large one that is traced gets a goroutine, so that heartbeats are heard meanwhile.
func (c *pooled) send(path string, request message, trace *Trace) (wait func() error) {
	if trace == nil || request.size() < LargeRequest {
		err := c.writeFrame(requestFrame, path, request)
		return func() error { return err }
	}
	result := make(chan error, 1)
	go func() { result <- c.writeFrame(requestFrame, path, request) }()
	return func() error { return <-result }
}

// awaitAnswer returns the first frame that is no report of progress, and counts those that were.
// It confirms the call whenever the node asks, unless givenUp returns an error.
func (c *pooled) awaitAnswer(trace *Trace, givenUp func() error) (answer frame, reports int, err error) {
	var admitted time.Time
	for ; ; reports++ {
		f, err := c.frames.read(c)
		if err != nil {
			return f, reports, err
		}
		switch f.kind {
		case admittedFrame:
			admitted = time.Now()
		case receivedFrame:
			if trace != nil {
				trace.Received(time.Since(admitted), deliveryRate(c.socket.Conn))
			}
		case readyFrame, unreadyFrame:
			if trace != nil {
				trace.Heartbeat(f.kind == readyFrame)
			}
		case askFrame:
			if err := givenUp(); err != nil {
				return f, reports, errors.Join(err, c.Close())
			} else if err := c.writeFrame(stillFrame, "", nil); err != nil {
				return f, reports, err
			}
		default:
			return f, reports, nil
		}
	}
}

func (c *pooled) readAnswer(f frame, room room) ([]byte, callState, error) {
	switch {
	case f.kind == failureFrame:
		failure, err := c.readFailure(f)
		if err != nil {
			return nil, cutShort, err
		}
		return nil, complete, failure
	case f.kind != replyFrame || f.size > maxReplyBytes:
		return nil, cutShort, errFrame
	}
	body := room(int(f.size))
	c.socket.inLargeReply.Store(f.size >= LargeRequest)
	defer c.socket.inLargeReply.Store(false)
	if err := c.readFull(body); err != nil {
		return nil, cutShort, err
	}
	return body, complete, nil
}

// drain reads the answer that nobody wants, and reports whether the connection is ready for another call.
// A frame's header lies within one TLS record, so the interruption has not split it.
func (c *pooled) drain() bool {
	_ = c.SetDeadline(time.Now().Add(drainTime)) // Reading reports a closed connection.
	f, _, err := c.awaitAnswer(nil, func() error { return context.Canceled })
	if err != nil || f.size > drainBytes {
		return false
	}
	_, err = io.CopyN(io.Discard, c, f.size)
	return err == nil && c.SetDeadline(time.Time{}) == nil
}
