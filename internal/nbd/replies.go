package nbd

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// call is a request that waits for its reply. Only the receiver changes it until done is closed.
type call struct {
	command        uint16
	offset, length int64
	// data is read into, or written.
	data []byte
	// context is the one whose status is wanted.
	context uint32
	// extents are that status, or the parts of a read that have come.
	extents []Extent
	err     error
	done    chan struct{}
}

// receive reads replies until the connection ends, and then fails the calls that wait.
func (c *Client) receive() {
	var err error
	for err == nil {
		err = c.receiveOne()
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // A reader would take those for the end of the disk.
		err = errors.New("the server closed the connection")
	}
	c.fail(err)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.calls {
		k.err = context.Cause(c.ctx)
		close(k.done)
	}
	c.calls = nil
}

// receiveOne reads a simple reply, or one part of a structured one.
func (c *Client) receiveOne() error {
	var magic uint32
	var simple simpleReply
	var part structuredReply
	err := decode(c.in, &magic)
	switch {
	case err != nil:
	case magic == magicSimple:
		err = decode(c.in, &simple)
		part = structuredReply{Cookie: simple.Cookie, Flags: replyFlagDone}
	case magic == magicStructured:
		err = decode(c.in, &part)
	}
	c.mu.Lock()
	k := c.calls[part.Cookie]
	c.mu.Unlock()
	switch {
	case err != nil || k == nil:
		return cmp.Or(err, errProtocol)
	case magic == magicStructured:
		err = k.takePart(c.in, part)
	case simple.Error != 0:
		k.err = Errno(simple.Error)
	case k.command == cmdRead:
		_, err = io.ReadFull(c.in, k.claim(k.offset, k.length))
	}
	if err != nil || part.Flags&replyFlagDone == 0 {
		return err
	}
	if k.err == nil && !k.complete() {
		return errProtocol
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.calls, part.Cookie)
	close(k.done)
	return nil
}

func (k *call) takePart(in io.Reader, part structuredReply) error {
	length := part.Length
	if part.Type == replyOffsetData {
		length = min(length, 8) // The data goes straight to its place.
	}
	if length > maxPayload {
		return errProtocol
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(in, body); err != nil {
		return err
	}
	switch be := binary.BigEndian; {
	case part.Type == replyNone:
		return nil
	case part.Type == replyOffsetData && length == 8:
		if place := k.claim(int64(be.Uint64(body)), int64(part.Length-8)); place != nil {
			_, err := io.ReadFull(in, place)
			return err
		}
	case part.Type == replyOffsetHole && length == 12:
		if place := k.claim(int64(be.Uint64(body)), int64(be.Uint32(body[8:]))); place != nil {
			clear(place)
			return nil
		}
	case part.Type == replyBlockStatus && k.command == cmdBlockStatus && length%8 == 4:
		if be.Uint32(body) != k.context {
			return nil
		}
		return k.takeStatus(body[4:])
	case part.Type&replyErrorBit != 0 && length >= 6 && uint32(be.Uint16(body[4:])) <= length-6:
		k.err = fmt.Errorf("%w: %q", Errno(be.Uint32(body)), body[6:][:be.Uint16(body[4:])])
		return nil
	}
	return errProtocol
}

// claim returns the place for one part of a read, or nil if that was not asked for.
func (k *call) claim(offset, length int64) []byte {
	if k.command != cmdRead || length == 0 || offset < k.offset || offset > k.offset+k.length-length || len(k.extents) == len(k.data) {
		return nil
	}
	k.extents = append(k.extents, Extent{Offset: offset, Length: length})
	return k.data[offset-k.offset:][:length]
}

func (k *call) takeStatus(pairs []byte) error {
	if len(k.extents) > 0 {
		return errProtocol
	}
	at := k.offset
	for pair := range slices.Chunk(pairs, 8) {
		x := Extent{at, int64(binary.BigEndian.Uint32(pair)), binary.BigEndian.Uint32(pair[4:])}
		if x.Length == 0 {
			return errProtocol
		}
		k.extents, at = append(k.extents, x), at+x.Length
	}
	return nil
}

// complete reports whether a reply has brought all that it must. A gap in a read would pass stale bytes for the disk's.
func (k *call) complete() bool {
	if k.command != cmdRead {
		return k.command != cmdBlockStatus || len(k.extents) > 0
	}
	slices.SortFunc(k.extents, func(a, b Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	at := k.offset
	for _, x := range k.extents {
		if x.Offset != at {
			return false
		}
		at += x.Length
	}
	return at == k.offset+k.length
}
