package nbd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"sync"
	"time"
)

const (
	// maxSpan is the longest stretch that a request without a payload names.
	maxSpan = 1 << 31
	// patience is how long a server may take over one request, which may be a flush of gigabytes.
	patience = 15 * time.Minute
)

var errSilent = fmt.Errorf("the server has not answered for %v", patience)

// Client is a connection to one export. It is safe for concurrent use, and calls overlap on the wire.
type Client struct {
	conn net.Conn
	in   *bufio.Reader
	// ctx ends, through fail, with the reason that the connection did.
	ctx  context.Context //nolint:containedctx // the lifetime of the connection
	fail context.CancelCauseFunc

	size  int64
	flags uint16
	// readFlags go with each read.
	readFlags uint16
	// Requests are in multiples of minBlock, with a payload of at most maxBlock.
	minBlock, maxBlock int64
	// contexts has the server's number for each that it has granted.
	contexts map[string]uint32

	sending sync.Mutex
	// merging is held while part of a block is written.
	merging sync.Mutex

	mu     sync.Mutex
	cookie uint64
	// calls is nil once the connection has ended.
	calls map[uint64]*call
}

// Size returns the export's length in bytes.
func (c *Client) Size() int64 { return c.size }

// ReadOnly reports whether the export refuses writes.
func (c *Client) ReadOnly() bool { return c.flags&flagReadOnly != 0 }

// Has reports whether the server has granted a context that Dial asked for.
func (c *Client) Has(context string) bool {
	_, ok := c.contexts[context]
	return ok
}

// ReadInOnePart has the server send holes as zeros, if it can. QEMU then answers a read that fails with ErrIO, where it
// would otherwise hang up. Other servers may refuse long reads of that kind. It must be called before the first read.
func (c *Client) ReadInOnePart() {
	if c.flags&flagSendDF != 0 {
		c.readFlags = cmdFlagDF
	}
}

// Close ends the connection. It does not flush.
func (c *Client) Close() error {
	_ = c.conn.SetWriteDeadline(time.Now().Add(time.Second))
	c.send(request{Command: cmdDisconnect}, nil)
	c.fail(net.ErrClosed)
	_ = c.conn.Close() // now, for a server that takes one client at a time
	return nil
}

// ReadAt implements io.ReaderAt.
func (c *Client) ReadAt(p []byte, offset int64) (int, error) {
	n := max(0, min(int64(len(p)), c.size-offset))
	if err := c.read(p[:n], offset); err != nil {
		return 0, fmt.Errorf("read %d bytes at %d over NBD: %w", n, offset, err)
	}
	if n < int64(len(p)) {
		return int(n), io.EOF
	}
	return len(p), nil
}

// widen returns the whole blocks around a stretch.
func (c *Client) widen(offset, length int64) (from, to int64) {
	return offset / c.minBlock * c.minBlock, min(c.size, (offset+length+c.minBlock-1)/c.minBlock*c.minBlock)
}

func (c *Client) read(p []byte, offset int64) error {
	if from, to := c.widen(offset, int64(len(p))); len(p) > 0 && to-from > int64(len(p)) {
		blocks := make([]byte, to-from)
		err := c.read(blocks, from)
		copy(p, blocks[offset-from:])
		return err
	}
	return c.transfer(cmdRead, p, offset)
}

// WriteAt implements io.WriterAt.
func (c *Client) WriteAt(p []byte, offset int64) (int, error) {
	if err := c.write(p, offset); err != nil {
		return 0, fmt.Errorf("write %d bytes at %d over NBD: %w", len(p), offset, err)
	}
	return len(p), nil
}

func (c *Client) write(p []byte, offset int64) error {
	if offset < 0 || int64(len(p)) > c.size-offset {
		return fmt.Errorf("the export has only %d", c.size)
	}
	from, to := c.widen(offset, int64(len(p)))
	if len(p) == 0 || to-from == int64(len(p)) {
		return c.transfer(cmdWrite, p, offset)
	}
	c.merging.Lock()
	defer c.merging.Unlock()
	blocks := make([]byte, to-from)
	if err := c.read(blocks, from); err != nil {
		return err
	}
	copy(blocks[offset-from:], p)
	return c.transfer(cmdWrite, blocks, from)
}

