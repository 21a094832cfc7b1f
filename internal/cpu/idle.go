package cpu

import (
	"bytes"
	"fmt"
	"os"
	"time"
)

// IdleMeter tells how much of the machine's processor time nobody uses. The zero value is ready.
type IdleMeter struct {
	share float64
	// idle and all are the kernel's counts as of read.
	idle, all uint64
	read      time.Time
}

// Share returns the idle part of the last moments, from 0 to 1. It is a half where the system does not
// tell, and under the GOMAXPROCS variable, which says that the machine is not the node's to use.
func (m *IdleMeter) Share(now time.Time) float64 {
	const every = 200 * time.Millisecond // The kernel counts in hundredths of a second.
	if now.Sub(m.read) < every {
		return m.share
	}
	m.share, m.read = 0.5, now
	if os.Getenv("GOMAXPROCS") == "" {
		stat, _ := os.ReadFile("/proc/stat") // Scanning fails too if this does.
		m.note(stat)
	}
	return m.share
}

func (m *IdleMeter) note(stat []byte) {
	var user, nice, system, idle, wait, irq, softIRQ, stolen uint64
	if _, err := fmt.Fscanf(bytes.NewReader(stat), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &wait, &irq, &softIRQ, &stolen); err != nil {
		return
	}
	idle += wait
	all := user + nice + system + idle + irq + softIRQ + stolen
	if all > m.all && idle >= m.idle {
		m.share = min(float64(idle-m.idle)/float64(all-m.all), 1)
	}
	m.idle, m.all = idle, all
}
