package rpc

import (
	"net"
	"sync"
)

// backlog is a connection whose Write never waits. What the socket can't take
// at once is kept, and written by a goroutine. A failure closes the connection.
type backlog struct {
	net.Conn

	mu      sync.Mutex
	waiting []byte
	// held counts the bytes that wait or are being written. The goroutine runs while there are any.
	held   int
	closed bool
}

// eagerWriter is a connection that can write without waiting.
type eagerWriter interface {
	// writeNow returns how much of p it has written.
	writeNow(p []byte) int
}

func (b *backlog) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return 0, net.ErrClosed
	}
	rest := p
	if w, ok := b.Conn.(eagerWriter); ok && b.held == 0 && len(p) > 0 {
		rest = p[w.writeNow(p):]
	}
	if b.held == 0 && len(rest) > 0 {
		go b.drain()
	}
	b.waiting = append(b.waiting, rest...)
	b.held += len(rest)
	return len(p), nil
}

func (b *backlog) drain() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.held > 0 {
		next := b.waiting
		b.waiting = nil
		b.mu.Unlock()
		if _, err := b.Conn.Write(next); err != nil {
			_ = b.Close()
		}
		b.mu.Lock()
		b.held -= len(next)
	}
}

func (b *backlog) Close() error {
	b.mu.Lock()
	b.closed = true
	b.mu.Unlock()
	return b.Conn.Close()
}

func (b *backlog) size() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int64(b.held)
}
