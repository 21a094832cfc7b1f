// Package qemu gets at the disks of virtual machines through QEMU's own programs, so
// that Meshvault parses no image format. It always states a format: QEMU would otherwise guess
// from bytes that a guest may have written, and those can name any file of the host as a backing file.
package qemu

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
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
	// Backing, unless nil, outranks the backing file that the header names. One with no Path says that there is none.
	Backing *File
}

// name returns what QEMU's programs open the image by.
func (f File) name() string {
	if f.Backing == nil {
		return f.Path
	}
	text, _ := json.Marshal(f.options()) // It has only strings.
	return "json:" + string(text)
}

func (f File) options() object {
	if f.Path == "" {
		return nil
	}
	protocol := "file"
	if rawfile.IsDevice(f.Path) {
		protocol = "host_device"
	}
	options := object{"driver": f.Format, "file": object{"driver": protocol, "filename": f.Path}}
	if f.Backing != nil && takesBacking(f.Format) {
		options["backing"] = f.Backing.options()
	}
	return options
}

// Served is a connection to a qemu-nbd of its own, with nbd.Allocation.
type Served struct {
	*nbd.Client
	// ended is closed once err says how qemu-nbd did.
	ended chan struct{}
	err   error
	// restored are the files of a restore's target.
	restored []string
}

// ServeFile starts qemu-nbd, which ends with the connection, with ctx or with this process.
func ServeFile(ctx context.Context, file File) (*Served, error) {
	path, err := filepath.Abs(file.Path) // QEMU takes a relative name with a colon for a protocol.
	if err != nil {
		return nil, err
	}
	file.Path = path
	if _, err := inspect(ctx, file); err != nil {
		return nil, err
	}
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
		args, contexts = append(args[:len(args)-1], "--discard=unmap", "--allocation-depth"), append(contexts, allocationDepth)
	} else if rawfile.IsDevice(file.Path) {
		args = append(args, "--nocache") // Another host may have written to it.
	}
	cmd := exec.CommandContext(ctx, "qemu-nbd", append(args, file.name())...)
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

// Close returns once qemu-nbd has let go of the file. It fails if another writer has come to a restore's target.
func (s *Served) Close() error {
	err := s.Client.Close()
	<-s.ended
	return errors.Join(err, s.err, checkWriters(s.restored))
}

// errDamaged stops a write, which could land on the guest's data if the image counts that as free.
var errDamaged = errors.New("the image is damaged, or was not closed; see qemu-img check")

// change is run for an image that must be sound.
func (f File) change(command []string, operand string) error {
	if err := f.check(); err != nil {
		return err
	}
	return f.run(command, operand)
}

// check runs qemu-img check with some options. Leaked clusters do no harm.
func (f File) check(options ...string) error {
	const corrupt, onlyLeaks = 2, 3
	err := f.run(append([]string{"check", "-q"}, options...))
	switch exit, _ := errors.AsType[*exec.ExitError](err); {
	case exit == nil:
	case exit.ExitCode() == corrupt:
		return errDamaged
	case exit.ExitCode() == onlyLeaks:
		return nil
	}
	return err
}

// run runs a command of qemu-img on the image, unless that is in use. No context ends it, since a kill would spoil all bitmaps.
func (f File) run(command []string, operands ...string) error {
	if err := inuse.Check(f.Path); err != nil {
		return err
	}
	cmd := exec.Command("qemu-img", slices.Concat(command, []string{"-f", f.Format, "--", f.Path}, operands)...)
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
