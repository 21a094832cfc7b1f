package main

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/meshvault/meshvault/internal/cli"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/sim/network"
	"github.com/meshvault/meshvault/test/sim/process"
)

// site is the proc.Simulator of one site.
type site struct {
	*machines
	index, addresses int
	spindleSize      int64
}

func (s *site) NewAddress() string {
	s.addresses++
	return network.Address(s.index, s.addresses-1)
}

func (s *site) Start(cmd *exec.Cmd) (proc.Simulated, error) {
	stdout, stderr, ended := cmd.Stdout, cmd.Stderr, func() {}
	if data := slices.Index(cmd.Args, "--data"); data >= 0 {
		// A real node would have its own descriptor of the log.
		log, err := os.OpenFile(cmd.Stderr.(*os.File).Name(), os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return nil, err
		}
		dataDir, diskDir := cmd.Args[data+1], cmd.Args[slices.Index(cmd.Args, "--disk")+1]
		if s.spindles[diskDir] == nil {
			s.spindles[diskDir] = newSpindleDisk(s.disks, dataDir, diskDir, s.spindleSize)
		}
		stdout, stderr, ended = log, log, func() {
			s.disks.Unlock(dataDir)
			s.disks.Unlock(diskDir)
			_ = log.Close() // Nothing is buffered.
		}
	}
	ctx, interrupt := context.WithCancel(context.Background())
	host := s.network.Host(s.index)
	return &command{interrupt: interrupt, Process: process.Start(process.Config{
		Main: func() int { return cli.Run(ctx, cmd.Args[1:], strings.NewReader(""), stdout, stderr) },
		Env:  cmd.Env, Stderr: stderr, Network: host,
		Ended: func() {
			host.Close()
			ended()
		},
	})}, nil
}

// command is one run of the command line.
type command struct {
	*process.Process
	interrupt context.CancelFunc
}

func (c *command) Signal(signal syscall.Signal) {
	switch signal {
	case syscall.SIGKILL:
		c.Kill()
	case syscall.SIGTERM:
		c.interrupt()
	case syscall.SIGSTOP:
		c.Stop()
	case syscall.SIGCONT:
		c.Continue()
	default: // The product handles no other.
	}
}
