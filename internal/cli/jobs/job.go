package jobs

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/sourcelist"
)

// Job is what a config file says of one snapshot to make, apart from the flags that it sets.
type Job struct {
	// File is the config file, and Name what that calls the job. Either may be empty.
	File, Name string
	// Args are paths or a command, as on the command line. Paths are as the config file has them.
	Args, Paths   []string
	Before, After Hook
	// Matched has the indexes of those results of Expand that come from wildcards.
	Matched []int
	// CommandDir is the config file's folder if the command in Args is from that file, and else empty.
	CommandDir string
}

// Hook is a command and its arguments.
type Hook []string

// newHook makes a command of a list of words, or else of a script for the shell.
// A strict script ends at its first failure.
func newHook(values []string, isList, strict bool) Hook {
	switch {
	case isList:
		return values
	case runtime.GOOS == "windows":
		return Hook{"cmd", "/C", values[0]}
	case strict:
		return Hook{"/bin/sh", "-ec", values[0]}
	}
	return Hook{"/bin/sh", "-c", values[0]}
}

// Expand returns the job's arguments, and what its paths match. It sets Matched.
func (j *Job) Expand() ([]string, error) {
	args := slices.Clip(j.Args)
	j.Matched = nil
	for _, path := range j.Paths {
		if path == "" {
			return nil, WithCause(api.CauseConfig, sourcelist.ErrEmptyPath)
		}
		found, err := filter.Glob(j.File, path)
		if err != nil {
			return nil, WithCause(api.CauseSource, fmt.Errorf("%s: path %.300q: %w", j.File, path, err))
		}
		for _, match := range found {
			if glob.HasMeta(path) {
				j.Matched = append(j.Matched, len(args))
			}
			args = append(args, match)
		}
	}
	return args, nil
}

type causedError struct {
	error
	cause api.Cause
}

func (e causedError) Unwrap() error { return e.error }

// WithCause says which part of a backup an error comes from, where its type doesn't.
func WithCause(cause api.Cause, err error) error { return causedError{err, cause} }

// CauseOf returns what WithCause has said of err, if anything.
func CauseOf(err error) (api.Cause, bool) {
	caused, ok := errors.AsType[causedError](err)
	return caused.cause, ok
}
