package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	// A write through a memory map shows only as the close that ends it.
	certainEvents = unix.IN_CLOSE_WRITE | unix.IN_DELETE | unix.IN_MOVE
	// After one of these, the watches may no longer be on the right folders.
	folderEvents = unix.IN_MOVE_SELF | unix.IN_DELETE_SELF | unix.IN_UNMOUNT | unix.IN_IGNORED | unix.IN_Q_OVERFLOW
)

// events is an inotify queue. It is read on demand and without blocking, so that
// the reader knows when it has seen all that has happened. A library that
// delivers on a channel can't say that.
type events struct {
	fd  int
	buf [16 << 10]byte
}

func openEvents() (*events, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("inotify: %w", err)
	}
	return &events{fd: fd}, nil
}

func (e *events) add(folder string) error {
	if _, err := unix.InotifyAddWatch(e.fd, folder, certainEvents|unix.IN_MODIFY|unix.IN_MOVE_SELF|unix.IN_DELETE_SELF); err != nil {
		return fmt.Errorf("inotify on %s: %w", folder, err)
	}
	return nil
}

// close doesn't wait, since the kernel takes some milliseconds over it.
func (e *events) close() { go unix.Close(e.fd) }

// read empties the queue, and reports whether it has named every file that changed.
// An event is certain unless it is of the kind that this process's own writes cause.
func (e *events) read(changed func(file string, certain bool)) (complete bool) {
	for complete = true; ; {
		n, err := unix.Read(e.fd, e.buf[:])
		if err != nil {
			return complete && errors.Is(err, unix.EAGAIN)
		}
		// An event is: watch i32 | mask u32 | cookie u32 | length u32 | the name, padded with zeros.
		for rest := e.buf[:n]; len(rest) > 0; {
			mask, end := binary.NativeEndian.Uint32(rest[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(rest[12:])
			if mask&folderEvents != 0 {
				complete = false
			} else {
				changed(string(bytes.TrimRight(rest[unix.SizeofInotifyEvent:end], "\x00")), mask&certainEvents != 0)
			}
			rest = rest[end:]
		}
	}
}
