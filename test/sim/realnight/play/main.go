// Command play is the second program of package realnight, and runs only as that starts it. It uses
// the product through its command line alone, so that it can be built with the code of another commit.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"syscall"

	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/sim/process"
	"github.com/meshvault/meshvault/test/sim/realnight"
)

func main() {
	var cfg realnight.Config
	f := &fleet{in: json.NewDecoder(os.Stdin), out: json.NewEncoder(os.Stdout)}
	if !process.Available {
		finish(errors.New("this program is for the use of `meshvault-sim night`"))
	}
	if err := errors.Join(f.in.Decode(&cfg), f.in.Decode(&f.tonight), process.EnterRoot(), startProfile(cfg.Profile)); err != nil {
		finish(err)
	}
	process.Simulate(cfg.Workload.Seed, func() {
		m, lab, err := newMachines(cfg, f)
		if err != nil {
			finish(err)
		}
		cfg.Simulation, cfg.Progress = m, os.Stderr
		finish(night.Run(context.Background(), cfg.Options, lab, func(r *night.Report) error { return f.out.Encode(realnight.Request{Report: r}) }))
	})
}

func startProfile(wanted bool) error {
	if !wanted {
		return nil
	}
	file, err := os.Create(filepath.Join(realnight.LogDir, "cpu.prof"))
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

// finish ends the run, whose killed processes never would.
func finish(err error) {
	pprof.StopCPUProfile()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		syscall.Exit(1)
	}
	syscall.Exit(0)
}
