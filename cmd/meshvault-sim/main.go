// Command meshvault-sim runs whole meshes in a seeded simulation. See docs/dev/simulation.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/sim/mutation"
	"github.com/meshvault/meshvault/test/sim/overlay"
	"github.com/meshvault/meshvault/test/sim/point"
	"github.com/meshvault/meshvault/test/sim/process"
)

func main() {
	root := seedsCommand()
	root.SilenceErrors, root.SilenceUsage = true, true
	root.AddCommand(nightCommand(), mutationsCommand(), buildCommand(), playCommand())
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "meshvault-sim:", err)
		os.Exit(1)
	}
}

// interruptible runs a command until SIGINT or SIGTERM.
func interruptible(run func(ctx context.Context, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		return errors.Join(run(ctx, args), context.Cause(ctx))
	}
}

// withProgram calls use with the simulation's build. That is this program if `build`
// wrote it, and is otherwise made from the source.
func withProgram(ctx context.Context, mutations bool, use func(program string) error) error {
	if process.Available {
		if mutations && !point.Mutable {
			return errors.New("this program was built without --mutations")
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		return use(self)
	}
	dir, err := os.MkdirTemp("", "meshvault-sim-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program := filepath.Join(dir, "meshvault-sim")
	if err := build(ctx, program, mutations); err != nil {
		return err
	}
	return use(program)
}

func build(ctx context.Context, program string, mutations bool) (err error) {
	var edits []overlay.Edit
	if mutations {
		if edits, err = mutation.Edits(ctx); err != nil {
			return err
		}
	}
	return overlay.Build(ctx, program, edits)
}

func buildCommand() *cobra.Command {
	var mutations bool
	cmd := &cobra.Command{
		Use:   "build FILE",
		Short: "Write a program that runs the simulation without Go or the source",
		Args:  cobra.ExactArgs(1),
		RunE:  interruptible(func(ctx context.Context, args []string) error { return build(ctx, args[0], mutations) }),
	}
	cmd.Flags().BoolVar(&mutations, "mutations", false, "include the mutations, none of which is in force unless asked for")
	return cmd
}
