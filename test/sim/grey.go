package sim

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/drill"
	"github.com/meshvault/meshvault/test/sim/network"
)

// grey has nodes half work, while others crash and go back in time.
func grey(d dice, p *Plan) {
	small(d, p, 1)
	p.Nodes, p.Disturbers, p.Hosts = pick(d, 3, 3, 4, 5, 6), pick(d, 1, 1, 2), 1
	p.Operations = append(d.some(50, "hold", "gc", "check"), "restore", "forget")
	p.Faults = d.some(20, "kill", "old-disk", "empty-disk", "power-cut-site")
	p.Disturbances = append(d.some(60, "lose-large-packets", "lose-calls", "stutter", "slow-disk"), "lose-packets")
}

// greyDisturbances are only in that world, so that the seeds of the others keep their faults.
func (h *hardware) greyDisturbances() []drill.Disturbance {
	losing := func(name string, loses func(outward bool, bytes int) bool) drill.Disturbance {
		return drill.Disturbance{Name: name, Effect: checker.NodeHurt, Run: h.atNode(func(ctx context.Context, node *program) {
			d, address := aWhile(), node.host.Address
			h.network.Lose(d, func(from, to *network.Host, bytes int) bool {
				return (from.Address == address || to.Address == address) && loses(from.Address == address, bytes)
			})
			wait.Sleep(ctx, d)
		})}
	}
	return []drill.Disturbance{
		losing("lose-packets", func(bool, int) bool { return rand.N(100) < 30 }),
		losing("lose-large-packets", func(_ bool, bytes int) bool { return bytes > 11_000 }),
		losing("lose-calls", func(outward bool, bytes int) bool { return outward && bytes == 0 }),
		{Name: "stutter", Effect: checker.NodeDown, Run: h.atNode(h.stutter)},
	}
}

// stutter lets a node run only for moments, as on a machine that swaps.
func (h *hardware) stutter(ctx context.Context, node *program) {
	pause := 250*time.Millisecond + rand.N(700*time.Millisecond)
	for until := time.Now().Add(aWhile()); time.Now().Before(until) && wait.Sleep(ctx, 20*time.Millisecond); {
		resume := node.stop()
		wait.Sleep(ctx, pause)
		resume()
	}
}
