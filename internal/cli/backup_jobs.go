package cli

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/jobs"
	"github.com/meshvault/meshvault/internal/format/record"
)

// backupJob is one snapshot to make, with the commands around it.
type backupJob struct {
	backupFlags
	jobs.Job
	// began is when its run did, if that is known. saved is its snapshot, once there is one.
	began time.Time
	saved record.ID
	// committed is saved, for other goroutines.
	committed atomic.Pointer[record.ID]
	// untold is its failure, if no site has taken that.
	untold *api.FailureRequest
}

// loadJobs returns the jobs of a config file that are to run.
func (a *app) loadJobs(given *backupFlags, global *pflag.FlagSet, args []string) ([]*backupJob, error) {
	return jobs.Load(given.config, given.jobs, args, global, func(fill func(*pflag.FlagSet) (jobs.Job, error)) (_ *backupJob, err error) {
		job, set := new(backupJob), pflag.NewFlagSet("", pflag.ContinueOnError)
		job.register(set)
		for _, flag := range a.line.flags {
			if set.Lookup(flag.name) != nil {
				_ = set.Set(flag.name, flag.value) // It has been parsed once.
			}
		}
		switch job.Job, err = fill(set); {
		case err != nil:
			return nil, err
		case job.fromCommand && len(args) > 0 && a.line.mixed:
			return nil, errCommandNeedsDashes
		case job.Name != "" && len(job.Args)+len(job.Paths)+len(job.lists()) == 0 && !job.fromStdin && !job.hasDisks():
			return nil, errors.New("it has nothing to save: give it paths or a command")
		case job.HasRelativePaths():
			job.pathsBeside = job.config
		}
		return job, nil
	})
}

func (a *app) runJobs(ctx context.Context, all []*backupJob) error {
	var runs []jobs.Run
	for _, job := range all {
		runs = append(runs, a.runOf(job))
	}
	return jobs.RunAll(ctx, runs)
}

// runOf returns the steps of a job's backup.
func (a *app) runOf(job *backupJob) jobs.Run {
	var saved *savedBackup
	return jobs.Run{
		Transcript: job.transcript,
		Job:        job.Job, DryRun: job.dryRun, Quiet: job.quiet, Output: a.stderr, Printf: a.messages.Printf, Warn: a.warn, AwaitSettled: awaitSettled,
		Save: func(ctx context.Context, started time.Time) (id string, err error) {
			job.started, job.began = started, cmp.Or(job.began, started, time.Now())
			if saved, err = a.saveJob(ctx, job); err == nil && saved.Snapshot != nil {
				job.saved, id = saved.Snapshot.ID, saved.Snapshot.ID.String()
				job.committed.Store(&saved.Snapshot.ID)
			}
			return id, err
		},
		Conclude:      func(ctx context.Context) error { return a.concludeBackup(ctx, saved, &job.backupFlags) },
		ReportFailure: func(ctx context.Context, err error) { a.reportFailure(ctx, job, err) },
	}
}

// saveJob expands the paths only now, since the command before may have made them.
func (a *app) saveJob(ctx context.Context, job *backupJob) (*savedBackup, error) {
	args, err := job.Expand()
	if err != nil {
		return nil, err
	}
	job.storing.Matched, job.commandDir = job.Matched, job.CommandDir
	return a.backup(ctx, job, args)
}
