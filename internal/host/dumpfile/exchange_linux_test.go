//go:build amd64 || arm64

package dumpfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The guest's open has found the old file just before each step of the replacement.
func TestAGuestThatStartsJustBeforeTheRenameKeepsItsDisk(t *testing.T) {
	for name, call := range map[string]uint32{"after the last check": unix.SYS_RENAMEAT2, "before the last check": unix.SYS_FSYNC} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			target := dir + "/disk"
			check(t, os.WriteFile(target, []byte("the guest's"), 0o600))
			used, err := os.Stat(target)
			check(t, err)
			guest := exec.Command("sh", "-c", `exec sleep 600 3<>"$0"`, target)
			err = interrupt(t, call, func() error { return Write(target, true, io.Discard, 0, writing(nil)) }, func() {
				check(t, guest.Start())
				t.Cleanup(func() { _, _ = guest.Process.Kill(), guest.Wait() })
				// It has the file open, or waits for the lease.
				waits := regexp.MustCompile(fmt.Sprintf(`-> LEASE +BREAKER +WRITE +%d `, guest.Process.Pid))
				for {
					locks, _ := os.ReadFile("/proc/locks")
					if open, err := os.Stat(fmt.Sprintf("/proc/%d/fd/3", guest.Process.Pid)); err == nil && os.SameFile(open, used) || waits.Match(locks) {
						return
					}
					time.Sleep(time.Millisecond)
				}
			})
			if err == nil || !strings.Contains(err.Error(), "in use by") {
				t.Errorf("the dump ends with %v", err)
			}
			now, err := os.Stat(target)
			check(t, err)
			if names, _ := os.ReadDir(dir); !os.SameFile(now, used) || len(names) != 1 {
				t.Errorf("the guest has lost its disk, or the dump has left a file: %v", names)
			}
		})
	}
}

// interrupt calls run on a thread of its own, which the kernel holds just before its first system call of that number until meanwhile has returned.
func interrupt(t *testing.T, call uint32, run func() error, meanwhile func()) error {
	t.Helper()
	var pipe [2]int
	check(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	listeners, result := make(chan int, 1), make(chan error, 1)
	go func() {
		defer unix.Close(pipe[1])
		runtime.LockOSThread() // It stays locked, so that no other goroutine gets the filter.
		listener, err := listenFor(call)
		if listeners <- listener; err == nil {
			err = run()
		}
		result <- err
	}()
	listener := <-listeners
	if listener < 0 {
		t.Skip("it needs seccomp's notifications:", <-result)
	}
	defer unix.Close(listener)
	// A signal withdraws a notice, and the call then gives a new one.
	gone := func(err error) bool { return errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) }
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}, {Fd: int32(pipe[0]), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); !gone(err) {
			check(t, err)
		}
		if ready[1].Revents != 0 {
			if meanwhile != nil {
				t.Fatalf("the system call was never made: %v", <-result)
			}
			return <-result
		}
		if ready[0].Revents&unix.POLLIN == 0 {
			continue
		}
		var notice [10]uint64 // struct seccomp_notif, which begins with its ID
		err := ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, &notice[0])
		if err == nil {
			if meanwhile != nil {
				meanwhile()
				meanwhile = nil
			}
			answer := [3]uint64{notice[0], 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE << 32} // struct seccomp_notif_resp
			err = ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &answer[0])
		}
		if !gone(err) {
			check(t, err)
		}
	}
}

// listenFor has this thread's system calls of that number wait for an answer on the descriptor that it returns, which is -1 after an error.
func listenFor(call uint32) (int, error) {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return -1, err
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(program))) //nolint:gosec // The kernel only reads it during the call.
	if errno != 0 {
		return -1, errno
	}
	return int(fd), nil
}

func ioctl(fd int, request uintptr, argument *uint64) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(argument))); errno != 0 { //nolint:gosec // The caller's array has the size that the request names.
		return errno
	}
	return nil
}
