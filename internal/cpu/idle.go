package cpu

import (
	"fmt"
	"math/big"
	"os"
	"regexp"
	"runtime"
	"strings"
	"time"
)

// IdleMeter tells how much of the time nobody uses the processors that this process may run on. The zero value is ready.
type IdleMeter struct {
	share float64
	// idle and all are the kernel's counts as of read.
	idle, all uint64
	read      time.Time
}

// Share returns the idle part of the last moments, from 0 to 1. It is zero where the system does not tell,
// and under the GOMAXPROCS variable or a container's quota, which say that the machine is not the node's to use.
func (m *IdleMeter) Share(now time.Time) float64 {
	const every = 200 * time.Millisecond // The kernel counts in hundredths of a second.
	if now.Sub(m.read) < every {
		return m.share
	}
	m.share, m.read = 0, now
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) >= runtime.NumCPU() {
		// Scanning fails too if these do.
		stat, _ := os.ReadFile("/proc/stat")
		status, _ := os.ReadFile("/proc/self/status")
		m.note(string(stat), allowed(string(status)))
	}
	return m.share
}

var allowedLine = regexp.MustCompile(`Cpus_allowed:\s*([0-9a-f,]+)`)

// allowed returns a bit for each processor that a process with that status may run on.
func allowed(status string) *big.Int {
	mask := new(big.Int)
	if found := allowedLine.FindStringSubmatch(status); found != nil {
		mask.SetString(strings.ReplaceAll(found[1], ",", ""), 16)
	}
	return mask
}

func (m *IdleMeter) note(stat string, mask *big.Int) {
	var unused, all uint64
	_, processors, _ := strings.Cut(stat, "\n") // The first line has their sum.
	for line := range strings.Lines(processors) {
		var n uint16
		var user, nice, system, idle, wait, irq, softIRQ, stolen uint64
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &n, &user, &nice, &system, &idle, &wait, &irq, &softIRQ, &stolen); err != nil {
			break
		}
		if mask.Bit(int(n)) == 1 {
			unused += idle + wait
			all += user + nice + system + idle + wait + irq + softIRQ + stolen
		}
	}
	if all > m.all && unused >= m.idle {
		m.share = min(float64(unused-m.idle)/float64(all-m.all), 1)
	}
	m.idle, m.all = unused, all
}
