package qemu

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
)

func endingWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} }

// detached spares a process the signals that go to its parent's group.
func detached() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// giveTo lets root hand a file to the owner of another.
func giveTo(path, like string) error {
	info, err := os.Stat(like)
	if err != nil || os.Getuid() != 0 {
		return err
	}
	return os.Lchown(path, int(info.Sys().(*syscall.Stat_t).Uid), -1)
}

func isOwnFolder(info os.FileInfo) bool {
	return info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Getuid()
}

// peerFolder returns the folder in /proc of the process that listens at the other end of a Unix socket.
func peerFolder(conn net.Conn) (dir string) {
	if raw, err := conn.(*net.UnixConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if peer, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				dir = fmt.Sprintf("/proc/%d", peer.Pid)
			}
		})
	}
	return dir
}

// share calls send with a writer to one Unix socket that passes a copy of another along.
func share(shared, to net.Conn, send func(io.Writer) error) error {
	raw, err := shared.(*net.UnixConn).SyscallConn()
	if err != nil {
		return err
	}
	failed := raw.Control(func(fd uintptr) {
		err = send(withRights{to.(*net.UnixConn), syscall.UnixRights(int(fd))})
		err = cmp.Or(err, syscall.SetNonblock(int(fd), true)) // QEMU makes its copy blocking, and so this one.
	})
	return cmp.Or(failed, err)
}

type withRights struct {
	conn   *net.UnixConn
	rights []byte
}

func (w withRights) Write(p []byte) (int, error) {
	n, _, err := w.conn.WriteMsgUnix(p, w.rights, nil)
	return n, err
}
