package proc

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Usage is what a process has consumed.
type Usage struct {
	CPU        time.Duration // user and system, with that of the children it waited for
	PeakMemory int64         // resident bytes
	Written    int64         // bytes sent on their way to a disk
}

// Add returns the usage of both: the sums, and the higher peak.
func (u Usage) Add(v Usage) Usage {
	return Usage{u.CPU + v.CPU, max(u.PeakMemory, v.PeakMemory), u.Written + v.Written}
}

// Process is a started child. The kernel kills it if the lab dies.
type Process struct {
	cmd       *exec.Cmd
	simulated Simulated // in place of cmd
	done      chan struct{}
	err       error // set before done is closed
}

// Start starts cmd at the place.
func (p Place) Start(cmd *exec.Cmd) (*Process, error) {
	if p.simulator != nil {
		return p.startSimulated(cmd)
	}
	if cmd.Err != nil {
		return nil, notInstalled(cmd.Err)
	}
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	// In a group of its own it misses the terminal's Ctrl-C, which would look like a crash.
	cmd.SysProcAttr.Setpgid = true
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	cmd.WaitDelay = 10 * time.Second // On a starved machine, less cuts output short.
	process := &Process{cmd: cmd, done: make(chan struct{})}
	started := make(chan struct{})
	go func() {
		defer close(process.done)
		// Pdeathsig fires when the starting thread ends, so that thread does the waiting.
		process.err = p.Do(func() error {
			if err := cmd.Start(); err != nil {
				return err
			}
			close(started)
			return cmd.Wait()
		})
	}()
	select {
	case <-started:
	case <-process.done:
		if cmd.Process == nil {
			return nil, process.err
		}
	}
	return process, nil
}

// Require returns an error unless all of these programs are installed.
func Require(programs ...string) error {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			return notInstalled(err)
		}
	}
	return nil
}

func notInstalled(err error) error { return fmt.Errorf("%w: install it and try again", err) }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Running reports whether the process has yet to end.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Wait waits for the process, and returns an error unless it exited with 0.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Signal signals the process, unless it has ended.
func (p *Process) Signal(s syscall.Signal) {
	if p.simulated != nil {
		p.simulated.Signal(s)
		return
	}
	_ = p.cmd.Process.Signal(s)
}

// exit returns the exit code of a process that has ended.
func (p *Process) exit() int {
	if p.simulated != nil {
		return p.simulated.Wait()
	}
	return p.cmd.ProcessState.ExitCode()
}

// Kill kills the process and its children, and waits for it.
func (p *Process) Kill() {
	if p.simulated != nil {
		p.Signal(syscall.SIGKILL)
	} else if p.Running() {
		_ = syscall.Kill(-p.cmd.Process.Pid, syscall.SIGKILL)
	}
	<-p.done
}

// Usage returns what the process has consumed so far. The peak memory is only
// known while it runs: afterwards the kernel mixes in the parent's.
func (p *Process) Usage() Usage {
	if p.simulated != nil {
		return Usage{}
	}
	if !p.Running() {
		r := p.cmd.ProcessState.SysUsage().(*syscall.Rusage)
		return Usage{CPU: time.Duration(r.Utime.Nano() + r.Stime.Nano()), Written: r.Oublock * 512}
	}
	u := Usage{PeakMemory: p.field("status", "VmHWM:") << 10, Written: p.field("io", "\nwrite_bytes:")}
	stat := p.read("stat")
	if fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:]); len(fields) > 14 {
		for _, field := range fields[11:15] { // utime, stime, cutime and cstime, in hundredths of a second
			ticks, _ := strconv.Atoi(field)
			u.CPU += time.Duration(ticks) * 10 * time.Millisecond
		}
	}
	return u
}

// ResetPeakMemory makes the peak start again from the present size.
func (p *Process) ResetPeakMemory() {
	if p.simulated != nil {
		return
	}
	_ = os.WriteFile(p.procFile("clear_refs"), []byte("5"), 0) // if refused, the peak covers more time
}

func (p *Process) procFile(name string) string {
	return filepath.Join("/proc", strconv.Itoa(p.cmd.Process.Pid), name)
}

// read returns a file from /proc, or nothing if the process has just ended.
func (p *Process) read(name string) string {
	text, _ := os.ReadFile(p.procFile(name))
	return string(text)
}

func (p *Process) field(file, label string) (value int64) {
	_, rest, _ := strings.Cut(p.read(file), label)
	_, _ = fmt.Sscan(rest, &value)
	return value
}

// Result is the outcome of a command that ran.
type Result struct {
	Args           []string
	Stdout, Stderr []byte
	Exit           int // -1 if it was killed
	Start, End     time.Time
	Usage          Usage
}

// Err returns nil after exit code 0, or else an error that quotes the command's last words.
func (r Result) Err() error {
	if r.Exit == 0 {
		return nil
	}
	words := bytes.TrimSpace(r.Stderr)
	return fmt.Errorf("%s: exit %d: %q", strings.Join(r.Args, " "), r.Exit, words[max(0, len(words)-800):])
}

// LastLine returns the last line of standard output.
func (r Result) LastLine() []byte {
	out := bytes.TrimSpace(r.Stdout)
	return out[bytes.LastIndexByte(out, '\n')+1:]
}

// Run runs cmd at the place, and collects the outputs that cmd doesn't direct
// elsewhere. An exit code is no error: that is for a command that couldn't start,
// or that was killed because ctx ended.
func (p Place) Run(ctx context.Context, cmd *exec.Cmd) (Result, error) {
	var stdout, stderr bytes.Buffer
	if cmd.Stdout == nil {
		cmd.Stdout = &stdout
	}
	if cmd.Stderr == nil {
		cmd.Stderr = &stderr
	}
	r := Result{Args: cmd.Args, Exit: -1, Start: time.Now()}
	if ctx.Err() != nil {
		return r, context.Cause(ctx)
	}
	process, err := p.Start(cmd)
	if err != nil {
		return r, err
	}
	select {
	case <-process.done:
	case <-ctx.Done():
		process.Kill()
		err = context.Cause(ctx)
	}
	r.End, r.Exit, r.Usage = time.Now(), process.exit(), process.Usage()
	r.Stdout, r.Stderr = stdout.Bytes(), stderr.Bytes()
	return r, err
}

// Succeed is Run for a command that must exit with 0.
func (p Place) Succeed(ctx context.Context, cmd *exec.Cmd) (Result, error) {
	r, err := p.Run(ctx, cmd)
	if err != nil {
		return r, err
	}
	return r, r.Err()
}

// Stopped reports whether a signal has stopped all of the process's threads.
func (p *Process) Stopped() bool {
	threads, _ := filepath.Glob(p.procFile("task/*/status")) // The pattern is valid.
	return len(threads) > 0 && !slices.ContainsFunc(threads, func(path string) bool {
		status, _ := os.ReadFile(path) // A thread that has ended is gone at the next look.
		return !strings.Contains(string(status), "State:\tT")
	})
}

// PID returns the process's number.
func (p *Process) PID() int { return p.cmd.Process.Pid }
