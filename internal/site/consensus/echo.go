package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// Probes are small and use open connections, so they pass on a link that loses every shard or every new connection.
// An echo tries both. It is rare, except while its link is suspect, and only an echo can end that.
const (
	// echoBytes fills the largest packet, even on a connection whose window has yet to grow.
	echoBytes = 128 << 10
	// echoGaps is the time between echoes on a sound link, in gaps between probes.
	echoGaps = 100
	// neighbourGap is that time on one link of each node that is not idle. A host's upload
	// that never arrives causes no large packet between nodes, which would show the fault.
	neighbourGap = time.Second
	// echoTimeout lets a kernel with tcp_mtu_probing find a smaller size, which takes it about 7 seconds each way.
	echoTimeout = 18 * time.Second
	// echoPatience is how long echoes may fail before the probes count as failed too.
	// It leaves time for another echo, after one that took a connection which had died in silence.
	echoPatience = echoTimeout + 2*time.Second
)

var (
	echoMethod = rpc.Method[[]byte, []byte]{Path: "/consensus/echo", Allow: rpc.SiteNodes, MaxBytes: 2 * echoBytes, Prompt: true}
	errChoked  = errors.New("large packets are lost")
)

func serveEcho(_ context.Context, padding *[]byte) (*[]byte, error) { return padding, nil }

// echo keeps w.unechoed up to date, and clears the link of suspicion.
func (p *peers) echo(ctx context.Context, addr string, w *watch) {
	for gaps := 1; wait.Nap(ctx, time.Duration(gaps)*p.probeGap(), w.examine); {
		p.mu.Lock()
		answers := w.up() || p.choked(w)
		if answers && w.unechoed.IsZero() {
			w.unechoed = time.Now()
		}
		p.mu.Unlock()
		if gaps = echoGaps; !answers {
			continue
		}
		timed, cancel := context.WithTimeout(ctx, callTimeout)
		accepts := p.client.Accepts(timed, addr)
		cancel()
		timed, cancel = context.WithTimeout(ctx, echoTimeout)
		_, err := echoMethod.Call(timed, p.client, addr, new(make([]byte, echoBytes)))
		cancel()
		if rpc.CodeOf(err) == rpc.Unavailable { // Any other refusal has come through, as from a node that takes less.
			gaps = 1
			continue
		}
		p.mu.Lock()
		if w.unechoed = (time.Time{}); accepts {
			w.link.pass()
		} else {
			w.link.raise()
		}
		p.mu.Unlock()
	}
}

// examineNeighbour asks for an echo from the next node that is up.
func (g *Group) examineNeighbour() {
	live := g.Live()
	if i := slices.IndexFunc(live, func(m Member) bool { return m.ID == g.disk.id }); i >= 0 {
		g.peers.examine(live[(i+1)%len(live)])
	}
}

func (p *peers) examine(members ...Member) {
	p.each(members, func(w *watch) { wait.Wake(w.examine) })
}

// noteLosses raises suspicion of the links to these addresses or names. A machine that is off loses packets too, and is merely down.
func (p *peers) noteLosses(lossy []string) {
	if len(lossy) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, w := range p.watches {
		if (w.up() || w.spokeLately()) && (slices.Contains(lossy, addr) || slices.Contains(lossy, w.word().Name)) {
			w.link.raise()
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

// choked reports whether echoes have long failed while probes did not. The caller holds mu.
func (p *peers) choked(w *watch) bool {
	return !w.unechoed.IsZero() && time.Since(w.unechoed) > p.echoPatience
}

// heedEchoes returns what the outcome of a probe counts as. The caller holds mu.
func (p *peers) heedEchoes(w *watch, outcome error) error {
	if p.choked(w) {
		return errChoked
	}
	if outcome != nil { // Then size is not what keeps the echo away.
		w.unechoed = time.Time{}
	}
	return outcome
}

// chokedMembers returns those that still call this node, and whose echoes have long failed.
func (p *peers) chokedMembers() (names []string) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, w := range p.watches {
		if p.choked(w) && w.spokeLately() {
			names = append(names, w.word().Name)
		}
	}
	return names
}
