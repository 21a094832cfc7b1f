package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/meshvault/meshvault/internal/api"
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

// settleTries is how many processes in a row may try to settle a debt. The job's next run then does.
const settleTries = 3

// lookEvery is changed only by tests.
var lookEvery = time.Second

var errNoNotes = errors.New("it was stopped or frozen for minutes, and was killed")

type order struct {
	Job api.AgentJob
	// Dir is the agent's.
	Dir string
	// Patience, unless zero, takes the place of patienceFor.
	Patience time.Duration `json:",omitzero"`
	// Settle asks for no backup, but only to settle Debt. If that is nil, it is any that the Job, which has only a name, has on disk.
	Settle bool  `json:",omitzero"`
	Debt   *debt `json:",omitzero"`
}

type note struct {
	Progress api.RunProgress
	Saved    record.ID `json:",omitzero"`
	Debt     *debt     `json:",omitzero"`
	// Outcome is in the last note. After an order to settle, it has only a Message, which is empty if nothing was owed.
	Outcome *Outcome
}

// Processes makes runs by starting a command which calls Serve.
type Processes struct {
	Command []string
	// Dir is the Config.Dir.
	Dir    string
	Stderr io.Writer
}

// Backup is for Config.
func (p Processes) Backup(ctx context.Context, job api.AgentJob, progress Progress) Outcome {
	last, err := p.follow(ctx, order{Job: job}, progress)
	if last.Outcome == nil {
		last.Outcome = new(unfinished("the backup's process ended without a result: %v", err))
	}
	if last.Debt != nil {
		last.Outcome.Message += "; " + p.settle(ctx, job.Name, last.Debt)
	}
	return *last.Outcome
}

// Settle is for Config.
func (p Processes) Settle(ctx context.Context, job string) string { return p.settle(ctx, job, nil) }

func (p Processes) settle(ctx context.Context, job string, owed *debt) string {
	for try := 1; ; try++ {
		last, err := p.follow(ctx, order{Job: api.AgentJob{Name: job}, Settle: true, Debt: owed}, func(api.RunProgress, record.ID) {})
		switch {
		case last.Outcome != nil:
			return last.Outcome.Message
		case try == settleTries:
			return fmt.Sprintf("its hook after may not have run, since the process for that ended too: %v", err)
		case last.Debt != nil:
			owed = last.Debt
		}
		time.Sleep(lookEvery)
	}
}

// follow runs a process, and returns its last note. The process can then do no more.
func (p Processes) follow(ctx context.Context, o order, progress Progress) (last note, _ error) {
	cmd := exec.Command(p.Command[0], p.Command[1:]...)
	cmd.Stderr, cmd.WaitDelay, o.Dir = p.Stderr, time.Second, p.Dir
	script.Detach(cmd) // At a terminal its hooks could not be stopped.
	in, err := cmd.StdinPipe()
	if err != nil {
		return last, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return last, err
	}
	if err := cmd.Start(); err != nil {
		return last, err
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
	for notes := json.NewDecoder(out); last.Outcome == nil; {
		var n note
		if notes.Decode(&n) != nil {
			break
		}
		last = n
		wait.Wake(heard)
		progress(n.Progress, n.Saved)
	}
	close(heard)
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	select {
	case err = <-ended:
	case <-time.After(lastSteps): // The kernel keeps a process that waits for a dead disk.
		_ = cmd.Process.Kill()
	}
	if <-killed {
		err = errNoNotes
	}
	return last, err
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

// unfinished is the outcome of a run that could not tell a site what became of it.
func unfinished(format string, args ...any) Outcome {
	return Outcome{State: api.RunFailed, Message: fmt.Sprintf(format, args...), Again: true, Untold: true}
}
