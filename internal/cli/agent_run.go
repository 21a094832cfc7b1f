package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/cli/jobs"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/agent"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/rpc"
)

const agentRunName = "agent-run"

func agentRunCommand(a *app) *cobra.Command {
	var hooks, state string
	cmd := &cobra.Command{
		Use: agentRunName, Short: "Make one run of a central job, for the agent, which starts this itself", Args: cobra.NoArgs, Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			in, out := a.stdin, a.stdout
			a.stdin, a.stdout, a.purpose.Command = strings.NewReader(""), io.Discard, "backup"
			var counts atomic.Pointer[backup.Counts]
			job := new(backupJob)
			return agent.Serve(cmd.Context(), in, out, agent.Work{
				CheckHost: func() (err error) {
					if state != "" { // An agent of release 0.6 does not say.
						_, err = a.profileFor(state)
					}
					return err
				},
				Saved: func() record.ID { return *cmp.Or(job.committed.Load(), new(record.ID)) },
				Progress: func() (p api.RunProgress, steps uint64) {
					if c := counts.Load(); c != nil {
						p = api.RunProgress{Files: c.Files.Load(), Bytes: max(c.Bytes.Load(), c.Read.Load()), Sent: c.Sent.Load()}
						steps = p.Files + p.Sent + c.Bytes.Load() + c.Read.Load()
					}
					return p, steps
				},
				Backup: func(ctx context.Context, central *api.CentralJob, patience time.Duration, told *agent.Hooks) agent.Outcome {
					job.began = time.Now()
					job.progress = &counts
					return a.runCentral(ctx, job, central, hooks, patience, told)
				},
				After: func(ctx context.Context, central *api.CentralJob, saved record.ID, patience time.Duration, told *agent.Hooks) error {
					dead := &backupJob{saved: saved}
					if err := dead.follow(&api.CentralJob{Name: central.Name, Recipe: api.Recipe{After: central.After}}, hooks); err != nil {
						return err
					}
					return a.centralRunOf(dead, patience, told).RunAfter(ctx, dead.savedID())
				},
				Printf: a.messages.Printf,
			})
		},
	}
	cmd.Flags().StringVar(&hooks, "hooks", defaultHooks, "the `folder` of the programs that jobs may name")
	cmd.Flags().StringVar(&state, "state", "", "the agent's `folder`, whose name tells its host")
	return cmd
}

func (a *app) centralRunOf(job *backupJob, patience time.Duration, told *agent.Hooks) jobs.Run {
	job.transcript = new(jobs.Transcript)
	run := a.runOf(job)
	run.AfterLimit, run.AfterBegan, run.AfterEnded = patience, told.AfterBegan, told.AfterEnded
	return run
}

// savedID is empty if there is no snapshot.
func (j *backupJob) savedID() string {
	if j.saved.IsZero() {
		return ""
	}
	return j.saved.String()
}

// runCentral runs a central job as a config file's is run.
func (a *app) runCentral(
	ctx context.Context, job *backupJob, central *api.CentralJob, hooks string, patience time.Duration, told *agent.Hooks,
) agent.Outcome {
	err := job.follow(central, hooks)
	if err != nil {
		err = jobs.WithCause(api.CauseConfig, err)
		a.reportFailure(ctx, job, err)
	} else {
		run := a.centralRunOf(job, patience, told)
		run.ReportFailure = func(ctx context.Context, err error) { a.reportFailure(ctx, job, job.withInterruption(ctx, err)) }
		err = job.withInterruption(ctx, run.Do(ctx))
	}
	switch {
	case err == nil:
		return agent.Outcome{State: api.RunSaved, Snapshot: job.saved}
	case exit.Code(context.WithoutCancel(ctx), err) == exit.Partial:
		return agent.Outcome{State: api.RunPartial, Snapshot: job.saved, Message: err.Error()}
	}
	cause := causeOf(ctx, &job.backupFlags, err)
	again := cause == api.CauseInterrupted || cause == api.CauseRefused || cause == api.CauseOther
	return agent.Outcome{
		State: api.RunFailed, Snapshot: job.saved, Message: err.Error(), Untold: job.untold != nil, Failure: job.untold,
		Again: again && job.saved.IsZero() && rpc.CodeOf(err) != rpc.Invalid,
	}
}

// withInterruption adds to the error of a run that has saved nothing why it was interrupted. A hook knows only of a signal.
func (j *backupJob) withInterruption(ctx context.Context, err error) error {
	if why := context.Cause(ctx); err != nil && why != nil && j.saved.IsZero() && !errors.Is(err, why) {
		return fmt.Errorf("%w: %w", why, err)
	}
	return err
}

// startsWithCRLF reports whether a script's first line, which names its interpreter, ends as on Windows.
func startsWithCRLF(program string) bool {
	file, err := os.Open(program)
	if err != nil {
		return false
	}
	defer file.Close()
	line, _ := bufio.NewReader(file).ReadSlice('\n')
	return bytes.HasPrefix(line, []byte("#!")) && bytes.HasSuffix(line, []byte("\r\n"))
}

// follow gives a job the options of a central one, and the defaults of all others.
func (j *backupJob) follow(central *api.CentralJob, hooks string) error {
	j.register(pflag.NewFlagSet("", pflag.ContinueOnError))
	j.central, j.quiet, j.Name, j.dataset = true, true, central.Name, central.Name
	j.Paths, j.storing.Mappings, j.machine.Domain = central.Paths, central.MapPaths, central.Libvirt
	for _, pattern := range central.Exclude {
		j.patterns.values = append(j.patterns.values, patternValue{text: pattern})
	}
	var missing []error
	find := func(name string) jobs.Hook {
		if name == "" {
			return nil
		}
		program, err := exec.LookPath(filepath.Join(hooks, name))
		if err != nil {
			missing = append(missing, fmt.Errorf("the hook %s is not installed on this host as a program in %s: %w", name, hooks, errors.Unwrap(err)))
		} else if startsWithCRLF(program) {
			missing = append(missing, fmt.Errorf("the hook %s can't start, since its lines end as on Windows: convert it with dos2unix", name))
		}
		return jobs.Hook{program}
	}
	j.Before, j.After, j.Args = find(central.Before), find(central.After), find(central.FromHook)
	if central.FromHook != "" {
		j.fromCommand, j.fromHook, j.streamName = true, true, central.StdinFilename
	}
	return errors.Join(append(missing, os.Setenv("MESHVAULT_JOB", central.Name))...)
}
