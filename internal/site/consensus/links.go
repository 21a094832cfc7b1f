package consensus

import (
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	// A link is suspect once a packet is stuck on it, or burst timeouts have come within burstTime.
	burst, burstTime = 3, 2 * time.Second
	// Any timeout leaves it shaky for shakyTime. That is no fault, but a congested network has many such links.
	shakyTime = 10 * time.Second
	// Timeouts within afterOutage of a node's return are still those of its outage.
	afterOutage = time.Second
	// A link that fails again within flapTime of its return comes and goes, and is not forgiven.
	flapTime = 2 * leastProbation
)

// timeouts are the times of the latest on a link, newest first.
type timeouts [burst]time.Time

// add reports whether one more makes a burst.
func (t *timeouts) add() bool {
	copy(t[1:], t[:])
	t[0] = time.Now()
	return time.Since(t[burst-1]) < burstTime
}

// shaky returns the names of the nodes to which the link is.
func (p *peers) shaky() (names []string) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	since := time.Now().Add(-shakyTime)
	for _, w := range p.watches {
		if w.timeouts[0].After(since) {
			names = append(names, w.word().Name)
		}
	}
	return names
}

// noteTimeouts takes the kernel's news. A machine that is off loses packets too, and is merely down.
func (p *peers) noteTimeouts(news []rpc.Timeout) {
	if len(news) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range news {
		for addr, w := range p.watches {
			if (t.Peer == addr || t.Peer == w.word().Name) && (w.up() || w.spokeLately()) && time.Since(w.returned) > afterOutage && (w.timeouts.add() || t.Stuck > 0) {
				w.link.raise()
			}
		}
	}
}

// noteReturn must be called before a word of the node at addr is noted. If that ends an outage, the packets that were lost
// say nothing of the link as it is now, just as those to a machine that was off. The caller holds mu.
func (p *peers) noteReturn(addr string, w *watch) {
	last := w.answered
	if w.called.After(last) {
		last = w.called
	}
	if w.up() || w.word().Run == 0 || time.Since(last) < callTimeout {
		return
	}
	if w.link.since.After(last) && last.Sub(w.returned) > flapTime {
		w.link, w.timeouts = suspicion{}, timeouts{}
	}
	w.returned = time.Now()
	p.mux.ResetStuck(addr, w.word().Name)
}

// suspects returns the names of the nodes that are present and to which the link is suspect, in order, and those for which that persists.
func (p *peers) suspects() (names, lasting []string) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, w := range p.watches {
		if w.link.raised && w.present() {
			if names = append(names, w.word().Name); w.link.persists() {
				lasting = append(lasting, w.word().Name)
			}
		}
	}
	return distinct(names), distinct(lasting)
}

// word returns the latest that a node has said, in an answer or in a probe of its own.
func (w *watch) word() *hello {
	if w.called.After(w.answered) {
		return &w.said
	}
	return &w.last
}

func (w *watch) spokeLately() bool {
	return w.word().Run != 0 && min(time.Since(w.answered), time.Since(w.called)) < callTimeout
}

// present is up, but lets a suspect link fail some probes.
func (w *watch) present() bool { return w.up() || w.link.raised && w.spokeLately() }
