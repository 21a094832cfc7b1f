package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/rpc"
)

// reportPatience covers a handshake and two calls across the world. Only sites that are silent use it up.
const reportPatience = 2 * time.Second

type causedError struct {
	error
	cause api.Cause
}

func (e causedError) Unwrap() error { return e.error }

// withCause says which part of a backup an error comes from, where its type doesn't.
func withCause(cause api.Cause, err error) error { return causedError{err, cause} }

func causeOf(ctx context.Context, flags *backupFlags, err error) api.Cause {
	caused, isCaused := errors.AsType[causedError](err)
	switch {
	case ctx.Err() != nil:
		return api.CauseInterrupted
	case isCaused:
		return caused.cause
	case errors.Is(err, client.ErrUnreachable):
		return api.CauseOther
	case errors.As(err, new(*rpc.Error)):
		return api.CauseRefused
	case flags.fromStdin || flags.fromCommand:
		return api.CauseCommand
	case flags.hasDisks():
		return api.CauseImage
	case errors.Is(err, backup.ErrNothingRead) || errors.As(err, new(*fs.PathError)):
		return api.CauseSource
	}
	return api.CauseOther
}

// identity returns the Job that a snapshot would have, or zero if that can't be told. It reads no stream.
func (j *backupJob) identity() (unknown record.Job) {
	isStream := func(list string) bool {
		info, err := os.Stat(list)
		return list == "-" || list == "/dev/stdin" || err != nil || !info.Mode().IsRegular()
	}
	args, err := j.expand()
	if err != nil || j.machine.Monitor != "" || slices.ContainsFunc(slices.Concat(j.globbed, j.verbatim, j.raw), isStream) {
		return unknown
	}
	sources, err := j.sources(new(app), args)
	if err == nil && j.hasDisks() {
		sources = append(sources, backup.Source{})
		sources[len(sources)-1].As, err = j.storedPath()
	}
	if err != nil {
		return unknown
	}
	return backup.JobOf(sources)
}

// promptIdentity gives up on a file system that hangs, which may be why the job has failed.
func (j *backupJob) promptIdentity() (job record.Job) {
	found := make(chan record.Job, 1)
	go func() { found <- j.identity() }()
	select {
	case job = <-found:
	case <-time.After(reportPatience):
	}
	return job
}

// reportFailure tells a site that a job has failed, or all of the host's if it has no dataset.
// Whether that works changes neither the command's output nor its exit code.
func (a *app) reportFailure(ctx context.Context, job *backupJob, failure error) {
	flags := &job.backupFlags
	_, gaveUpEarly := errors.AsType[failover.FinalError](failure)
	if flags.dryRun || !flags.date.time.IsZero() || errors.Is(failure, client.ErrUnreachable) && !gaveUpEarly {
		return
	}
	host, err := a.backupHost(flags)
	if err != nil {
		return
	}
	sites, _ := a.loaded.Choose(a.siteName) // There are none if the name is wrong.
	req := &api.FailureRequest{
		Host: host, Dataset: job.dataset, Job: job.promptIdentity(), Cause: causeOf(ctx, flags, failure), Message: api.FailureMessage(failure.Error()),
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportPatience)
	defer cancel()
	_, _ = failover.CallOnce(ctx, a.loaded, sites, api.BackupFailed, req) // Otherwise the dataset shows as late.
}
