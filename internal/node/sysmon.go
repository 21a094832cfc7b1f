package node

import (
	"os"
	"runtime"
)

// sysmonSlack is how late, in nanoseconds, the runtime's monitor thread may be woken.
const sysmonSlack = "1000000"

// calmSysmon has the runtime's monitor thread poll every millisecond, where after any system call it would
// poll every 20 µs. That was a twelfth of a night's processor time; see journal/wire.md. Linux lets only
// a process with CAP_SYS_NICE do this, and a node works without.
func calmSysmon() {
	if runtime.GOOS != "linux" {
		return
	}
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer func() { _ = tasks.Close() }()
	// Threads are listed by age, and the monitor is the first that the runtime starts.
	if threads, _ := tasks.Readdirnames(2); len(threads) == 2 {
		_ = os.WriteFile("/proc/"+threads[1]+"/timerslack_ns", []byte(sysmonSlack), 0)
	}
}
