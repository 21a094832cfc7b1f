package rpc

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/rpc/spool"
)

// This file has every wait for the request of a host or an operator, and for its taking of a reply.
//
// A transfer keeps its place in a line only while it keeps pace. When it lags, its bytes are counted in a pool for
// which nobody waits. If that is full they move to the spool, and the transfer goes on from there at any speed.
// Only if the spool has no room either does it keep its place. journal/slow-callers.md has the reasons.
const (
	// A transfer keeps pace if it moves paceBytes in every paceTime. A line that is full of such transfers keeps a node busy.
	paceBytes, paceTime = 1 << 20, 20 * time.Millisecond
	// lookAgain is how often a transfer that lags, and has had to keep its place, looks for another.
	lookAgain = time.Second
)

// pace follows one transfer.
type pace struct {
	// The transfer lags at due, unless it has moved owed more bytes.
	due  time.Time
	owed int
	// moved is when it last moved any.
	moved time.Time
}

func newPace() pace {
	now := time.Now()
	return pace{now.Add(paceTime), paceBytes, now}
}

func (p *pace) allow(d time.Duration) { p.due, p.owed = time.Now().Add(d), paceBytes }

func (p *pace) add(bytes int) {
	if bytes > 0 {
		p.moved = time.Now()
	}
	p.owed -= bytes
	if p.owed <= 0 {
		p.allow(paceTime)
	}
}

// expired reports whether err says no more than that due has passed.
func (p *pace) expired(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) && time.Since(p.moved) < stallTimeout
}

// takeRequest returns the body of a host's or an operator's request. If that is not small, t then holds memory for it.
func (s *session) takeRequest(ctx context.Context, r *route, t *ticket) ([]byte, error) {
	size := s.unread
	if size <= callOverhead {
		body := make([]byte, size)
		return body, unreadable(s.readBody(body))
	}
	if err := t.enter(ctx, r.clients.receiving, size); err != nil {
		return nil, err
	}
	s.report(admittedFrame, size)
	body, file, err := s.receiveLarge(r, t)
	if file != nil {
		defer file.Close()
	}
	if err == nil && file != nil {
		t.leave(0)
		err = file.Fill(s, s.unread)
	}
	s.conn.socket.frugal = false
	if err != nil {
		return nil, unreadable(err)
	}
	s.report(receivedFrame, size)
	if file == nil {
		return body, nil
	}

	if err := t.enter(ctx, r.clients.receiving, size); err != nil {
		return nil, err
	}
	body = r.newBody(size)[:0]
	err = file.Each(func(piece []byte) error {
		body = append(body, piece...)
		return nil
	})
	return body, unreadable(err)
}

func unreadable(err error) error {
	if err == nil {
		return nil
	}
	return Errorf(Unavailable, "read request: %w", err)
}

// receiveLarge returns either the whole body, or a file with as much of it as has come.
func (s *session) receiveLarge(r *route, t *ticket) ([]byte, *spool.File, error) {
	size := s.unread
	body := r.newBody(size)
	for p := newPace(); s.unread > 0; {
		_ = s.conn.SetReadDeadline(p.due) // Reading reports a closed connection.
		n, err := s.conn.readSome(body[size-s.unread:])
		s.unread -= int64(n)
		p.add(n)
		switch {
		case err == nil:
			continue
		case !p.expired(err):
			s.broken = true
			return nil, nil, err
		case hasBytes(s.conn.socket.Conn): // It is the node that is slow.
			p.allow(paceTime)
			continue
		case t.moveTo(s.mux.Memory.Pool(budget.SlowRequests), size):
			s.slowDown()
			_, err := io.ReadFull(s, body[size-s.unread:])
			return body, nil, err
		}
		if file := s.mux.Spool.Create(t.caller, size); file != nil {
			_, err := file.Write(body[:size-s.unread])
			r.share(body).Release()
			s.slowDown()
			return nil, file, err
		}
		p.allow(lookAgain)
	}
	return body, nil, nil
}

