package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/sim/batch"
	"github.com/meshvault/meshvault/test/sim/mutation"
)

func mutationsCommand() *cobra.Command {
	var s seedFlags
	var finds int
	cmd := &cobra.Command{
		Use:   "mutations [NAME...]",
		Short: "Take safeguards out, one at a time, and say how soon a seed finds the harm",
	}
	cmd.RunE = interruptible(func(ctx context.Context, names []string) error {
		chosen, err := mutation.Choose(names)
		if err != nil {
			return err
		}
		return withProgram(ctx, true, func(program string) error {
			var missed error
			for _, m := range chosen {
				if m.Covered && len(names) == 0 {
					continue
				}
				found, err := s.hunt(ctx, program, m, finds)
				if err != nil || ctx.Err() != nil {
					return err
				}
				if found == 0 {
					missed = errors.Join(missed, fmt.Errorf("no seed found %s", m.Name))
				}
			}
			return missed
		})
	})
	s.declare(cmd.Flags(), "1-", 10*time.Minute)
	cmd.Flags().IntVar(&finds, "finds", 1, "go on until so many seeds have found each")
	return cmd
}

// hunt runs seeds until enough show the mutation's harm, and pass without it.
func (s seedFlags) hunt(ctx context.Context, program string, m mutation.Mutation, finds int) (found int, err error) {
	s.options.Profile = cmp.Or(s.options.Profile, m.World)
	plain := s
	s.options.Planted, s.Evidence = m.Planted(), filepath.Join(s.Evidence, m.Name)
	var sum batch.Summary
	var controlErr error
	err = s.run(ctx, program, func(o *batch.Outcome) bool {
		sum.Add(o)
		harm := slices.IndexFunc(o.Result.First, func(v checker.Violation) bool { return m.Harm.MatchString(v.String()) })
		if harm < 0 {
			if o.Failed() {
				fmt.Printf("  %s: seed %d fails in another way: %.300q\n", m.Name, o.Seed, o.Reason())
			}
			return true
		}
		plain.seeds = fmt.Sprint(o.Seed)
		controlErr = plain.run(ctx, program, func(control *batch.Outcome) bool {
			if control.Failed() {
				printOutcome(control)
			} else {
				found++
				fmt.Printf("  %s: seed %d (%s) finds it: %.300s\n", m.Name, o.Seed, o.Plan.Profile, o.Result.First[harm])
			}
			return true
		})
		return found < finds && controlErr == nil
	})
	fmt.Printf("%s: found by %d of %d seeds, in %.0f s of CPU\n", m.Name, found, sum.Seeds, sum.CPU.Seconds())
	return found, errors.Join(err, controlErr)
}
