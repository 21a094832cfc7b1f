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
	size, err := unix.Seek(f.fd, 0, io.SeekEnd) // macOS says zero.
	if err != nil {
		return nil, err
	}
	buf, err := unix.Mmap(-1, 0, deviceRead, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE) // Such reads need aligned memory.
	if err != nil {
		return nil, err
	}
	return &deviceReader{fd: f.fd, buf: buf, size: size}, nil
}

type deviceReader struct {
	fd          int
	buf, unread []byte
	// offset counts the bytes read, of the size that the device had at first.
	offset, size int64
}

func (d *deviceReader) Read(p []byte) (int, error) {
	if len(d.unread) == 0 {
		n, err := retry(func() (int, error) { return unix.Pread(d.fd, d.buf, d.offset) })
		switch {
		case err != nil:
			return 0, err
		case n > 0:
		case d.offset < max(d.size, 1): // One that is unplugged has the size zero, and gives no error.
			return 0, fmt.Errorf("the device ended after %d of %d bytes; is it still connected?", d.offset, d.size)
		default:
			return 0, io.EOF
		}
		d.unread, d.offset = d.buf[:n], d.offset+int64(n)
	}
	n := copy(p, d.unread)
	d.unread = d.unread[n:]
	return n, nil
}

func (d *deviceReader) Close() error { return unix.Munmap(d.buf) }
