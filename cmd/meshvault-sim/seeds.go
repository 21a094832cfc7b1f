package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/test/sim"
	"github.com/meshvault/meshvault/test/sim/batch"
)

// seedFlags say which seeds to run, and how.
type seedFlags struct {
	batch.Config
	options sim.Options
	seeds   string
	limit   time.Duration
	profile bool
}

func (s *seedFlags) declare(f *pflag.FlagSet, seeds string, limit time.Duration) {
	f.StringVar(&s.seeds, "seeds", seeds, "the seeds, such as 7 or 1-100,250 or 1000-")
	f.DurationVar(&s.limit, "for", limit, "stop after this much real time")
	f.IntVarP(&s.Parallel, "parallel", "p", runtime.GOMAXPROCS(0), "seeds at a time, each on one core")
	f.StringVar(&s.Evidence, "evidence", filepath.Join(os.TempDir(), "meshvault-sim"), "the `folder` for the histories and logs of failed seeds")
	f.BoolVar(&s.KeepAll, "keep", false, "keep those of all seeds")
	f.BoolVar(&s.profile, "profile", false, "add a CPU profile to what is kept")
	f.DurationVar(&s.Timeout, "timeout", 15*time.Minute, "the real time after which a seed counts as stuck")
	f.DurationVar(&s.options.Duration, "duration", 40*time.Second, "the virtual time of a seed's load and faults")
	f.StringVar(&s.options.Profile, "world", "", "the kind of world: "+strings.Join(sim.Profiles(), ", ")+" (default: the seed chooses)")
	f.IntVar(&s.options.Sites, "sites", 0, "number of sites (default: the seed chooses)")
	f.IntVar(&s.options.Nodes, "nodes", 0, "number of nodes at each site (default: the seed chooses)")
	f.StringSliceVar(&s.options.Only, "faults", nil, "exactly these kinds of fault, or none (default: the seed chooses)")
	f.StringSliceVar(&s.options.Without, "without", nil, "kinds of fault and operations to leave out")
	f.StringArrayVar(&s.options.Env, "env", nil, "KEY=value for every node and command, such as MESHVAULT_LOG=debug")
}

// run runs the seeds with a build, until done returns false.
func (s *seedFlags) run(ctx context.Context, program string, done func(*batch.Outcome) bool) error {
	seeds, err := parseSeeds(s.seeds)
	if err != nil {
		return err
	}
	if s.Parallel < 1 || s.Timeout <= 0 {
		return errors.New("--parallel and --timeout must be positive")
	}
	if err := s.options.Check(); err != nil {
		return err
	}
	if s.limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.limit)
		defer cancel()
	}
	options, err := json.Marshal(s.options)
	if err != nil {
		return err
	}
	s.Program, s.Args = program, []string{"--drill", string(options), "--profile=" + strconv.FormatBool(s.profile)}
	return batch.Run(ctx, s.Config, seeds, done)
}

// parseSeeds reads a list of numbers and ranges. A range may have no end.
func parseSeeds(text string) (iter.Seq[uint64], error) {
	var ranges [][2]uint64
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		} else if to == "" {
			to = "9223372036854775807"
		}
		first, fromErr := strconv.ParseUint(from, 10, 63)
		last, toErr := strconv.ParseUint(to, 10, 63)
		if fromErr != nil || toErr != nil || last < first {
			return nil, fmt.Errorf("--seeds has %q, which is neither a number nor a range such as 1-100", part)
		}
		ranges = append(ranges, [2]uint64{first, last})
	}
	return func(yield func(uint64) bool) {
		for _, r := range ranges {
			for seed := r[0]; seed <= r[1]; seed++ {
				if !yield(seed) {
					return
				}
			}
		}
	}, nil
}

func seedsCommand() *cobra.Command {
	var s seedFlags
	var branches string
	cmd := &cobra.Command{
		Use:   "meshvault-sim",
		Short: "Run whole meshes under faults, on virtual time, and check every promise",
		Long:  "Run whole meshes under faults, on virtual time, and check every promise.\n\nFaults: " + strings.Join(sim.Faults(), ", "),
		Args:  cobra.NoArgs,
	}
	cmd.RunE = interruptible(func(ctx context.Context, _ []string) error {
		var sum batch.Summary
		err := withProgram(ctx, false, func(program string) error {
			return s.run(ctx, program, func(o *batch.Outcome) bool {
				sum.Add(o)
				printOutcome(o)
				return true
			})
		})
		if err != nil {
			return err
		}
		fmt.Print(&sum)
		if branches != "" {
			err = os.WriteFile(branches, sum.Branches(), 0o600)
		}
		if len(sum.Failed) > 0 {
			err = errors.Join(err, fmt.Errorf("%d of %d seeds failed", len(sum.Failed), sum.Seeds))
		}
		return err
	})
	s.declare(cmd.Flags(), "1-16", 0)
	cmd.Flags().StringVar(&branches, "branches", "", "write to this `file` how many seeds reached each branch of the nodes' code")
	return cmd
}

func printOutcome(o *batch.Outcome) {
	verdict := "ok"
	if o.Failed() {
		verdict = "FAILED"
	}
	fmt.Printf("seed %d %s: %s, %d×%d nodes, %d backups, %d faults, history %s, %.1f s of CPU %s\n",
		o.Seed, verdict, o.Plan.Profile, o.Plan.Sites, o.Plan.Nodes, o.Result.Backups, o.Result.Faults, o.Digest, o.CPU.Seconds(), o.Evidence)
	for _, v := range o.Result.First {
		fmt.Printf("  seed %d: %.400s\n", o.Seed, v)
	}
	if o.Error != "" {
		fmt.Printf("  seed %d: %.400q\n", o.Seed, o.Error)
	}
}
