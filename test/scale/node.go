//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// meshvault returns a command in which this program stands in for meshvault.
func meshvault(day time.Duration, args ...string) *exec.Cmd {
	self, err := os.Executable()
	cmd := exec.Command(self, args...)
	cmd.Env, cmd.Err = append(os.Environ(), daySetting(day)), err
	return cmd
}

func daySetting(day time.Duration) string { return dayVariable + "=" + day.String() }

// node is a machine's storage node. Its process may outlive this one, so a file has its ID.
type node struct {
	name, address string
	// dir has its configuration, its data, its log and that file.
	dir string

	mu sync.Mutex
	// wanted says that it should be running.
	wanted bool
	// earlierCPU is that of the processes that this one has ended, in seconds.
	earlierCPU float64
}

func (n *node) path(name string) string { return filepath.Join(n.dir, name) }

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
	if n.wanted = true; n.pid() != 0 {
		return nil
	}
	log, err := os.OpenFile(n.path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := meshvault(day, "serve", "--config", n.path("config/node.toml"), "--data", n.path("data"))
	for _, disk := range o.disks {
		cmd.Args = append(cmd.Args, "--disk", filepath.Join(disk, n.name))
	}
	cmd.Env = append(cmd.Env, "MESHVAULT_PPROF="+n.dir)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	if o.only < 0 {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	if err := os.WriteFile(n.path("pid"), []byte(strconv.Itoa(cmd.Process.Pid)), 0o600); err != nil {
		return err
	}
	for n.pid() == 0 && len(ended) == 0 { // Its command line appears a moment late.
		time.Sleep(time.Millisecond)
	}
	return nil
}

// end signals the node, and waits until it has gone.
func (n *node) end(signal syscall.Signal) {
	cpu := n.cpu()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.wanted, n.earlierCPU = false, cpu
	if pid := n.pid(); pid != 0 && syscall.Kill(pid, signal) == nil {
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
