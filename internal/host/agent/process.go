package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/filelock"
	"github.com/meshvault/meshvault/internal/wait"
)

// A run's process reads an order from its standard input, and writes notes to its standard output, all in JSON. When its
// input ends, as it does if the agent is killed, it is interrupted. After an upgrade it is of a later release than the agent.

type order struct {
	Job api.AgentJob
	// Dir is the agent's.
	Dir string
}

type note struct {
	Progress api.RunProgress
	Outcome  *Outcome
}

// InProcess returns a Config.Backup that starts a command which calls Serve. dir is the Config.Dir.
func InProcess(command []string, dir string, stderr io.Writer) func(context.Context, api.AgentJob, func(api.RunProgress)) Outcome {
	return func(ctx context.Context, job api.AgentJob, progress func(api.RunProgress)) Outcome {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Stderr, cmd.WaitDelay = stderr, time.Second
		outcome, err := follow(ctx, cmd, order{job, dir}, progress)
		if outcome == nil {
			return Outcome{State: api.RunFailed, Message: fmt.Sprintf("the backup's process ended without a result: %v", err), Again: true, Untold: true}
		}
		return *outcome
	}
}

func follow(ctx context.Context, cmd *exec.Cmd, o order, progress func(api.RunProgress)) (outcome *Outcome, _ error) {
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	_ = json.NewEncoder(in).Encode(o) // Wait says why the process does not read.
	defer context.AfterFunc(ctx, func() { _ = in.Close() })()
	for notes, n := json.NewDecoder(out), new(note); notes.Decode(n) == nil; outcome = n.Outcome {
		progress(n.Progress)
	}
	return outcome, cmd.Wait()
}

var errAgentStopped = errors.New("the agent is stopping")

// Serve is a run's process. It waits until no other has the job, as one may that has outlived its agent.
func Serve(ctx context.Context, in io.Reader, out io.Writer, progress func() api.RunProgress, backup func(context.Context, *api.CentralJob) Outcome) error {
	var o order
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return fmt.Errorf("only the agent starts this: %w", err)
	}
	job, err := Parse(o.Job)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		_, _ = io.Copy(io.Discard, in)
		stop(errAgentStopped)
	}()
	unlock := lockJob(ctx, filepath.Join(o.Dir, "running"), job.Name)
	defer unlock()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	notes, done := json.NewEncoder(out), make(chan struct{})
	var telling sync.WaitGroup
	telling.Go(func() {
		for tick := time.Tick(time.Second); ; {
			select {
			case <-done:
				return
			case <-tick:
				_ = notes.Encode(note{Progress: progress()}) // If the agent has gone, the input says so.
			}
		}
	})
	outcome := backup(ctx, job)
	close(done)
	telling.Wait()
	return notes.Encode(note{progress(), &outcome})
}

// lockJob goes on without the lock if its file can't be made, as on a full disk.
func lockJob(ctx context.Context, dir, name string) (unlock func()) {
	_ = os.MkdirAll(dir, 0o700)
	lock, err := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return func() {}
	}
	for errors.Is(filelock.Try(lock), filelock.ErrLocked) && ctx.Err() == nil {
		wait.Sleep(ctx, 200*time.Millisecond)
	}
	return func() { _ = lock.Close() }
}
