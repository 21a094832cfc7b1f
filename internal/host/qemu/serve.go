// Package qemu gets at the disks of virtual machines through QEMU's own programs, so
// that Meshvault parses no image format. It always states a format: QEMU would otherwise guess
// from bytes that a guest may have written, and those can name any file of the host as a backing file.
package qemu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/nbd"
)

// poll is the wait between two looks at something that QEMU is about to do.
const poll = 5 * time.Millisecond

// File is an image that no machine is using.
type File struct {
	Path string
	// Format is as QEMU calls it, such as qcow2.
	Format   string
	Writable bool
	// Bitmap, unless empty, is exported too.
	Bitmap string
}

// Served is a connection to a qemu-nbd of its own, with nbd.Allocation.
type Served struct {
	*nbd.Client
	// ended is closed once err says how qemu-nbd did.
	ended chan struct{}
	err   error
}

// ServeFile starts qemu-nbd, which ends with the connection, with ctx or with this process.
func ServeFile(ctx context.Context, file File) (*Served, error) {
	path, err := filepath.Abs(file.Path) // QEMU takes a relative name with a colon for a protocol.
	if err != nil {
		return nil, err
	}
	if _, err := inspect(ctx, path, file.Format); err != nil {
		return nil, err
	}
	file.Path = path
	return serve(ctx, file)
}

// serve is ServeFile for an absolute path that has been inspected.
func serve(ctx context.Context, file File) (*Served, error) {
	dir, err := os.MkdirTemp("", "meshvault-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	socket := filepath.Join(dir, "nbd")
	args, contexts := []string{"--format", file.Format, "--socket", socket, "--read-only"}, []string{nbd.Allocation}
	if file.Writable {
		args[len(args)-1] = "--discard=unmap"
	}
	if file.Bitmap != "" {
		args, contexts = append(args, "--bitmap", file.Bitmap), append(contexts, nbd.DirtyBitmap(file.Bitmap))
	}
	cmd := exec.CommandContext(ctx, "qemu-nbd", append(args, file.Path)...)
	cmd.SysProcAttr, cmd.Cancel = endingWithParent(), func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	s := &Served{ended: make(chan struct{})}
	go func() {
		runtime.LockOSThread() // To the kernel, the parent is this thread.
		_, s.err = output(cmd)
		close(s.ended)
	}()
	for {
		s.Client, err = nbd.Dial(ctx, nbd.SocketURI(socket, ""), contexts...)
		if err == nil {
			return s, nil
		}
		select {
		case <-s.ended:
			if s.err != nil {
				err = s.err
			}
			return nil, err
		case <-time.After(poll):
		}
	}
}

// Close returns once qemu-nbd has let go of the file.
func (s *Served) Close() error {
	err := s.Client.Close()
	<-s.ended
	return errors.Join(err, s.err)
}

// change runs qemu-img to its end, since killing it would spoil all of an image's bitmaps.
func change(args ...string) error {
	cmd := exec.Command("qemu-img", args...)
	cmd.SysProcAttr = detached()
	_, err := output(cmd)
	return err
}

// output runs a program, and puts its complaint in the error.
func output(cmd *exec.Cmd) ([]byte, error) {
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s (%w)", bytes.Join(bytes.Fields(exit.Stderr), []byte(" ")), err)
	}
	return out, err
}
