package proc

import (
	"fmt"
	"os/exec"
	"syscall"
)

// Simulator stands in for the operating system at one site.
type Simulator interface {
	// Start runs a command. It heeds the arguments, the environment and the outputs.
	Start(cmd *exec.Cmd) (Simulated, error)
	// NewAddress returns an address that nobody has had.
	NewAddress() string
}

// Simulated is a process that a Simulator has started.
type Simulated interface {
	Signal(syscall.Signal)
	// Wait returns the exit code, which is -1 after SIGKILL.
	Wait() int
}

// In returns the place at which a simulator runs the processes.
func In(simulator Simulator) Place { return Place{simulator: simulator} }

func (p Place) startSimulated(cmd *exec.Cmd) (*Process, error) {
	simulated, err := p.simulator.Start(cmd)
	if err != nil {
		return nil, err
	}
	process := &Process{simulated: simulated, done: make(chan struct{})}
	go func() {
		defer close(process.done)
		if exit := simulated.Wait(); exit != 0 {
			process.err = fmt.Errorf("exit status %d", exit)
		}
	}()
	return process, nil
}
