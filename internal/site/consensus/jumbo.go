package consensus

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// A path may carry probes, which are small, and lose the largest packets, and so every shard. A node therefore
// also has each other node echo a jumbo frame's worth. While that fails, its probes of that node count as failed.
const (
	echoBytes = 10 << 10
	// echoGaps is the time between echoes, in gaps between probes.
	echoGaps = 25
	// echoTimeout lets a kernel with tcp_mtu_probing find a smaller size, which takes it about 7 seconds each way.
	echoTimeout = 18 * time.Second
	// echoPatience leaves time for another echo, after one that took a connection which had died in silence.
	echoPatience = echoTimeout + 2*time.Second
)

var (
	echoMethod = rpc.Method[[]byte, []byte]{Path: "/consensus/echo", Allow: rpc.SiteNodes, MaxBytes: 2 * echoBytes, Prompt: true}
	errChoked  = errors.New("large packets are lost")
)

func serveEcho(_ context.Context, padding *[]byte) (*[]byte, error) { return padding, nil }

// echo keeps w.unechoed up to date.
func (p *peers) echo(ctx context.Context, addr string, w *watch) {
	for gaps := 1; wait.Sleep(ctx, time.Duration(gaps)*p.probeGap()); {
		p.mu.Lock()
		answers := w.up() || p.choked(w)
		if answers && w.unechoed.IsZero() {
			w.unechoed = time.Now()
		}
		p.mu.Unlock()
		if gaps = echoGaps; !answers {
			continue
		}
		timed, cancel := context.WithTimeout(ctx, echoTimeout)
		_, err := echoMethod.Call(timed, p.client, addr, new(make([]byte, echoBytes)))
		cancel()
		if err != nil {
			gaps = 1
			continue
		}
		p.mu.Lock()
		w.unechoed = time.Time{}
		p.mu.Unlock()
	}
}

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
