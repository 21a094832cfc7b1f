package mesh

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/spindle"
)

// Node is one storage node. Its methods are safe for concurrent use.
type Node struct {
	Site    *Site
	Name    string
	Address string
	Rack    string // empty unless the configuration asks for racks
	DataDir string // may be removed, copied or damaged while the node is down
	LogFile string // both outputs of every run
	Program string // if set, what Start runs in place of the mesh's program

	Spindle *spindle.Spindle // nil unless the configuration asks for spindles
	Disks   []string         // for --disk

	mu      sync.Mutex
	process *proc.Process // nil when the node was told to end; an ended process is a crash
	earlier proc.Usage    // of the runs before this one
}

// Start runs `meshvault serve`, with env added to its environment, unless the
// node is running. It doesn't wait for the node to be ready.
func (n *Node) Start(env ...string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil && n.process.Running() {
		return nil
	}
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := n.Site.Command(env, "serve", "--config", filepath.Join(n.Site.mesh.Kit, "nodes", n.Name, "node.toml"), "--data", n.DataDir)
	for _, disk := range n.Disks {
		cmd.Args = append(cmd.Args, "--disk", disk)
	}
	if n.Program != "" {
		cmd.Path, cmd.Args[0] = n.Program, n.Program
	}
	cmd.Stdout, cmd.Stderr = log, log
	if n.Site.mesh.cfg.Lossy {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: uint32(n.port()), NoSetGroups: true}}
	}
	n.process, err = n.Site.Place.Start(cmd)
	return err
}

// Folders returns all the folders that the node keeps anything in.
func (n *Node) Folders() []string { return append([]string{n.DataDir}, n.Disks...) }

// ShardFolders returns the folders that hold the node's shards.
func (n *Node) ShardFolders() []string {
	if len(n.Disks) > 0 {
		return n.Disks
	}
	return []string{filepath.Join(n.DataDir, "shards")}
}

// Kill ends the node with SIGKILL, and waits for it.
func (n *Node) Kill() { n.end(syscall.SIGKILL) }

// Stop ends the node with SIGTERM, and waits for it.
func (n *Node) Stop() { n.end(syscall.SIGTERM) }

func (n *Node) end(signal syscall.Signal) {
	n.mu.Lock()
	process := n.process
	if process != nil {
		n.earlier = n.earlier.Add(process.Usage())
	}
	n.process = nil
	n.mu.Unlock()
	if process != nil {
		process.Signal(signal)
		process.Signal(syscall.SIGCONT)
		<-process.Done()
	}
}

// Pause freezes the node. Its connections stay open.
func (n *Node) Pause() { n.Signal(syscall.SIGSTOP) }

// Paused reports whether every thread of the node has stopped. That comes a moment after Pause.
func (n *Node) Paused() (paused bool) {
	n.withProcess(func(p *proc.Process) { paused = p.Stopped() })
	return paused
}

// Resume ends a pause.
func (n *Node) Resume() { n.Signal(syscall.SIGCONT) }

// Signal signals the node, if it is running.
func (n *Node) Signal(signal syscall.Signal) {
	n.withProcess(func(p *proc.Process) { p.Signal(signal) })
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() (running bool) {
	n.withProcess(func(p *proc.Process) { running = p.Running() })
	return running
}

// Crashed returns an error, with the end of the log, if the node has ended without being told to.
func (n *Node) Crashed() (err error) {
	n.withProcess(func(p *proc.Process) {
		if !p.Running() {
			log, _ := os.ReadFile(n.LogFile)
			err = fmt.Errorf("%s ended by itself (%s); the end of its log:\n%s", n.Name, fmt.Sprint(p.Wait()), log[max(0, len(log)-3000):])
		}
	})
	return err
}

// Usage returns what all of the node's runs have consumed.
func (n *Node) Usage() proc.Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return n.earlier
	}
	return n.earlier.Add(n.process.Usage())
}

// ResetPeakMemory makes Usage forget the peak so far.
func (n *Node) ResetPeakMemory() {
	n.withProcess(func(p *proc.Process) {
		n.earlier.PeakMemory = 0
		p.ResetPeakMemory()
	})
}

func (n *Node) withProcess(f func(*proc.Process)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		f(n.process)
	}
}

// PID returns the number of the node's process, or zero if it has none.
func (n *Node) PID() (pid int) {
	n.withProcess(func(p *proc.Process) { pid = p.PID() })
	return pid
}
