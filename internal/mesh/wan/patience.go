package wan

import "time"

const (
	// A probe gets slowFactor times as long as the slowest that was answered in the last slowMemory or two, and at most longestProbe.
	slowFactor, slowMemory, longestProbe = 4, 30 * time.Second, 15 * time.Second
)

// patience says how long a probe may take. A very slow link that is full loses many packets, and each
// further loss doubles the wait. So a probe that came late foretells one that comes later still. It does no I/O.
type patience struct {
	// slowest is the longest answer since began, and before that of the slowMemory before.
	slowest, before time.Duration
	began           time.Time
}

func (p *patience) age(now time.Time) {
	if since := now.Sub(p.began); since >= 2*slowMemory {
		*p = patience{began: now}
	} else if since >= slowMemory {
		*p = patience{before: p.slowest, began: p.began.Add(slowMemory)}
	}
}

// note takes the time of a probe whose node has proved to be alive.
func (p *patience) note(now time.Time, took time.Duration) {
	p.age(now)
	p.slowest = max(p.slowest, took)
}

// slowness returns how many times its usual patience the link now needs.
func (l *Link) slowness() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return float64(l.patience.timeout(time.Now())) / float64(ProbeTimeout)
}

// Strained reports whether the site is in reach, but its answers have lately been slow.
func (l *Link) Strained() bool { return l.Reachable() && l.slowness() > 1 }

func (p *patience) timeout(now time.Time) time.Duration {
	p.age(now)
	return min(max(ProbeTimeout, slowFactor*max(p.slowest, p.before)), longestProbe)
}
