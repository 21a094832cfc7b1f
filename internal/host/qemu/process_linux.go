package qemu

import (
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
