//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// meshvault returns a command in which a build of this program stands in for meshvault. An empty program is this build.
func meshvault(program string, day time.Duration, args ...string) *exec.Cmd {
	self, err := os.Executable()
	cmd := exec.Command(cmp.Or(program, self), args...)
	cmd.Env, cmd.Err = append(os.Environ(), daySetting(day)), err
	return cmd
}

func daySetting(day time.Duration) string { return dayVariable + "=" + day.String() }

// node is a machine's storage node. Its process may outlive this one, so a file has its ID.
type node struct {
	name, address string
	// dir has its configuration, its data, its log and that file.
	dir   string
	place proc.Place

	mu sync.Mutex
	// wanted says that it should be running.
	wanted bool
	// earlierCPU is that of the processes that this one has ended, in seconds.
	earlierCPU float64
	// won counts the node's elections in the first logRead bytes of its log.
	won     int
	logRead int64
}

func newNode(p *plan, o *options, site, index int) (n *node, err error) {
	n = &node{name: fmt.Sprintf("%s-%d", siteNames[site], index+1), address: p.sites()[site][index], place: p.place(site)}
	n.dir, err = filepath.Abs(filepath.Join(o.work, n.name))
	return n, err
}

// configure gives the node a copy of its configuration, unless it has one. It leaves notes beside that.
func (n *node) configure(kit string) error {
	if err := os.CopyFS(n.path("config"), os.DirFS(filepath.Join(kit, "mesh", "nodes", n.name))); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (n *node) path(name string) string { return filepath.Join(n.dir, name) }

func (n *node) diskFolders(o *options) (folders []string) {
	for _, disk := range o.disks {
		folders = append(folders, filepath.Join(disk, n.name))
	}
	return folders
}

// pid returns zero unless the node runs.
func (n *node) pid() int {
	text, _ := os.ReadFile(n.path("pid")) // It may never have run.
	pid, _ := strconv.Atoi(string(text))
	if line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); !bytes.Contains(line, []byte(n.path("data"))) {
		return 0
	}
	return pid
}

// restartFor starts the node, unless it runs with that length of day.
func (n *node) restartFor(day time.Duration, o *options) error {
	if environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", n.pid())); !bytes.Contains(environment, []byte(daySetting(day))) {
		n.end(syscall.SIGTERM)
	}
	return n.start(day, o)
}

// start starts the node, unless it runs.
func (n *node) start(day time.Duration, o *options) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.wanted = !o.lost; o.lost || n.pid() != 0 {
		return nil
	}
	log, err := os.OpenFile(n.path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := meshvault(o.program, day, "serve", "--config", n.path("config/node.toml"), "--data", n.path("data"))
	for _, disk := range n.diskFolders(o) {
		cmd.Args = append(cmd.Args, "--disk", disk)
	}
	cmd.Env = append(cmd.Env, "MESHVAULT_PPROF="+n.dir)
	cmd.Stdout, cmd.Stderr = log, log
	ended, err := n.launch(cmd, o.only >= 0)
	if err != nil {
		return err
	}
	if err := os.WriteFile(n.path("pid"), []byte(strconv.Itoa(cmd.Process.Pid)), 0o600); err != nil {
		return err
	}
	for n.pid() == 0 { // Its command line appears a moment late.
		select {
		case <-ended:
			return nil
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}

// launch starts a process, which dies with this one unless it is to outlive it.
func (n *node) launch(cmd *exec.Cmd, outlive bool) (ended <-chan struct{}, err error) {
	if !outlive {
		process, err := n.place.Start(cmd)
		if err != nil {
			return nil, err
		}
		return process.Done(), nil
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	done := make(chan struct{})
	go func() {
		_ = cmd.Wait() // crashed tells of an end that nobody asked for.
		close(done)
	}()
	return done, nil
}

// signal signals the node, and reports whether it runs.
func (n *node) signal(signal syscall.Signal) bool {
	pid := n.pid()
	return pid != 0 && syscall.Kill(pid, signal) == nil
}

// elections returns how many the node has won, by its log. Polling status would miss short terms.
func (n *node) elections() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	log, err := os.Open(n.path("log"))
	if err != nil {
		return 0 // It has never run.
	}
	defer log.Close()
	added, _ := io.ReadAll(io.NewSectionReader(log, n.logRead, 1<<40)) // The next call reads what this one could not.
	for line := range bytes.Lines(added[:bytes.LastIndexByte(added, '\n')+1]) {
		if n.logRead += int64(len(line)); bytes.Contains(line, []byte("the site has a leader")) && bytes.HasSuffix(line, []byte(" leader="+n.name+"\n")) {
			n.won++
		}
	}
	return n.won
}

// end signals the node, and waits until it has gone.
func (n *node) end(signal syscall.Signal) {
	cpu := n.cpu()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.wanted, n.earlierCPU = false, cpu
	if n.signal(signal) {
		for n.pid() != 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// crashed returns an error if the node has ended without being told to.
func (n *node) crashed() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.wanted || n.pid() != 0 {
		return nil
	}
	log, _ := os.ReadFile(n.path("log")) // It only adds to the message.
	return fmt.Errorf("%s ended by itself; the end of its log:\n%s", n.name, log[max(0, len(log)-3000):])
}

// failOnCrash calls fail if the node ends by itself before ctx does.
func (n *node) failOnCrash(ctx context.Context, fail func(error)) {
	for wait.Sleep(ctx, time.Second) {
		if err := n.crashed(); err != nil {
			fail(err)
		}
	}
}

// cpu returns the seconds that the node has computed for.
func (n *node) cpu() float64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.earlierCPU + cpuOf(n.pid())
}

func cpuOf(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat() // It is zero if the process has just ended.
	return stat.CPUTime()
}

// takePeak returns the most memory that the node has held since the last call.
func (n *node) takePeak() uint64 {
	process, err := procfs.NewProc(n.pid())
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", process.PID), []byte("5"), 0o200) // Otherwise the peak is that of its whole life.
	return status.VmHWM
}

// diskUse returns the bytes that each kind of the node's data takes on its disks.
func (n *node) diskUse(disks []string) map[string]int64 {
	use := map[string]int64{}
	for _, folder := range []string{"consensus", "index", "shardmap", "shards"} {
		use[folder] = sizeOf(n.path("data/" + folder))
	}
	for _, disk := range disks {
		use["shards"] += sizeOf(filepath.Join(disk, n.name))
	}
	return use
}

func sizeOf(folder string) (size int64) {
	_ = filepath.Walk(folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // Files come and go while a node runs.
			size += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return size
}
