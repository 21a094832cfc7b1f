package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/script"
	"github.com/meshvault/meshvault/internal/host/sourcelist"
)

// backupJob is one snapshot to make, with the commands around it.
type backupJob struct {
	backupFlags
	// name is empty unless the config file gives one.
	name string
	// args are paths or a command, as on the command line. paths are as the config file has them.
	args, paths   []string
	before, after hook
}

// hook is a command and its arguments.
type hook []string

// newHook makes a command of a list of words, or else of a script for the shell.
// A strict script ends at its first failure.
func newHook(values []string, isList, strict bool) hook {
	switch {
	case isList:
		return values
	case runtime.GOOS == "windows":
		return hook{"cmd", "/C", values[0]}
	case strict:
		return hook{"/bin/sh", "-ec", values[0]}
	}
	return hook{"/bin/sh", "-c", values[0]}
}

// runJobs runs each job, whatever became of the others. The exit code is that of the gravest outcome.
func (a *app) runJobs(ctx context.Context, jobs []*backupJob) error {
	if len(jobs) == 1 {
		return a.runJob(ctx, jobs[0])
	}
	gravity := map[int]int{exitDone: -3, exitWaitRanOut: -2, exitPartial: -1} // and zero for a failure
	worst := exitDone
	var failures []error
	for _, job := range jobs {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !job.quiet {
			a.messages.Printf("job %s", job.name)
		}
		err := a.runJob(ctx, job)
		if err != nil {
			failures = append(failures, fmt.Errorf("job %s: %w", job.name, err))
		}
		if code := exitCode(ctx, err); gravity[code] > gravity[worst] {
			worst = code
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return withExit(worst, errors.Join(failures...))
}

// runJob saves nothing if the first command fails, and always runs the last: also
// after an interruption, and before any wait for other sites.
func (a *app) runJob(ctx context.Context, job *backupJob) error {
	if job.dryRun && len(job.before)+len(job.after) > 0 {
		a.messages.Printf("a dry run leaves out the commands before and after")
		job.before, job.after = nil, nil
	}
	if len(job.before) > 0 {
		job.started = time.Now()
	}
	var saved *savedBackup
	err := runHook(ctx, job, job.before, "", a.stderr)
	if err != nil {
		err = withCause(api.CauseBefore, fmt.Errorf("nothing was saved, because the command before failed: %w", err))
	} else {
		saved, err = a.saveJob(ctx, job)
	}
	id := ""
	if saved != nil && saved.Snapshot != nil {
		id = saved.Snapshot.ID.String()
	}
	afterwards := a.runAfter(ctx, job, id)
	if afterwards != nil {
		afterwards = fmt.Errorf("the command after failed: %w", afterwards)
	}
	if saved != nil {
		err = a.concludeBackup(ctx, saved, &job.backupFlags)
	}
	unsaved := saved == nil || errors.Is(err, client.ErrSnapshotGone)
	if unsaved {
		a.reportFailure(ctx, job, err)
	}
	if afterwards == nil {
		return err
	}
	if ctx.Err() != nil {
		a.warn(afterwards) // An interrupted command says nothing else.
	}
	if unsaved {
		return errors.Join(err, afterwards)
	}
	a.reportFailure(ctx, job, withCause(api.CauseAfter, fmt.Errorf("the snapshot is saved, but %w", afterwards)))
	return withExit(exitFailed, errors.Join(err, fmt.Errorf("snapshot %.8s is saved, but %w", id, afterwards)))
}

// saveJob expands the paths only now, since the command before may have made them.
func (a *app) saveJob(ctx context.Context, job *backupJob) (*savedBackup, error) {
	args, err := job.expand()
	if err != nil {
		return nil, err
	}
	return a.backup(ctx, &job.backupFlags, args, job.recipeOfSuccess())
}

// expand returns the job's arguments, and what its paths match.
func (j *backupJob) expand() ([]string, error) {
	args := slices.Clip(j.args)
	for _, path := range j.paths {
		if path == "" {
			return nil, withCause(api.CauseConfig, sourcelist.ErrEmptyPath)
		}
		found, err := filter.Glob(j.config, path)
		if err != nil {
			return nil, withCause(api.CauseSource, fmt.Errorf("%s: path %.300q: %w", j.config, path, err))
		}
		args = append(args, found...)
	}
	return args, nil
}

// runAfter sees to it that the job's last command does not die of a pipe whose reader has left.
func (a *app) runAfter(ctx context.Context, job *backupJob, snapshot string) error {
	if len(job.after) == 0 {
		return nil
	}
	awaitSettled(ctx)
	out, done := script.Unbreakable(a.stderr)
	defer done()
	return runHook(context.WithoutCancel(ctx), job, job.after, snapshot, out)
}

// runHook runs a command in the config file's folder.
func runHook(ctx context.Context, job *backupJob, command hook, snapshot string, out io.Writer) error {
	if len(command) == 0 {
		return nil
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, _ = filepath.Split(job.config)
	cmd.Env = append(os.Environ(), "MESHVAULT_JOB="+job.name, "MESHVAULT_SNAPSHOT="+snapshot)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = out, out, script.Grace
	return script.RunToEnd(ctx, cmd)
}
