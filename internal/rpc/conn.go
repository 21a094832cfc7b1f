package rpc

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
)

// crypto/tls makes one system call for each 16 KiB record. The types here sit
// above and below it, and make one for each batch instead. They hold a buffer
// only while bulk is moving, so an idle connection costs nothing extra.
const (
	batchBytes  = 256 << 10
	recordBytes = 16 << 10
	bufferBytes = batchBytes + batchBytes/16 // with room for the records' headers and tags
	// Parts of up to smallPart bytes are copied together, and share a record.
	smallPart = 2 << 10
	// A patient reader sleeps until all that it expects has come, or wakeBytes of it.
	wakeBytes = 1 << 20
	// lastChance is how long a write is tried once more, after its patience has ended.
	lastChance = time.Second
)

// socket is the connection below TLS.
type socket struct {
	net.Conn
	// onRead and onWrite, if set, are called when bytes have arrived and before any leave.
	onRead, onWrite func()
	// inLargeReply says that the bytes which arrive are those of a reply of at least LargeRequest.
	inLargeReply atomic.Bool
	// patience, if set, is how long a write may make no progress.
	patience time.Duration

	// patient says that nobody takes the arrival of bytes for a sign of life.
	patient bool

	// frugal says that reads take long, and so must not take a buffer.
	frugal bool

	// arrival notes when the next bytes come, if it has been told to expect some.
	arrival arrival

	// TLS serialises reads.
	expected  int    // bytes that are sure to follow what TLS has decrypted
	streaming bool   // the last read filled the space that it was given
	in        []byte // held while unread is not empty
	unread    []byte

	mu  sync.Mutex // TLS also writes while it reads, to answer a key update
	out []byte     // not nil while a batch is being gathered
	// diverted, if set, takes all that is sent.
	diverted func(p []byte) (int, error)
}

func (s *socket) Read(p []byte) (int, error) {
	if s.in == nil {
		if s.frugal || s.expected < 2*recordBytes && (!s.streaming || len(p) < recordBytes/2) {
			n, err := s.receive(p)
			s.streaming = n == len(p)
			return n, err
		}
		in := buffer.Get(bufferBytes)
		n, err := s.receive(in)
		if n == 0 {
			buffer.Put(in)
			return 0, err
		}
		s.in, s.unread, s.streaming = in, in[:n], n == len(in)
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	if len(s.unread) == 0 {
		buffer.Put(s.in)
		s.in, s.unread = nil, nil
	}
	return n, nil
}

// batchReader is a connection that can sleep through the arrival of single packets.
type batchReader interface {
	// readBatch is Read, but if there is nothing to read it may wait for least bytes.
	readBatch(p []byte, least int) (int, error)
}

func (s *socket) receive(p []byte) (n int, err error) {
	s.arrival.await(s.Conn)
	if r, ok := s.Conn.(batchReader); ok && s.patient {
		n, err = r.readBatch(p, min(s.expected-recordBytes, wakeBytes)) // TLS may hold most of a record.
	} else {
		n, err = s.Conn.Read(p)
	}
	if n > 0 && s.onRead != nil {
		s.onRead()
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return s.send(p)
	}
	s.out = append(s.out, p...)
	return len(p), nil
}

func (s *socket) send(p []byte) (int, error) {
	if s.onWrite != nil {
		s.onWrite()
	}
	if s.diverted != nil {
		return s.diverted(p)
	}
	return s.sendPatiently(p)
}

func (s *socket) divert(send func(p []byte) (int, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.diverted = send
}

func (s *socket) sendPatiently(p []byte) (sent int, err error) {
	if s.patience == 0 {
		return s.Conn.Write(p)
	}
	// Linux wakes a writer only once a third of the socket's buffer is free. So a slow line's progress shows only in one more write.
	for idle := false; ; {
		limit := s.patience
		if idle {
			limit = lastChance
		}
		_ = s.SetWriteDeadline(time.Now().Add(limit)) // Writing reports a closed connection.
		n, err := s.Conn.Write(p[sent:])
		sent += n
		if n == 0 && idle || !errors.Is(err, os.ErrDeadlineExceeded) {
			return sent, err
		}
		idle = n == 0
	}
}

// gather holds back writes in buf until flush.
func (s *socket) gather(buf []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = buf[:0]
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.send(s.out)
	s.out = nil
	return err
}

// conn is the connection above TLS. To net/http it looks unencrypted.
type conn struct {
	net.Conn
	socket *socket
	// allowed, if set, is asked before each write whether the other end may still be told anything.
	allowed func() error

	writing sync.Mutex
	joined  []byte // scratch, for a frame and the small parts of its body
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if err := c.write(message{p}); err != nil {
		return 0, err
	}
	return len(p), nil
}

// readSome is Read for a caller who knows that enough is on its way to fill p.
func (c *conn) readSome(p []byte) (int, error) {
	c.socket.expected = len(p)
	n, err := c.Read(p)
	c.socket.expected = 0
	return n, err
}

func (c *conn) readFull(p []byte) error {
	for len(p) > 0 {
		n, err := c.readSome(p)
		p = p[n:]
		if err != nil && len(p) > 0 {
			return err
		}
	}
	return nil
}

// writeFrame sends a frame and its body, and closes the connection if that fails.
func (c *conn) writeFrame(kind frameKind, label string, body message) error {
	f := frame{kind, label, body.size()}
	if !f.fits() {
		_ = c.Close()
		return Errorf(Internal, "a message of %d bytes is too large to send", f.size)
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	// A large body's frame is in a small record, which the other end can read from the first packet.
	joined := f.append(c.joined[:0])
	for len(body) > 0 && len(joined)+len(body[0]) <= recordBytes && (f.size <= recordBytes || len(body[0]) <= smallPart) {
		joined = append(joined, body[0]...)
		body = body[1:]
	}
	if cap(joined) <= smallPart {
		c.joined = joined
	}
	return c.write(append(message{joined}, body...))
}

// write needs the mutex. It closes the connection if it fails, since TLS believes that a whole batch was sent.
func (c *conn) write(parts message) (err error) {
	if c.allowed != nil {
		err = c.allowed()
	}
	switch {
	case err != nil:
	case len(parts) == 1 && len(parts[0]) <= recordBytes:
		_, err = c.Conn.Write(parts[0])
	default:
		err = c.writeBatches(parts)
	}
	if err != nil {
		_ = c.Close()
	}
	return err
}

func (c *conn) writeBatches(parts message) error {
	buf := buffer.Get(bufferBytes)
	defer buffer.Put(buf)
	c.socket.gather(buf)
	room := batchBytes + smallPart // A frame comes before a whole batch.
	for _, part := range parts {
		for len(part) > 0 {
			if room == 0 {
				if err := c.socket.flush(); err != nil {
					return err
				}
				c.socket.gather(buf)
				room = batchBytes
			}
			n, err := c.Conn.Write(part[:min(len(part), room)])
			if err != nil {
				return errors.Join(err, c.socket.flush())
			}
			part, room = part[n:], room-n
		}
	}
	return c.socket.flush()
}

// Close skips TLS's closing alert, which can block on a dead peer. Every
// message carries its length, so truncation is noticed without it.
func (c *conn) Close() error { return c.socket.Close() }
