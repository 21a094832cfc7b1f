//go:build linux || darwin

package scan

import (
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

// deviceRead is large because the kernel reads nothing ahead of a reader that bypasses its cache.
const deviceRead = 4 << 20

// ReadDevice returns the bytes that are on the block device f now. The kernel's
// cache of a device knows nothing of what a mounted file system has written to it.
func (f *File) ReadDevice() (io.ReadCloser, error) {
	if err := f.bypassCache(); err != nil {
		return nil, fmt.Errorf("it can't be read past its cache: %w", err)
	}
	buf, err := unix.Mmap(-1, 0, deviceRead, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE) // Such reads need aligned memory.
	if err != nil {
		return nil, err
	}
	return &deviceReader{fd: f.fd, buf: buf}, nil
}

type deviceReader struct {
	fd          int
	buf, unread []byte
}

func (d *deviceReader) Read(p []byte) (int, error) {
	if len(d.unread) == 0 {
		n, err := retry(func() (int, error) { return unix.Read(d.fd, d.buf) })
		if err != nil {
			return 0, err
		}
		if n == 0 {
			return 0, io.EOF
		}
		d.unread = d.buf[:n]
	}
	n := copy(p, d.unread)
	d.unread = d.unread[n:]
	return n, nil
}

func (d *deviceReader) Close() error { return unix.Munmap(d.buf) }
