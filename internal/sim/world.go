// Package sim runs a whole mesh in one process: the real command line, for nodes,
// hosts and operators alike, on virtual time and simulated networks and disks.
// The seed decides everything, so a run can be repeated. See docs/simulation.md.
package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/cli"
	"github.com/meshvault/meshvault/internal/lab/links"
	"github.com/meshvault/meshvault/internal/lab/mesh"
	"github.com/meshvault/meshvault/internal/lab/proc"
	"github.com/meshvault/meshvault/internal/sim/disk"
	"github.com/meshvault/meshvault/internal/sim/network"
	"github.com/meshvault/meshvault/internal/sim/process"
)

// Evidence is the folder, below the root of a run, that is kept if it fails.
const Evidence = "evidence"

// world is the machines of a run.
type world struct {
	*disk.FS
	network *network.Network
	sites   []*site
	// running holds the nodes of every site and twin.
	running map[*process.Process]*program
	log     io.Writer
	began   time.Time
}

// newWorld returns empty machines, and where to put a mesh on them. The working folder
// must be the root, and holds all that hosts and operators keep.
func newWorld(topology links.Topology, log io.Writer) (*world, mesh.Config, error) {
	w := &world{FS: disk.New(), network: network.New(topology), running: map[*process.Process]*program{}, log: log, began: time.Now()}
	vfs.Default, w.Instead = w.FS, func() *disk.FS {
		if node := w.running[process.Current()]; node != nil {
			return node.site.disks
		}
		return nil
	}
	// The nodes must leave the runtime's settings alone.
	lab := mesh.Config{Dir: "/", Program: "/meshvault", Env: []string{"GOGC=off", "GOMEMLIMIT=off", "GOMAXPROCS=1"}}
	for index := range topology {
		s := &site{world: w, network: w.network, disks: w.FS, index: index}
		w.sites, lab.Places = append(w.sites, s), append(lab.Places, proc.In(s))
	}
	return w, lab, errors.Join(os.WriteFile(lab.Program, nil, 0o600), os.MkdirAll(os.TempDir(), 0o700), w.MkdirAll("/data", 0))
}

func (w *world) say(format string, args ...any) {
	fmt.Fprintf(w.log, "%6.1fs   %s\n", time.Since(w.began).Seconds(), fmt.Sprintf(format, args...))
}

// site runs the processes of one site, or of a twin.
type site struct {
	world     *world
	network   *network.Network
	disks     *disk.FS
	index     int
	addresses int
	// nodes holds those that run, in order of their start.
	nodes []*program
	traps []*trap
}

func (s *site) NewAddress() string {
	s.addresses++
	return network.Address(s.index, s.addresses-1)
}

// program is one run of the command line.
type program struct {
	*process.Process
	site      *site
	host      *network.Host
	interrupt context.CancelFunc
	// A node has a name and folders.
	name    string
	folders []string
	// paused is the state that signals have left it in.
	paused, killed bool
}

func (s *site) Start(cmd *exec.Cmd) (proc.Simulated, error) {
	args, stdout, stderr := cmd.Args[1:], cmd.Stdout, cmd.Stderr
	ctx, interrupt := context.WithCancel(context.Background())
	p := &program{site: s, host: s.network.Host(s.index), interrupt: interrupt}
	ended := p.host.Close
	if log, isNode := stderr.(*os.File); isNode {
		// A real child would have its own descriptor.
		own, err := os.OpenFile(log.Name(), os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return nil, err
		}
		stdout, stderr = own, own
		ended = func() {
			_ = own.Close() // Nothing is buffered.
			p.leave()
		}
	}
	p.Process = process.Start(process.Config{
		Main: func() int { return cli.Run(ctx, args, strings.NewReader(""), stdout, stderr) },
		Env:  cmd.Env, Stderr: stderr, Network: p.host, Ended: ended,
	})
	for i, arg := range args {
		if arg == "--data" || arg == "--disk" {
			p.folders = append(p.folders, args[i+1])
		}
	}
	if p.isNode() {
		p.name, s.nodes, s.world.running[p.Process] = filepath.Base(p.folders[0]), append(s.nodes, p), p
	}
	return p, nil
}

func (p *program) isNode() bool { return len(p.folders) > 0 }

// leave releases what a node that has ended held.
func (p *program) leave() {
	s := p.site
	p.host.Close()
	for _, dir := range p.folders {
		s.disks.Unlock(dir)
	}
	s.nodes = slices.DeleteFunc(s.nodes, func(other *program) bool { return other == p })
	delete(s.world.running, p.Process)
}

func (p *program) Signal(signal syscall.Signal) {
	switch {
	case signal == syscall.SIGKILL && p.isNode():
		p.Kill()
	case signal == syscall.SIGKILL:
		// A host holds real files, which only it can close. To the sites it is dead at once.
		p.killed = true
		p.host.Close()
		p.interrupt()
		time.AfterFunc(time.Minute, p.Kill)
	case signal == syscall.SIGSTOP && !p.paused:
		p.paused = true
		p.Stop()
	case signal == syscall.SIGCONT && p.paused:
		p.paused = false
		p.Continue()
	case signal == syscall.SIGTERM:
		p.interrupt()
	}
}

func (p *program) Wait() int {
	if exit := p.Process.Wait(); !p.killed {
		return exit
	}
	return process.Killed
}

// chance returns what share of unsynced writes survives a power cut.
func chance() float64 { return []float64{0, 0, 0.5, 0.9}[rand.N(4)] }

func (w *world) PowerCut(node *mesh.Node) (err error) {
	for _, p := range slices.Clone(w.sites[node.Site.Index].nodes) {
		if p.host.Address == node.Address {
			p.host.Vanish()
			p.Kill()
		}
	}
	for _, dir := range node.Folders() {
		err = errors.Join(err, w.FS.Copy(w.FS, dir, dir, chance()))
	}
	node.Kill()
	return err
}
