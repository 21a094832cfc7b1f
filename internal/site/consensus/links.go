package consensus

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// A busy network causes timeouts on all links. So they make a link suspect only if it has had seven in eight of the latest,
// and either a packet is stuck on it or manyTimeouts came within burstTime. A packet that is stuck manyTimeouts times always does.
const (
	manyTimeouts, burstTime     = 3, 2 * time.Second
	keptTimeouts, timeoutMemory = 16, 30 * time.Second
)

// timeouts are the latest on a node's links, oldest first.
type timeouts []timeout

type timeout struct {
	addr string
	at   time.Time
}

// add reports whether one more makes its link suspect.
func (all *timeouts) add(addr string, stuck int) bool {
	latest := slices.DeleteFunc((*all)[max(0, len(*all)+1-keptTimeouts):], func(t timeout) bool { return time.Since(t.at) > timeoutMemory })
	*all = slices.Concat(latest, timeouts{{addr, time.Now()}})
	own := slices.DeleteFunc(slices.Clone(*all), func(t timeout) bool { return t.addr != addr })
	burst := len(own) >= manyTimeouts && time.Since(own[len(own)-manyTimeouts].at) < burstTime
	return stuck >= manyTimeouts || (stuck > 0 || burst) && 8*len(own) >= 7*len(*all)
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
			if (t.Peer == addr || t.Peer == w.word().Name) && (w.up() || w.spokeLately()) && p.timeouts.add(addr, t.Stuck) {
				w.link.raise()
			}
		}
	}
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
