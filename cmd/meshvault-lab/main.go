// Meshvault-lab runs real meshvault processes on shaped links, to measure them and to test their promises.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// options are the flags that every command takes.
type options struct {
	program  string
	json     bool
	seed     uint64
	work     string
	keep     bool
	logs     string
	env      []string
	loopback bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRoot().ExecuteContext(ctx)
	interrupted := ctx.Err() != nil
	stop()
	switch {
	case interrupted:
		os.Exit(130)
	case err != nil:
		fmt.Fprintln(os.Stderr, "meshvault-lab:", err)
		os.Exit(1)
	}
}

func newRoot() *cobra.Command {
	o := &options{}
	root := &cobra.Command{
		Use:           "meshvault-lab",
		Short:         "Measure and test real meshvault processes on shaped links",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	f := root.PersistentFlags()
	f.StringVar(&o.program, "meshvault", "./meshvault", "the meshvault program to run")
	f.BoolVar(&o.json, "json", false, "print the result as one line of JSON")
	f.Uint64Var(&o.seed, "seed", 1, "seed for data, faults and packet loss")
	f.StringVar(&o.work, "work", "", "make the work folder inside this `folder` (default: the temporary folder)")
	f.BoolVar(&o.keep, "keep", false, "keep the work folder")
	f.StringVar(&o.logs, "logs", "", "keep the nodes' logs in this `folder`")
	f.StringArrayVar(&o.env, "env", nil, "add `KEY=value` to the environment of nodes and hosts")
	f.BoolVar(&o.loopback, "loopback", false, "use loopback instead of shaped links, which needs no root")
	root.AddCommand(
		newNight(o), newRemote(o), newBuckets(o),
		newDrill(o),
		newFleet(o),
		newRebuild(o),
		newPackings(o),
	)
	return root
}

// inLab makes a work folder and, unless --loopback is given, a network. It calls
// run with a mesh configuration that holds them, and then removes both.
func (o *options) inLab(network links.Config, run func(mesh.Config) error) (err error) {
	cfg := mesh.Config{Program: o.program, LogDir: o.logs, Env: o.env, Sites: len(network.Topology)}
	if !o.loopback {
		network.Seed = o.seed
		if cfg.Network, err = links.New(network); err != nil {
			return err
		}
		defer cfg.Network.Close()
	}
	dir, remove, err := proc.Scratch(o.work, o.keep)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	if o.keep {
		fmt.Fprintln(os.Stderr, "work folder:", dir)
	}
	cfg.Dir = dir
	return run(cfg)
}

// print writes a command's result to standard output.
func (o *options) print(result fmt.Stringer) error {
	if o.json {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	_, err := fmt.Print(result)
	return err
}
