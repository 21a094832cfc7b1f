package script

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/wait"
)

// status is a process's line in /proc.
type status struct {
	Process
	group, session int
}

// statusOf reports false if the process has ended.
func statusOf(pid int) (s status, lives bool) {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(line[bytes.LastIndexByte(line, ')')+1:])) // The name before that may hold anything.
	const state, group, session, started = 0, 2, 3, 19
	if len(fields) <= started || fields[state] == "Z" {
		return s, false
	}
	s.PID, s.Started = pid, fields[started]
	s.group, _ = strconv.Atoi(fields[group]) // The kernel has written both.
	s.session, _ = strconv.Atoi(fields[session])
	return s, true
}

// BootID differs after each start of the machine.
func BootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, all starts look alike.
	return strings.TrimSpace(string(id))
}

// Identify returns the process that has an ID now.
func Identify(pid int) Process {
	s, _ := statusOf(pid)
	return Process{PID: pid, Started: s.Started}
}

// Lives reports whether the process has yet to end.
func (p Process) Lives() bool {
	now, lives := statusOf(p.PID)
	return lives && now.Process == p
}

// Await waits for a process that leads a group, and is no child of this one. If limit ends first, it ends the group.
func (p Process) Await(limit context.Context) error {
	for p.Lives() {
		if !wait.Sleep(limit, 50*time.Millisecond) {
			end(toGroup(p.PID))
			return context.Cause(limit)
		}
	}
	return nil
}

// EndOrphans ends the commands that the dead leader of a session had started and that still run, each with all of its group.
// What a finished command has left behind on purpose stays. Since another session may have the ID by now,
// some member must have the variable, as NAME=VALUE.
func EndOrphans(session int, variable string) {
	if own, _ := unix.Getsid(0); own == session {
		return
	}
	entries, _ := os.ReadDir("/proc") // Without it, none can be found.
	var groups []int
	isOurs := false
	for _, entry := range entries {
		pid, _ := strconv.Atoi(entry.Name()) // No process has the ID zero.
		s, lives := statusOf(pid)
		if !lives || s.session != session {
			continue
		}
		environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
		isOurs = isOurs || slices.Contains(strings.Split(string(environment), "\x00"), variable)
		if s.group == pid && pid != session {
			groups = append(groups, pid)
		}
	}
	for i := 0; isOurs && i < len(groups); i++ {
		end(toGroup(groups[i]))
	}
}
