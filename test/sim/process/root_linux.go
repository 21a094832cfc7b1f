package process

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// NewRoot makes the folder that one run sees as the root of its file system, in memory if it can.
func NewRoot() (string, error) {
	const memory, enough = "/dev/shm", 2 << 30
	parent, room := os.TempDir(), syscall.Statfs_t{}
	if syscall.Statfs(memory, &room) == nil && room.Bavail*uint64(room.Bsize) > enough {
		parent = memory
	}
	return os.MkdirTemp(parent, "meshvault-sim-")
}

// Command returns the command for one run. That changes its root, so that no path or file of
// this machine gets into a snapshot. Without privileges it needs a user namespace for that.
func Command(ctx context.Context, program, root string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Env = root, []string{"GOMAXPROCS=1", "GOGC=off", "TZ=UTC", "GODEBUG=tlsmlkem=0"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	// SIGQUIT leaves the stacks in the log.
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }, 10*time.Second
	return cmd
}

// EnterRoot is the first step of a program that Command has started.
func EnterRoot() error {
	syscall.Umask(0o022)
	os.Args = os.Args[:1] // Package testing reads them.
	if err := syscall.Chroot("."); err != nil {
		return fmt.Errorf("change the root folder: %w", err)
	}
	return nil
}
