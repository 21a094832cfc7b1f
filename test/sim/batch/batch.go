// Package batch runs seeds of the simulation, each in a process of its own, and sums them up.
package batch

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/lab/drill"
	"github.com/meshvault/meshvault/test/sim"
	"github.com/meshvault/meshvault/test/sim/point"
	"github.com/meshvault/meshvault/test/sim/process"
)

// Report is what the process of one seed writes to its standard output.
type Report struct {
	Plan   sim.Plan
	Result drill.Result
	// Error says why the run could not be carried out.
	Error   string
	Virtual time.Duration
	Points  []*point.Point
}

// Outcome is how one seed went.
type Outcome struct {
	Report
	Seed uint64
	CPU  time.Duration
	// Digest sums up the history, and so is the same if a run repeats exactly.
	Digest string
	// Evidence is the folder with the history and the logs, if they were kept.
	Evidence string
}

// Failed reports whether the seed broke a promise, or the run broke down.
func (o *Outcome) Failed() bool { return o.Error != "" || o.Result.Violations > 0 }

// Reason says in a line why a seed failed.
func (o *Outcome) Reason() string {
	if len(o.Result.First) > 0 {
		return o.Result.First[0].String()
	}
	return o.Error
}

// Config describes a batch.
type Config struct {
	// Program is the simulation's build, and Args are given to it before the seed.
	Program  string
	Args     []string
	Parallel int
	// Evidence is where the folders of failed seeds go. With KeepAll, those of all do.
	Evidence string
	KeepAll  bool
	// Progress, if set, gets a copy of what a run says as it goes.
	Progress io.Writer
	// Timeout is the real time after which a seed counts as stuck.
	Timeout time.Duration
}

// Run runs seeds until they or ctx end, or done returns false. Seeds that are broken off have no outcome.
func Run(ctx context.Context, cfg Config, seeds iter.Seq[uint64], done func(*Outcome) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var running sync.WaitGroup
	var mu sync.Mutex
	var failure error
	turns := make(chan struct{}, cfg.Parallel)
	for seed := range seeds {
		if turns <- struct{}{}; ctx.Err() != nil {
			break
		}
		running.Go(func() {
			defer func() { <-turns }()
			outcome, err := cfg.run(ctx, seed)
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() == nil && (err != nil || !done(outcome)) {
				failure = err
				cancel(nil)
			}
		})
	}
	running.Wait()
	return failure
}

func (cfg Config) run(ctx context.Context, seed uint64) (*Outcome, error) {
	root, err := process.NewRoot()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(root)
	evidence := filepath.Join(root, sim.Evidence)
	if err := os.Mkdir(evidence, 0o700); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(evidence, "faults.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()

	limited, cancel := context.WithTimeout(ctx, cfg.Timeout)
	defer cancel()
	cmd := process.Command(limited, cfg.Program, root, append([]string{"play", "--seed", strconv.FormatUint(seed, 10)}, cfg.Args...)...)
	cmd.Stderr = log
	if cfg.Progress != nil {
		cmd.Stderr = io.MultiWriter(log, cfg.Progress)
	}
	out, err := cmd.Output()
	if cmd.ProcessState == nil || ctx.Err() != nil {
		return nil, err
	}
	o := &Outcome{Seed: seed, CPU: cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()}
	if err = errors.Join(err, limited.Err(), json.Unmarshal(out, &o.Report)); err != nil {
		o.Error = fmt.Sprintf("the simulation itself broke down, see faults.log: %q", err)
	}
	history, _ := os.ReadFile(filepath.Join(evidence, "history.jsonl")) // There may be none.
	o.Digest = fmt.Sprintf("%.6x", sha256.Sum256(history))
	if !o.Failed() && !cfg.KeepAll {
		return o, nil
	}
	_, _ = io.WriteString(log, o.Result.String()+o.Error) // The caller gets it too.
	o.Evidence = filepath.Join(cfg.Evidence, fmt.Sprint("seed-", seed))
	return o, errors.Join(os.RemoveAll(o.Evidence), os.CopyFS(o.Evidence, os.DirFS(evidence)))
}