// slowDown has the rest of a request read with patience, and without a buffer.
func (s *session) slowDown() {
	s.conn.socket.frugal = true
	_ = s.conn.SetReadDeadline(time.Now().Add(stallTimeout)) // Reading reports a closed connection.
}

// giveReply sends a host or an operator its reply, and calls done as soon as it no longer needs the reply's memory.
func (s *session) giveReply(ctx context.Context, reply message, t *ticket, done func()) {
	d := &departure{session: s, ticket: t, size: reply.size()}
	if d.size <= callOverhead {
		t.leave(0)
		d.pooled = true
	} else {
		d.pooled = d.moveToPool()
	}
	if p := s.passageOf(t.caller, d.size); p != nil {
		entered := s.mux.windows.tryEnter(p)
		if !entered && d.pooled {
			entered = s.mux.windows.enter(ctx, p)
		}
		if entered {
			defer s.mux.windows.leave(p)
		} else if file := s.mux.Spool.Create(t.caller, d.size); file != nil { // With no room to wait in, it leaves at once.
			defer file.Close()
			s.broken = s.giveLater(ctx, reply, file, p, func() { done(); t.leave(0) }) != nil
			return
		}
	}

	s.setWorking(false)
	if d.pace = newPace(); !d.pooled {
		s.conn.socket.divert(d.send)
	}
	err := s.conn.writeFrame(replyFrame, "", reply)
	s.conn.socket.divert(nil)
	done()
	t.leave(0)
	if d.file != nil {
		defer d.file.Close()
	}
	if err == nil && d.file != nil {
		err = d.file.Each(func(piece []byte) error {
			_, err := s.conn.socket.Write(piece)
			return err
		})
	}
	s.broken = err != nil // Then the caller has gone.
}

// giveLater is giveReply for a reply that waits for its caller's window in a file.
func (s *session) giveLater(ctx context.Context, reply message, file *spool.File, p *passage, done func()) (err error) {
	for i := 0; i < len(reply) && err == nil; i++ {
		_, err = file.Write(reply[i])
	}
	done()
	if err != nil {
		return err
	}
	header := frame{replyFrame, "", p.size}
	if !header.fits() || !s.mux.windows.enter(ctx, p) {
		return errFrame
	}
	defer s.mux.windows.leave(p)
	s.setWorking(false)
	if _, err := s.conn.Write(header.append(nil)); err != nil {
		return err
	}
	return file.Each(func(piece []byte) error {
		for record := range slices.Chunk(piece, recordBytes) { // A longer write takes a buffer.
			if _, err := s.conn.Write(record); err != nil {
				return err
			}
		}
		return nil
	})
}

// departure sends a reply for which the pool had no room. It works below TLS, which takes any write that times out for the end.
type departure struct {
	session *session
	ticket  *ticket
	size    int64
	pace    pace
	// Once the reply has lagged, it is pooled, or the rest of its records go to file.
	pooled bool
	file   *spool.File
}

func (d *departure) moveToPool() bool {
	return d.ticket.moveTo(d.session.mux.Memory.Pool(budget.Replies), d.size+bufferBytes)
}

func (d *departure) send(p []byte) (sent int, err error) {
	mux, socket := d.session.mux, d.session.conn.socket
	for !d.pooled && d.file == nil {
		_ = socket.SetWriteDeadline(d.pace.due) // Writing reports a closed connection.
		n, err := socket.Conn.Write(p[sent:])
		sent += n
		d.pace.add(n)
		switch {
		case !d.pace.expired(err):
			return sent, err
		case hasRoom(socket.Conn): // It is the node that is slow.
			d.pace.allow(paceTime)
		case d.moveToPool():
			d.pooled = true
		default:
			d.file = mux.Spool.Create(d.ticket.caller, d.size)
			d.pace.allow(lookAgain)
		}
	}
	write := socket.sendPatiently
	if d.file != nil {
		write = d.file.Write
	}
	n, err := write(p[sent:])
	return sent + n, err
}
