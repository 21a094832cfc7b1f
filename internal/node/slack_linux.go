package node

import (
	"syscall"
	"time"
)

// timerSlack is how late the kernel may end a thread's sleep. After any system call the runtime's monitor thread
// polls as often as this allows, which at the default of 50 µs took a twelfth of a night's processor time.
// A thread that is about to take over another's work sleeps this long too, so it can't be much more.
const timerSlack = 300 * time.Microsecond

// loosenTimers needs no privilege, and later threads inherit it. A node works without.
func loosenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
