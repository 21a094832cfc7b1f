package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/filelock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/script"
	"github.com/meshvault/meshvault/internal/wait"
)

// A run's process reads an order from its standard input, and writes notes to its standard output, all in JSON. When its
// input ends, as it does if the agent is killed, it is interrupted. After an upgrade it is of a later release than the agent.

// lastSteps is how long a run needs to end its hooks and tell a site, and its process to end.
const lastSteps = time.Minute

// A process sends a note each second, and is killed if none has come at silentLooks looks in a row.
// Looks are counted, and not time, so that a suspended machine does not kill its runs when it wakes.
const silentLooks = 300

// lookEvery is changed only by tests.
var lookEvery = time.Second

var errNoNotes = errors.New("it was stopped or frozen for minutes, and was killed, so its hook after may not have run")

type order struct {
	Job api.AgentJob
	// Dir is the agent's.
	Dir string
	// Patience, unless zero, takes the place of patienceFor.
	Patience time.Duration `json:",omitzero"`
}

type note struct {
	Progress api.RunProgress
	Saved    record.ID `json:",omitzero"`
	Outcome  *Outcome
}

// InProcess returns a Config.Backup that starts a command which calls Serve. dir is the Config.Dir.
func InProcess(command []string, dir string, stderr io.Writer) func(context.Context, api.AgentJob, Progress) Outcome {
	return func(ctx context.Context, job api.AgentJob, progress Progress) Outcome {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Stderr, cmd.WaitDelay = stderr, time.Second
		script.Detach(cmd) // At a terminal its hooks could not be stopped.
		outcome, err := follow(ctx, cmd, order{Job: job, Dir: dir}, progress)
		if outcome == nil {
			return unfinished("the backup's process ended without a result: %v", err)
		}
		return *outcome
	}
}

func follow(ctx context.Context, cmd *exec.Cmd, o order, progress Progress) (outcome *Outcome, _ error) {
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
	heard, killed := make(chan struct{}, 1), make(chan bool, 1)
	go func() {
		silent := fallsSilent(heard)
		if silent {
			_, _ = cmd.Process.Kill(), out.Close() // Either ends the reading.
		}
		killed <- silent
	}()
	for notes, n := json.NewDecoder(out), new(note); outcome == nil && notes.Decode(n) == nil; outcome = n.Outcome {
		wait.Wake(heard)
		progress(n.Progress, n.Saved)
	}
	close(heard)
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	select {
	case err = <-ended:
	case <-time.After(lastSteps): // The kernel keeps a process that waits for a dead disk.
	}
	if <-killed {
		err = errNoNotes
	}
	return outcome, err
}

// fallsSilent returns false once heard is closed.
func fallsSilent(heard <-chan struct{}) bool {
	look := time.NewTicker(lookEvery)
	defer look.Stop()
	for looks := 0; looks < silentLooks; {
		select {
		case _, open := <-heard:
			if !open {
				return false
			}
			looks = 0
		case <-look.C:
			looks++
		}
	}
	return true
}

var errAgentStopped = errors.New("the agent is stopping")

// Work is a run as its process sees it.
type Work struct {
	// Backup makes the run. The hook after, which the end of ctx does not stop, may take as long as patience.
	Backup func(ctx context.Context, job *api.CentralJob, patience time.Duration) Outcome
	// Progress also returns a number that changes whenever the backup gets further.
	Progress func() (_ api.RunProgress, steps uint64)
	// Saved, unless nil, returns the snapshot once there is one.
	Saved func() record.ID
	// CheckHost, unless nil, refuses a profile of another host than the agent's.
	CheckHost func() error
}

// patienceFor returns how long a run may make no progress. Twice that is less than a day, so a run that hangs costs no second night.
func patienceFor(job *api.CentralJob) time.Duration {
	const least, most, turns = time.Hour, 8 * time.Hour, 4
	return min(max(turns*cmp.Or(job.Every, most), least), most)
}

// Serve is a run's process, which must end once this returns. It waits until no other has the job, as one may that has outlived its agent.
// For the same reason it is the process, and not the agent, that stops a run which hangs.
func Serve(ctx context.Context, in io.Reader, out io.Writer, work Work) error {
	var o order
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return fmt.Errorf("only the agent starts this: %w", err)
	}
	job, err := Parse(o.Job)
	if err != nil {
		return err
	}
	if work.CheckHost != nil {
		if err := work.CheckHost(); err != nil {
			return json.NewEncoder(out).Encode(note{Outcome: new(unfinished("%v", err))})
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		_, _ = io.Copy(io.Discard, in)
		stop(errAgentStopped)
	}()
	patience, ended := cmp.Or(o.Patience, patienceFor(job)), make(chan Outcome, 1)
	go func() {
		unlock := lockJob(ctx, filepath.Join(o.Dir, "running"), job.Name)
		defer unlock()
		if ctx.Err() != nil {
			ended <- unfinished("the job's last run has not ended: %v", context.Cause(ctx))
		} else {
			ended <- work.Backup(ctx, job, patience)
		}
	}()
	stuck := fmt.Errorf("the run was stopped after %v without progress", config.Duration(patience))
	notes, tick, moved, stepsThen := json.NewEncoder(out), time.Tick(time.Second), time.Now(), uint64(0)
	for {
		var n note
		select {
		case outcome := <-ended:
			n.Outcome = &outcome
		case <-tick:
		}
		if work.Saved != nil {
			n.Saved = work.Saved()
		}
		var steps uint64
		switch n.Progress, steps = work.Progress(); {
		case n.Outcome != nil:
		case steps != stepsThen:
			moved, stepsThen = time.Now(), steps
		case time.Since(moved) > 2*patience+lastSteps:
			n.Outcome = new(unfinished("%v, and did not end, so its hook after may not have run; does a file system hang?", stuck))
		case time.Since(moved) > patience:
			stop(stuck)
		}
		if err := notes.Encode(n); n.Outcome != nil { // Until then, the input says if the agent has gone.
			return err
		}
	}
}

// unfinished is the outcome of a run that could not tell a site what became of it.
func unfinished(format string, args ...any) Outcome {
	return Outcome{State: api.RunFailed, Message: fmt.Sprintf(format, args...), Again: true, Untold: true}
}

// lockJob goes on without the lock if its file can't be made, as on a disk that is full or hangs. It takes the lock once such a disk answers.
func lockJob(ctx context.Context, dir, name string) (unlock func()) {
	return lockOnceOpen(ctx, func() *os.File {
		_ = os.MkdirAll(dir, 0o700)
		file, _ := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_RDWR, 0o600)
		return file
	})
}

func lockOnceOpen(ctx context.Context, open func() *os.File) (unlock func()) {
	opened, locked, released := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() {
		lock := open()
		close(opened)
		for lock != nil && errors.Is(filelock.Try(lock), filelock.ErrLocked) && ctx.Err() == nil {
			wait.Sleep(ctx, 200*time.Millisecond)
		}
		close(locked)
		<-released
		_ = lock.Close()
	}()
	select {
	case <-opened:
		<-locked
	case <-time.After(folderPatience):
	}
	return func() { close(released) }
}
