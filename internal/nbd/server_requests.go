package nbd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/meshvault/meshvault/internal/buffer"
)

// The parts of a request and its reply that only a server needs.
const (
	cmdFlagFUA    = 1 << 0
	cmdFlagNoHole = 1 << 1
	cmdFlagOne    = 1 << 3

	errnoPermission Errno = 1
	errnoInvalid    Errno = 22
	errnoNoSpace    Errno = 28

	// maxRunning is how many of a client's requests run at once, if they are small.
	maxRunning = 128
)

// transmit runs requests, several at once, until the client leaves.
func (c *session) transmit(ctx context.Context, hangUp func()) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer hangUp()
	room := semaphore.NewWeighted(maxPayload)
	for {
		var r request
		if err := decode(c.in, &r); err != nil {
			return err
		}
		switch {
		case r.Magic != magicRequest || r.Command == cmdWrite && r.Length > maxPayload:
			return fmt.Errorf("%w: a request is malformed or too long", errBadClient)
		case r.Command == cmdDisconnect:
			running.Wait()
			return nil
		}
		var size int64
		if (r.Command == cmdRead || r.Command == cmdWrite) && r.Length <= maxPayload {
			size = int64(r.Length)
		}
		cost := max(size, maxPayload/maxRunning)
		if err := room.Acquire(ctx, cost); err != nil {
			return err
		}
		payload := buffer.Get(int(size))[:size]
		if r.Command == cmdWrite {
			if _, err := io.ReadFull(c.in, payload); err != nil {
				return err
			}
		}
		running.Go(func() {
			defer room.Release(cost)
			defer buffer.Put(payload)
			// A request that was broken off gets no error, which a guest would take for a bad disk. The client may send it again.
			if reply := c.reply(ctx, r, payload); ctx.Err() != nil || c.send(reply...) != nil {
				hangUp()
			}
		})
	}
}

// reply runs a request.
func (c *session) reply(ctx context.Context, r request, payload []byte) [][]byte {
	errno := c.refusal(r)
	if errno == 0 {
		var err error
		if payload, err = c.run(ctx, r, payload); err != nil {
			errno = errnoOf(err)
			if ctx.Err() == nil {
				c.Warn(fmt.Errorf("a request at offset %d failed: %w", r.Offset, err))
			}
		}
	}
	structured := func(kind uint16, head, body []byte) [][]byte {
		return [][]byte{encode(magicStructured, structuredReply{replyFlagDone, kind, r.Cookie, uint32(len(head) + len(body))}, head), body}
	}
	switch {
	case errno != 0 && c.structured:
		return structured(replyErrorBit|1, encode(uint32(errno)), encode(uint16(0))) // with no message
	case errno != 0 || r.Command != cmdRead && r.Command != cmdBlockStatus:
		return [][]byte{encode(magicSimple, simpleReply{uint32(errno), r.Cookie})}
	case r.Command == cmdBlockStatus:
		return structured(replyBlockStatus, encode(allocationID), payload)
	case c.structured:
		return structured(replyOffsetData, encode(r.Offset), payload)
	}
	return [][]byte{encode(magicSimple, simpleReply{Cookie: r.Cookie}), payload}
}

// refusal returns zero for a request that the disk may be given.
func (c *session) refusal(r request) Errno {
	_, writable := c.Disk.(WritableDisk)
	stores := r.Command == cmdWrite || r.Command == cmdWriteZeroes
	changes := stores || r.Command == cmdTrim
	size := uint64(c.Disk.Size())
	beyond := r.Offset > size || uint64(r.Length) > size-r.Offset
	switch {
	case r.Flags&^(cmdFlagFUA|cmdFlagNoHole|cmdFlagOne) != 0:
		return errnoInvalid
	case r.Command == cmdFlush:
		return 0
	case changes && !writable:
		return errnoPermission
	case stores && beyond:
		return errnoNoSpace
	case beyond || r.Length == 0:
		return errnoInvalid
	case changes, r.Command == cmdRead && r.Length <= maxPayload, r.Command == cmdBlockStatus && c.allocation:
		return 0
	}
	return errnoInvalid
}

// run returns the reply's payload.
func (c *session) run(ctx context.Context, r request, payload []byte) (_ []byte, err error) {
	disk, writable := c.Disk.(WritableDisk)
	offset, length := int64(r.Offset), int64(r.Length)
	switch r.Command {
	case cmdRead:
		return payload, c.Disk.ReadAt(ctx, payload, offset)
	case cmdBlockStatus:
		extents, err := c.Disk.Status(ctx, offset, offset+length)
		var pairs []uint32
		for _, x := range extents {
			if pairs = append(pairs, uint32(x.Length), x.Flags); r.Flags&cmdFlagOne != 0 {
				break
			}
		}
		return encode(pairs), err
	case cmdWrite:
		err = disk.WriteAt(ctx, payload, offset)
	case cmdWriteZeroes, cmdTrim:
		err = disk.Zero(ctx, offset, length)
	}
	if err == nil && writable && (r.Command == cmdFlush || r.Flags&cmdFlagFUA != 0) {
		err = disk.Flush()
	}
	return nil, err
}

// errnoOf tells a full disk from other failures, since QEMU then pauses the guest and can try again.
func errnoOf(err error) Errno {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return errnoNoSpace
	}
	return ErrIO
}
