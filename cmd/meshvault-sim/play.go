package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/sim"
	"github.com/meshvault/meshvault/test/sim/batch"
	"github.com/meshvault/meshvault/test/sim/point"
	"github.com/meshvault/meshvault/test/sim/process"
)

// playCommand is one run, in a process and a folder that batch has made for it.
func playCommand() *cobra.Command {
	var seed uint64
	var drill string
	var profile bool
	cmd := &cobra.Command{Use: "play", Hidden: true, Args: cobra.NoArgs}
	cmd.RunE = func(*cobra.Command, []string) error {
		var options sim.Options
		if err := json.Unmarshal([]byte(drill), &options); err != nil || !process.Available {
			return errors.Join(errors.New("play is for this program's own use"), err)
		}
		if err := process.EnterRoot(); err != nil {
			return err
		}
		if err := startProfile(profile); err != nil {
			return err
		}
		process.Simulate(seed, func() {
			began := time.Now()
			report := batch.Report{Points: point.All()}
			var err error
			report.Plan, report.Result, err = sim.Drill(seed, options, os.Stderr)
			report.Virtual = time.Since(began)
			if err != nil {
				report.Error = err.Error()
			}
			if report.Error != "" || report.Result.Violations > 0 {
				saveStacks()
			}
			finish(json.NewEncoder(os.Stdout).Encode(report))
		})
		return nil
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "")
	cmd.Flags().StringVar(&drill, "drill", "{}", "")
	cmd.Flags().BoolVar(&profile, "profile", false, "")
	return cmd
}

func startProfile(wanted bool) error {
	if !wanted {
		return nil
	}
	file, err := os.Create(filepath.Join(sim.Evidence, "cpu.prof"))
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

// saveStacks notes where each goroutine was when its process ended.
func saveStacks() {
	if file, err := os.Create(filepath.Join(sim.Evidence, "goroutines.txt")); err == nil {
		_ = errors.Join(pprof.Lookup("goroutine").WriteTo(file, 1), file.Close()) // The verdict stands without it.
	}
}

// finish ends a run, whose killed processes never would.
func finish(err error) {
	pprof.StopCPUProfile()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		syscall.Exit(1)
	}
	syscall.Exit(0)
}
