package jobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/host/script"
)

// LeaderName is the first argument that makes the program call script.Lead.
const LeaderName = "lead-after"

// Run is a job with the steps of its backup.
type Run struct {
	Job
	DryRun, Quiet bool
	// AfterLimit, unless zero, is how long the command after may take.
	AfterLimit time.Duration
	// AfterBegan and AfterEnded, unless nil, follow the command after.
	AfterBegan func(pid int)
	AfterEnded func()

	// Save makes the snapshot, and returns its ID unless this is a dry run. started is when the command before began, if there is one.
	Save func(ctx context.Context, started time.Time) (id string, err error)
	// Conclude describes what Save has saved, and waits for other sites if the user asked for that.
	Conclude func(context.Context) error
	// ReportFailure tells a site that the job has failed.
	ReportFailure func(context.Context, error)
	// AwaitSettled waits until a command can start safe from the signal that has ended ctx, if any.
	AwaitSettled func(context.Context)

	// Output gets what the commands print. Printf and Warn speak to the user.
	Output io.Writer
	// Transcript, if set, gets their standard error first, so that the message of a failure has the end of that.
	Transcript *Transcript
	Printf     func(format string, args ...any)
	Warn       func(error)
}

// RunAll runs each job, whatever became of the others. The exit code is that of the gravest outcome.
func RunAll(ctx context.Context, runs []Run) error {
	if len(runs) == 1 {
		return runs[0].Do(ctx)
	}
	gravity := map[int]int{exit.Done: -3, exit.WaitRanOut: -2, exit.Partial: -1} // and zero for a failure
	worst := exit.Done
	var failures []error
	for _, r := range runs {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !r.Quiet {
			r.Printf("job %s", r.Name)
		}
		err := r.Do(ctx)
		if err != nil {
			failures = append(failures, fmt.Errorf("job %s: %w", r.Name, err))
		}
		if code := exit.Code(ctx, err); gravity[code] > gravity[worst] {
			worst = code
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return exit.With(worst, errors.Join(failures...))
}

// Do saves nothing if the command before fails. It always runs the command after:
// also after an interruption, and before any wait for other sites.
func (r Run) Do(ctx context.Context) error {
	if r.DryRun && len(r.Before)+len(r.After) > 0 {
		r.Printf("a dry run leaves out the commands before and after")
		r.Before, r.After = nil, nil
	}
	if len(r.After) > 0 {
		defer script.SoftenQuit(r.Output)()
	}
	id, err := r.prepareAndSave(ctx)
	unsaved := err != nil
	afterwards := r.RunAfter(ctx, id)
	if afterwards != nil {
		afterwards = fmt.Errorf("the command after failed: %w", afterwards)
	}
	if !unsaved {
		err = r.Conclude(ctx)
		unsaved = errors.Is(err, client.ErrSnapshotGone)
	}
	if unsaved {
		r.ReportFailure(ctx, err)
	}
	if afterwards == nil {
		return err
	}
	if ctx.Err() != nil {
		r.Warn(afterwards) // An interrupted command says nothing else.
	}
	if unsaved {
		return errors.Join(err, afterwards)
	}
	r.ReportFailure(ctx, WithCause(api.CauseAfter, fmt.Errorf("the snapshot is saved, but %w", afterwards)))
	return exit.With(exit.Failed, errors.Join(err, fmt.Errorf("snapshot %.8s is saved, but %w", id, afterwards)))
}

func (r Run) prepareAndSave(ctx context.Context) (id string, err error) {
	var started time.Time
	if len(r.Before) > 0 {
		started = time.Now()
		if err = context.Cause(ctx); err == nil {
			err = r.Transcript.quote(script.RunToEnd(ctx, r.hookCommand(r.Before, "", r.Output)))
		}
		if err != nil {
			return "", WithCause(api.CauseBefore, fmt.Errorf("nothing was saved, because the command before failed: %w", err))
		}
	}
	id, err = r.Save(ctx, started)
	return id, r.Transcript.quote(err)
}

// RunAfter runs the command after, if there is one.
func (r Run) RunAfter(ctx context.Context, snapshot string) error {
	return r.Transcript.quote(r.runAfter(ctx, snapshot))
}

// runAfter sees to it that the command after does not die of a pipe whose reader has left.
func (r Run) runAfter(ctx context.Context, snapshot string) error {
	if len(r.After) == 0 {
		return nil
	}
	r.AwaitSettled(ctx)
	out, done := script.Unbreakable(r.Output)
	defer done(successPatience)
	limit, cancel := context.WithoutCancel(ctx), func() {}
	if r.AfterLimit > 0 {
		limit, cancel = context.WithTimeout(limit, r.AfterLimit)
	}
	defer cancel()
	limit, stop := script.UntilInsisted(limit, func() { r.Printf("waiting for the command after; to end it halfway, press Ctrl-C again") })
	defer stop()
	err := script.RunThrough(limit, r.hookCommand(r.After, snapshot, out), func(pid int) {
		if r.AfterBegan != nil {
			r.AfterBegan(pid)
		}
	}, LeaderName)
	if r.AfterEnded != nil {
		r.AfterEnded()
	}
	switch {
	case errors.Is(context.Cause(limit), script.ErrInsisted):
		return script.ErrInsisted
	case err != nil && limit.Err() != nil:
		return fmt.Errorf("it was stopped after %v", config.Duration(r.AfterLimit))
	}
	return err
}

// hookCommand returns a command that runs in the config file's folder.
func (r Run) hookCommand(command Hook, snapshot string, out io.Writer) *exec.Cmd {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, _ = filepath.Split(r.File)
	cmd.Env = append(os.Environ(), "MESHVAULT_JOB="+r.Name, "MESHVAULT_SNAPSHOT="+snapshot)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = out, out, script.Grace
	if r.Transcript != nil {
		cmd.Stderr = r.Transcript.Or(r.Output)
	}
	return cmd
}
