// Package exit maps a command's error to its exit code.
package exit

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
	Done        = 0
	Failed      = 1
	Partial     = 3 // saved, but some files could not be read
	WaitRanOut  = 4 // saved, but the wait for other sites ran out
	Unreachable = 10
	Denied      = 12
	Interrupted = 130
	ReaderLeft  = 141 // as the shell reports of a program that wrote to a closed pipe
)

type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// With gives an error its exit code, where its cause doesn't imply one.
func With(code int, err error) error { return exitError{err, code} }

// PartWayError says how far a command had got when it failed or was interrupted.
type PartWayError struct {
	Done string
	err  error
}

func (e PartWayError) Error() string { return e.Done + ": " + e.err.Error() }
func (e PartWayError) Unwrap() error { return e.err }

// PartWay adds to an error what has been done all the same. Unlike the error itself, that is also shown after an interruption.
func PartWay(done string, err error) error { return PartWayError{done, err} }

// Code returns the exit code of a command that ran under ctx, and ended with err.
func Code(ctx context.Context, err error) int {
	chosen, isChosen := errors.AsType[exitError](err)
	switch {
	case err == nil:
		return Done
	case ctx.Err() != nil:
		return Interrupted
	case isChosen:
		return chosen.code
	case IsReaderLeft(err):
		return ReaderLeft
	case errors.Is(err, client.ErrUnreachable):
		return Unreachable
	case rpc.CodeOf(err) == rpc.Denied:
		return Denied
	}
	return Failed
}

// IsReaderLeft reports whether err comes from writing to a standard output that nobody reads any more.
func IsReaderLeft(err error) bool {
	write, ok := errors.AsType[*fs.PathError](err)
	return ok && write.Path == os.Stdout.Name() && errors.Is(write.Err, syscall.EPIPE)
}

// UnlessReaderLeft drops the failure to print the summary of work that is done.
func UnlessReaderLeft(err error) error {
	if IsReaderLeft(err) {
		return nil
	}
	return err
}