// transfer reads or writes whole blocks.
func (c *Client) transfer(command uint16, p []byte, offset int64) error {
	for len(p) > 0 {
		n := min(int64(len(p)), c.maxBlock)
		if err := c.do(&call{command: command, offset: offset, length: n, data: p[:n]}); err != nil {
			return err
		}
		p, offset = p[n:], offset+n
	}
	return nil
}

// Zero makes a stretch read as zeros, and lets the server free its space.
func (c *Client) Zero(offset, length int64) error {
	for length > 0 {
		var err error
		n := min(length/c.minBlock*c.minBlock, maxSpan/2) // QEMU counts these in a signed integer.
		switch {
		case c.flags&flagSendWriteZeroes == 0:
			n = min(length, 1<<20)
			err = c.write(make([]byte, n), offset)
		case n == 0 || offset%c.minBlock != 0:
			n = min(length, c.minBlock-offset%c.minBlock)
			err = c.write(make([]byte, n), offset)
		default:
			err = c.writeZeroes(offset, n)
		}
		if err != nil {
			return fmt.Errorf("zero %d bytes at %d over NBD: %w", n, offset, err)
		}
		offset, length = offset+n, length-n
	}
	return nil
}

// writeZeroes tries again after a trim. To zero the end of a qcow2 image with subclusters, QEMU may read what is there, which may be damaged.
func (c *Client) writeZeroes(offset, length int64) error {
	do := func(command uint16) error { return c.do(&call{command: command, offset: offset, length: length}) }
	err := do(cmdWriteZeroes)
	if errors.Is(err, ErrIO) && c.flags&flagSendTrim != 0 && do(cmdTrim) == nil {
		return do(cmdWriteZeroes)
	}
	return err
}

// Flush makes the writes that have returned durable. A server that offers no flush needs none.
func (c *Client) Flush() error {
	if c.flags&flagSendFlush == 0 {
		return nil
	}
	if err := c.do(&call{command: cmdFlush}); err != nil {
		return fmt.Errorf("flush over NBD: %w", err)
	}
	return nil
}

// Status yields the extents of a context that exactly cover the bytes from one offset up to another.
// Neighbours may have the same flags. An error ends the sequence.
func (c *Client) Status(context string, from, to int64) iter.Seq2[Extent, error] {
	return func(yield func(Extent, error) bool) {
		if !c.Has(context) {
			yield(Extent{}, fmt.Errorf("the NBD export has no %s", context))
			return
		}
		for from, to := from, min(to, c.size); from < to; {
			at, end := c.widen(from, min(to-from, maxSpan))
			status := &call{command: cmdBlockStatus, offset: at, length: end - at, context: c.contexts[context]}
			if err := c.do(status); err != nil {
				yield(Extent{}, fmt.Errorf("ask for %s at %d over NBD: %w", context, at, err))
				return
			}
			for _, x := range status.extents {
				if next := min(x.Offset+x.Length, to); next > from {
					if !yield(Extent{from, next - from, x.Flags}, nil) {
						return
					}
					from = next
				}
			}
		}
	}
}

// do sends a request and waits for all of its reply.
func (c *Client) do(k *call) error {
	k.done = make(chan struct{})
	c.mu.Lock()
	if c.calls == nil {
		c.mu.Unlock()
		return context.Cause(c.ctx)
	}
	c.cookie++
	cookie := c.cookie
	c.calls[cookie] = k
	c.mu.Unlock()
	defer time.AfterFunc(patience, func() { c.fail(errSilent) }).Stop()
	var payload []byte
	var flags uint16
	switch k.command {
	case cmdWrite:
		payload = k.data
	case cmdRead:
		flags = c.readFlags
	}
	c.send(request{Flags: flags, Command: k.command, Cookie: cookie, Offset: uint64(k.offset), Length: uint32(k.length)}, payload)
	<-k.done // Not ctx, since the receiver may be writing to k.data.
	return k.err
}

func (c *Client) send(r request, payload []byte) {
	r.Magic = magicRequest
	message := net.Buffers{encode(r), payload}
	c.sending.Lock()
	defer c.sending.Unlock()
	if _, err := message.WriteTo(c.conn); err != nil {
		c.fail(err)
	}
}
