package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/filelock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/script"
	"github.com/meshvault/meshvault/internal/wait"
)

var errAgentStopped = errors.New("the agent is stopping")

// Work is a run as its process sees it.
type Work struct {
	// Backup makes the run. The hook after, which the end of ctx does not stop, may take as long as patience.
	Backup func(ctx context.Context, job *api.CentralJob, patience time.Duration, hooks *Hooks) Outcome
	After  AfterFunc
	// Progress also returns a number that changes whenever the backup gets further.
	Progress func() (_ api.RunProgress, steps uint64)
	// Saved, unless nil, returns the snapshot once there is one.
	Saved func() record.ID
	// CheckHost, unless nil, refuses a profile of another host than the agent's.
	CheckHost func() error
	Printf    func(format string, args ...any)
}

// AfterFunc runs only the hook after of a job, for a run that has died.
type AfterFunc func(ctx context.Context, job *api.CentralJob, saved record.ID, patience time.Duration, hooks *Hooks) error

// patienceFor returns how long a run may make no progress. Twice that is less than a day, so a run that hangs costs no second night.
func patienceFor(sent api.AgentJob) time.Duration {
	const least, most, turns = time.Hour, 8 * time.Hour, 4
	job, err := Parse(sent)
	if err != nil {
		return most
	}
	return min(max(turns*cmp.Or(job.Every, most), least), most)
}

// served is the state of a run's process.
type served struct {
	Work
	order
	hooks *Hooks
	// mu keeps notes apart, and lets none follow the last.
	mu    sync.Mutex
	notes *json.Encoder
}

// Serve is a run's process, which must end once this returns. It waits until no other has the job, as one may that has outlived its agent.
// For the same reason it is the process, and not the agent, that stops a run which hangs.
func Serve(ctx context.Context, in io.Reader, out io.Writer, work Work) error {
	s := &served{Work: work, notes: json.NewEncoder(out)}
	if err := json.NewDecoder(in).Decode(&s.order); err != nil {
		return fmt.Errorf("only the agent starts this: %w", err)
	}
	if s.Saved == nil {
		s.Saved = func() record.ID { return record.ID{} }
	}
	s.hooks = newHooks(s.Dir, s.Job.Name, s.Saved)
	s.hooks.tell = func() { _ = s.send(nil) } // The input says if the agent has gone.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		_, _ = io.Copy(io.Discard, in)
		stop(errAgentStopped)
	}()
	ended := make(chan Outcome, 1)
	go func() { ended <- s.obey(ctx) }()
	patience := s.patienceOf(s.Job)
	stuck := fmt.Errorf("the run was stopped after %v without progress", config.Duration(patience))
	tick, moved, stepsThen := time.Tick(time.Second), time.Now(), uint64(0)
	for {
		select {
		case outcome := <-ended:
			return s.send(&outcome)
		case <-tick:
		}
		switch _, steps := s.Progress(); {
		case steps != stepsThen:
			moved, stepsThen = time.Now(), steps
		case time.Since(moved) > 2*patience+lastSteps:
			return s.send(new(unfinished("%v, and did not end, as when a file system hangs", stuck)))
		case time.Since(moved) > patience:
			stop(stuck)
		}
		s.hooks.tell()
	}
}

func (s *served) patienceOf(job api.AgentJob) time.Duration {
	return cmp.Or(s.Patience, patienceFor(job))
}

// send writes a note, which is the last if it has an outcome.
func (s *served) send(outcome *Outcome) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	notes := s.notes
	if outcome != nil {
		s.notes = json.NewEncoder(io.Discard)
	}
	progress, _ := s.Progress()
	return notes.Encode(note{Progress: progress, Saved: s.Saved(), Debt: s.hooks.debt(), Outcome: outcome})
}

// obey takes the job's lock, settles any debt of an earlier run, and makes the backup if that was asked for.
func (s *served) obey(ctx context.Context) Outcome {
	// The lock of a run that the agent has seen die stays taken while the kernel waits for a disk, which its hook after may have to thaw.
	held, unlock := lockJob(ctx, filepath.Join(s.Dir, "running"), s.Job.Name, s.Debt == nil)
	defer unlock()
	owed, settled := s.Debt, ""
	if owed == nil && held {
		owed = s.hooks.left()
	}
	if owed != nil {
		settled = s.settle(ctx, owed)
	}
	if s.Settle {
		return Outcome{Message: settled}
	} else if settled != "" {
		s.Printf("the last run of job %s had died, and %s", s.Job.Name, settled)
	}
	job, err := Parse(s.Job)
	if err == nil && s.CheckHost != nil {
		err = s.CheckHost()
	}
	switch {
	case err != nil:
		return unfinished("%v", err)
	case ctx.Err() != nil:
		return unfinished("the job's last run has not ended: %v", context.Cause(ctx))
	case job.Before+job.FromHook+job.After != "":
		s.hooks.owe(&debt{Job: s.Job, Session: os.Getpid(), Boot: script.BootID()})
		defer s.hooks.owe(nil)
	}
	return s.Backup(ctx, job, s.patienceOf(s.Job), s.hooks)
}

// lockJob goes on without the lock if its file can't be made, as on a disk that is full or hangs, and unless it is patient
// also if another process keeps it. It takes the lock once it can.
func lockJob(ctx context.Context, dir, name string, patient bool) (held bool, unlock func()) {
	return lockOnceOpen(ctx, patient, func() *os.File {
		_ = os.MkdirAll(dir, 0o700)
		file, _ := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_RDWR, 0o600)
		return file
	})
}

func lockOnceOpen(ctx context.Context, patient bool, open func() *os.File) (held bool, unlock func()) {
	opened, locked, released := make(chan struct{}), make(chan bool, 1), make(chan struct{})
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		lock := open()
		if patient {
			close(opened)
		}
		err := os.ErrInvalid
		for lock != nil {
			if err = filelock.Try(lock); !errors.Is(err, filelock.ErrLocked) || !wait.Sleep(ctx, 200*time.Millisecond) {
				break
			}
		}
		locked <- err == nil
		<-released
		_ = lock.Close()
	}()
	select {
	case <-opened:
		held = <-locked
	case held = <-locked:
	case <-time.After(folderPatience):
	}
	return held, func() {
		cancel()
		close(released)
	}
}
