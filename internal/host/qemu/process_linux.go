package qemu

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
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

// peerProcess returns the ID of the process that listens at the other end of a Unix socket, or zero if that can't be seen.
func peerProcess(conn net.Conn) (pid int) {
	socket, ok := conn.(*net.UnixConn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if peer, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				pid = int(peer.Pid)
			}
		})
	}
	return pid
}

// runOf returns a text that no other run of a program on this host has, or nothing if the process can't be seen.
func runOf(pid int) string {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	state, err := p.Stat()
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || bootErr != nil {
		return ""
	}
	return fmt.Sprintf("%s %d %d", boot, pid, state.Starttime)
}

// processOfDomain returns the ID of the one QEMU that has a libvirt domain's UUID, or else zero.
func processOfDomain(uuid string) (pid int) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		args, _ := p.CmdLine()
		if at := slices.Index(args, "-uuid"); at < 0 || at+1 == len(args) || args[at+1] != uuid {
			continue
		}
		if pid != 0 {
			return 0
		}
		pid = p.PID
	}
	return pid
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
