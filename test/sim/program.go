package sim

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/cli"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/sim/network"
	"github.com/meshvault/meshvault/test/sim/process"
)

// service is a command as the drill sees it. A node may crash and be started
// again behind the drill's back, as under a supervisor, and so have several runs.
type service struct {
	site           *site
	args, env      []string
	stdout, stderr io.Writer
	// A node has folders.
	folders []string

	run *program
	// crashed is set between two runs.
	crashed, killed bool
	// resume is set while signals have left it stopped.
	resume func()
	done   chan struct{}
}

// program is one run of the command line.
type program struct {
	*process.Process
	*service
	// local is for Unix sockets.
	host, local *network.Host
	interrupt   context.CancelFunc
	// A node has a name, and once it has opened that, a Raft group.
	name  string
	group *consensus.Group

	stops        int
	stoppedSince time.Time
}

func (s *site) Start(cmd *exec.Cmd) (proc.Simulated, error) {
	v := &service{site: s, args: cmd.Args[1:], env: cmd.Env, stdout: cmd.Stdout, stderr: cmd.Stderr, done: make(chan struct{})}
	for i, arg := range v.args {
		if arg == "--data" || arg == "--disk" {
			v.folders = append(v.folders, v.args[i+1])
		}
	}
	if log, isFile := cmd.Stderr.(*os.File); isFile {
		// A real child would have its own descriptor.
		own, err := os.OpenFile(log.Name(), os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return nil, err
		}
		v.stdout, v.stderr = own, own
	}
	v.launch()
	return v, nil
}

func (v *service) isNode() bool { return len(v.folders) > 0 }

func (v *service) launch() {
	s := v.site
	ctx, interrupt := context.WithCancel(context.Background())
	p := &program{service: v, host: s.network.Host(s.index), local: s.world.sockets.Host(0), interrupt: interrupt}
	p.Process = process.Start(process.Config{
		Main: func() int { return cli.Run(ctx, v.args, strings.NewReader(""), v.stdout, v.stderr) },
		Env:  v.env, Stderr: v.stderr, Network: p, Ended: p.leave,
	})
	v.run, v.crashed = p, false
	if v.isNode() {
		p.name = filepath.Base(v.folders[0])
		s.nodes = append(s.nodes, p)
		s.world.running[p.Process] = p
	} else {
		s.commands = append(s.commands, p)
	}
	if v.resume != nil {
		v.resume = p.stop()
	}
}

// leave releases what a program that has ended held.
func (p *program) leave() {
	s := p.site
	p.host.Close()
	p.local.Close()
	for _, dir := range p.folders {
		s.disks.Unlock(dir)
	}
	same := func(other *program) bool { return other == p }
	s.nodes, s.commands = slices.DeleteFunc(s.nodes, same), slices.DeleteFunc(s.commands, same)
	s.ended[p.host.Address] = time.Now()
	delete(s.world.running, p.Process)
	if !p.crashed {
		p.finish()
	}
}

func (v *service) finish() {
	if log, isFile := v.stderr.(*os.File); isFile {
		_ = log.Close() // Nothing is buffered.
	}
	v.crashed = false
	close(v.done)
}

// stop freezes the program until resume is called, and all others who have stopped it have called theirs.
func (p *program) stop() (resume func()) {
	if p.stops == 0 {
		p.stoppedSince = time.Now()
	}
	p.stops++
	p.Stop()
	return func() {
		p.stops--
		if p.stops == 0 {
			p.stoppedSince, p.site.woke = time.Time{}, time.Now()
		}
		p.Continue()
	}
}

// crash cuts a running node's power. It is down until start is called, unless it has been killed by then.
func (v *service) crash() (start func()) {
	if v.site.world.running[v.run.Process] == nil {
		return func() {}
	}
	v.run.host.Vanish()
	start = v.kill()
	_ = v.site.world.loseUnsynced(v.folders) // A broken disk loses them when it is mended.
	return start
}

// kill is crash for a machine that keeps its power, and so its unsynced writes.
func (v *service) kill() (start func()) {
	if v.site.world.running[v.run.Process] == nil {
		return func() {}
	}
	v.crashed = true
	v.run.Kill()
	return func() {
		if v.crashed {
			v.launch()
		}
	}
}

func (v *service) Signal(signal syscall.Signal) {
	switch p := v.run; {
	case v.crashed && (signal == syscall.SIGKILL || signal == syscall.SIGTERM):
		v.finish()
	case signal == syscall.SIGKILL && v.isNode():
		p.Kill()
	case signal == syscall.SIGKILL:
		// A host holds real files, which only it can close. To the sites it is dead at once.
		v.killed = true
		p.host.Close()
		p.interrupt()
		time.AfterFunc(time.Minute, p.Kill)
	case signal == syscall.SIGSTOP && v.resume == nil:
		v.resume = p.stop()
	case signal == syscall.SIGCONT && v.resume != nil:
		v.resume()
		v.resume = nil
	case signal == syscall.SIGTERM:
		p.interrupt()
	}
}

func (v *service) Wait() int {
	<-v.done
	if exit := v.run.Process.Wait(); !v.killed {
		return exit
	}
	return process.Killed
}
