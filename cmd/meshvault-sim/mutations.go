package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/sim/batch"
	"github.com/meshvault/meshvault/internal/sim/mutation"
)

func mutationsCommand() *cobra.Command {
	var s seedFlags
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
			for _, m := range chosen {
				if err := s.hunt(ctx, program, m); err != nil || ctx.Err() != nil {
					return err
				}
			}
			return nil
		})
	})
	s.declare(cmd.Flags(), "1-", 10*time.Minute)
	return cmd
}

// hunt runs seeds until one fails with the mutation and passes without it.
func (s seedFlags) hunt(ctx context.Context, program string, m mutation.Mutation) error {
	plain := s
	s.options.Planted, s.Evidence = m.Planted(), filepath.Join(s.Evidence, m.Name)
	var sum batch.Summary
	var found *batch.Outcome
	var controlErr error
	err := s.run(ctx, program, func(o *batch.Outcome) bool {
		sum.Add(o)
		if !o.Failed() {
			return true
		}
		plain.seeds = fmt.Sprint(o.Seed)
		controlErr = plain.run(ctx, program, func(control *batch.Outcome) bool {
			if control.Failed() {
				printOutcome(control)
			} else {
				found = o
			}
			return true
		})
		return found == nil && controlErr == nil
	})
	verdict := "NOT found"
	if found != nil {
		verdict = fmt.Sprintf("found by seed %d (%.300s)", found.Seed, found.Reason())
	}
	fmt.Printf("%s: %d seeds, %.0f s of CPU: %s\n", m.Name, sum.Seeds, sum.CPU.Seconds(), verdict)
	return errors.Join(err, controlErr)
}
