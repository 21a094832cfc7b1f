package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/meshvault/meshvault/internal/host/script"
)

// Command starts a command in dir, or here if that is empty, and returns its output as the stream of a Source.
// Closing it waits for the command, and fails if the command did.
// A hook, unlike another command, can also say what its output lacks, which makes the snapshot partial.
func Command(ctx context.Context, dir string, args []string, stderr io.Writer, isHook bool) (_ io.ReadCloser, err error) {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.Stderr, cmd.WaitDelay = dir, stderr, 5*time.Second
	o := &output{name: args[0], listen: func() []string { return nil }}
	if isHook {
		if o.listen, err = listenForLeftOut(cmd); err != nil {
			return nil, err
		}
	}
	defer func() {
		if err != nil {
			o.listen()
		}
	}()
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	o.wait, err = script.Start(ctx, cmd)
	if err != nil {
		return nil, err
	}
	// Ending the command is not enough: a process that has left its group may keep the pipe open.
	o.Reader, o.unwatch = out, context.AfterFunc(ctx, func() { _ = out.Close() })
	return o, nil
}

type output struct {
	io.Reader
	name    string
	wait    func() error
	unwatch func() bool
	listen  func() []string
	// leftOut is set by Close.
	leftOut []string
}

func (o *output) Close() error {
	defer o.unwatch()
	err := o.wait()
	o.leftOut = o.listen()
	if err != nil {
		return fmt.Errorf("the command %s failed: %w", o.name, err)
	}
	return nil
}

// Interruptible returns r as the stream of a Source. A Read returns when ctx
// ends, even if r, like a terminal or an idle pipe, would go on blocking.
// It fails if r is empty, which is what a writer leaves that could not start.
func Interruptible(ctx context.Context, r io.Reader) io.ReadCloser {
	out, in := io.Pipe()
	go func() {
		n, err := io.CopyBuffer(in, struct{ io.Reader }{r}, make([]byte, 1<<20))
		if n == 0 && err == nil {
			err = errors.New("the input is empty; did the command that writes it fail?")
		}
		_ = in.CloseWithError(err)
	}()
	context.AfterFunc(ctx, func() { _ = in.CloseWithError(context.Cause(ctx)) })
	return out
}
