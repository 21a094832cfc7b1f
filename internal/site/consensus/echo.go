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
	// echoPackets is how many of its link's largest packets an echo would fill. One then leaves whole, even while the window is small.
	echoPackets = 2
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
	echoMethod = rpc.Method[[]byte, []byte]{Path: "/consensus/echo", Allow: rpc.SiteNodes, MaxBytes: (echoPackets + 1) << 16, Prompt: true}
	errChoked  = errors.New("its large packets to or from most nodes are lost; check the network's MTU")
)

func serveEcho(_ context.Context, padding *[]byte) (*[]byte, error) { return padding, nil }

// echo keeps w.echoAwaited up to date, and clears the link of suspicion.
func (p *peers) echo(ctx context.Context, addr string, w *watch) {
	for gaps := 1; wait.Nap(ctx, time.Duration(gaps)*p.probeGap(), w.examine); {
		p.mu.Lock()
		answers := w.up() || p.choked(w)
		if answers && w.echoAwaited.IsZero() {
			w.echoAwaited = time.Now()
		}
		p.mu.Unlock()
		if gaps = echoGaps; !answers {
			continue
		}
		began := time.Now()
		timed, cancel := context.WithTimeout(ctx, callTimeout)
		accepts := p.client.Accepts(timed, addr)
		cancel()
		timed, cancel = context.WithTimeout(ctx, echoTimeout)
		_, err := echoMethod.Call(timed, p.client, addr, new(make([]byte, echoPackets*p.client.LargestPacket(addr))))
		cancel()
		if rpc.CodeOf(err) == rpc.Unavailable { // Any other refusal has come through, as from a node that takes less.
			gaps = 1
			continue
		}
		p.mu.Lock()
		if w.echoAwaited = (time.Time{}); accepts {
			w.link.pass()
		} else if began.After(w.returned) {
			w.link.raise()
		}
		p.mu.Unlock()
	}
}

// examineNeighbour asks for an echo from the next node that is up.
func (g *Group) examineNeighbour() {
	live := g.Live()
	if i := slices.IndexFunc(live, func(m Member) bool { return m.ID == g.disk.id.Load() }); i >= 0 {
		g.peers.examine(live[(i+1)%len(live)])
	}
}

func (p *peers) examine(members ...Member) {
	p.each(members, func(w *watch) { wait.Wake(w.examine) })
}

// choked reports whether echoes have long failed while probes did not. The caller holds mu.
func (p *peers) choked(w *watch) bool {
	return !w.echoAwaited.IsZero() && time.Since(w.echoAwaited) > p.echoPatience
}

// weighEchoes returns what the outcome of a probe counts as. The caller holds mu.
func (p *peers) weighEchoes(w *watch, outcome error) error {
	if p.choked(w) {
		return errChoked
	}
	if outcome != nil { // Then size is not what keeps the echo away.
		w.echoAwaited = time.Time{}
	}
	return outcome
}

// mostChoked reports whether the echoes of most other nodes have long failed, and not just those of one.
func (p *peers) mostChoked() bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	choked := 0
	for _, w := range p.watches {
		if p.choked(w) {
			choked++
		}
	}
	return choked > 1 && 2*choked > len(p.watches)
}
