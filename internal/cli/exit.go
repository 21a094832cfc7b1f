package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The exit codes. Scripts rely on them.
const (
	exitDone        = 0
	exitFailed      = 1
	exitPartial     = 3 // saved, but some files could not be read
	exitWaitRanOut  = 4 // saved, but the wait for other sites ran out
	exitUnreachable = 10
	exitDenied      = 12
	exitInterrupted = 130
	exitReaderLeft  = 141 // as the shell reports of a program that wrote to a closed pipe
)

var errInterrupted = errors.New("interrupted")

type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// withExit gives an error its exit code, where its cause doesn't imply one.
func withExit(code int, err error) error { return exitError{err, code} }

func exitCode(ctx context.Context, err error) int {
	chosen, isChosen := errors.AsType[exitError](err)
	switch {
	case err == nil:
		return exitDone
	case ctx.Err() != nil:
		return exitInterrupted
	case isChosen:
		return chosen.code
	case readerLeft(err):
		return exitReaderLeft
	case errors.Is(err, client.ErrUnreachable):
		return exitUnreachable
	case rpc.CodeOf(err) == rpc.Denied:
		return exitDenied
	}
	return exitFailed
}

// readerLeft reports whether err comes from writing to a standard output that nobody reads any more.
func readerLeft(err error) bool {
	write, ok := errors.AsType[*fs.PathError](err)
	return ok && write.Path == os.Stdout.Name() && errors.Is(write.Err, syscall.EPIPE)
}

// unlessReaderLeft drops the failure to print the summary of work that is done.
func unlessReaderLeft(err error) error {
	if readerLeft(err) {
		return nil
	}
	return err
}
