package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// power has nodes killed between a write and its sync, and later lose their power.
func power(d dice, p *Plan) {
	small(d, p, 1)
	p.Nodes, p.Disks, p.Hosts, p.Disturbers = pick(d, 3, 3, 4, 6), pick(d, 0, 2, 2, 2), 2, 1
	p.Unaudited = d.IntN(2) > 0
	p.Operations = append(d.some(50, "rotate", "restore", "hold", "check", "forget", "gc"), "restore")
	p.Faults, p.Disturbances = d.some(15, "power-cut", "kill", "lose-flash"), []string{"kill-then-cut"}
}

// killThenCut kills a site's nodes just before they all make the same sync, or some of them do. As with a real kill, their
// unsynced writes stay readable. They start again and work for a while, and then the power fails and takes those writes.
func (h *hardware) killThenCut(ctx context.Context, site int) {
	at := h.sites[site]
	victims := h.holdAtSync(ctx, site)
	for _, start := range mapOver(victims, (*service).kill) {
		start()
	}
	wait.Sleep(ctx, aWhile()+2*time.Second)

	var all []*service
	for _, p := range at.nodes {
		all = append(all, p.service)
	}
	starts := mapOver(all, (*service).crash)
	wait.Sleep(ctx, rand.N(time.Second))
	for _, start := range starts {
		start()
	}
}

func mapOver(nodes []*service, stop func(*service) (start func())) (starts []func()) {
	for _, v := range nodes {
		starts = append(starts, stop(v))
	}
	return starts
}

// holdAtSync chooses a sync that the nodes have been making, and returns the nodes that have come to it in time. They never make it.
func (h *hardware) holdAtSync(ctx context.Context, site int) (held []*service) {
	var syncs []*tally
	for _, activity := range append([]string{housekeeping}, activities...) {
		syncs = append(syncs, slices.DeleteFunc(slices.Clone(h.steps[activity]), func(t *tally) bool { return !strings.HasPrefix(t.Effect, "Sync") })...)
	}
	if len(syncs) == 0 {
		return nil
	}
	chosen, all, released := syncs[rand.N(len(syncs))], make(chan struct{}, 1), make(chan struct{})
	remove := h.lay(site, func(p *program, at *tally) {
		if at != chosen {
			return
		}
		if !slices.Contains(held, p.service) {
			h.say("%s is at %v", p.name, at.step)
			held = append(held, p.service)
		}
		if len(held) == len(p.site.nodes) {
			wait.Wake(all)
		}
		p.site.stall(at.step, func() { <-released })
		select {} // until it is killed
	})
	wait.Nap(ctx, aimFor, all)
	remove()
	close(released)
	time.Sleep(time.Nanosecond) // The stalls end.
	return held
}
