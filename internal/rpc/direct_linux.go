package rpc

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directConn reads and writes a socket without telling the Go scheduler, which is safe
// since these calls never block. Being told wakes the scheduler's monitor thread, which then
// polls every few microseconds: on a node that mostly waits, that cost more than the calls did.
// See journal/small-calls.md.
type directConn struct {
	*net.TCPConn
	raw syscall.RawConn
	// lowWater is the socket's SO_RCVLOWAT.
	lowWater int
}

// direct returns c itself unless it is a TCP socket.
func direct(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &directConn{tcp, raw, 1}
		}
	}
	return c
}

// transfer makes one read or write of p, which must not be empty.
func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p))) //nolint:gosec // as package syscall does
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func (c *directConn) Read(p []byte) (int, error) { return c.readBatch(p, 1) }

// readBatch saves a wake-up for each few packets, which costs more than their bytes do.
func (c *directConn) readBatch(p []byte, least int) (n int, err error) {
	least = max(least, 1)
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_READ, fd, p)
		if errno == unix.EAGAIN && least != c.lowWater && setLowWater(fd, least) {
			c.lowWater = least
			n, errno = transfer(unix.SYS_READ, fd, p) // Not every kernel looks at what has come meanwhile.
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err == nil && errno != 0:
		err = os.NewSyscallError("read", errno)
	case err == nil && n == 0:
		err = io.EOF
	}
	return n, err
}

func setLowWater(fd uintptr, bytes int) bool {
	value := int32(bytes)
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0) //nolint:gosec // as package syscall does
	return errno == 0
}

// tcpOption reads what the kernel knows of a connection. That is asked for with every few writes.
func tcpOption[T unix.TCPInfo | unix.TCPBBRInfo](fd uintptr, option uintptr) (value T, ok bool) {
	size := uint32(unsafe.Sizeof(value))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, option, uintptr(unsafe.Pointer(&value)), uintptr(unsafe.Pointer(&size)), 0) //nolint:gosec // as package syscall does
	return value, errno == 0
}

func (c *directConn) Write(p []byte) (written int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) bool {
		for errno = 0; written < len(p) && errno == 0; {
			var n int
			n, errno = transfer(unix.SYS_WRITE, fd, p[written:])
			written += n
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return written, err
}

func (c directConn) writeNow(p []byte) (written int) {
	_ = c.raw.Write(func(fd uintptr) bool { // Writing the rest reports a failure.
		written, _ = transfer(unix.SYS_WRITE, fd, p)
		return true
	})
	return written
}
