package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

// badShards has nodes find bad shards while the gate's claims are on their way to the log.
func badShards(d dice, p *Plan) {
	small(d, p, pick(d, 1, 1, 2))
	p.Nodes, p.Disturbers = pick(d, 3, 3, 4), 1
	p.Operations, p.Moves = []string{"rotate", "restore", "forget", "gc"}, []string{"status"}
	p.Faults, p.Disturbances = nil, []string{"late-claims"}
}

// lateClaims records a shard of a recent pack as bad, just before most of the gate's proposals. It leaves each pack readable.
func (h *hardware) lateClaims(ctx context.Context, site int) {
	defer h.suspend(site, "repair")()
	defer h.lay(site, func(node *program, at *tally) {
		if !strings.Contains(at.File, "snapshots/gate/") || at.Effect != "Propose" || rand.N(5) == 0 {
			return
		}
		var p *packtable.Pack
		node.group.Look(func(r kv.Reader) { p = packtable.Get(r, packtable.Summarize(r).Last-rand.N[uint64](3)) })
		if p == nil || len(p.Shape().Holders) <= p.Code().Data {
			return
		}
		holders := p.Shape().Holders
		victim := holders[rand.N(len(holders))]
		name := p.Name(slices.IndexFunc(p.Shards, func(s packtable.Shard) bool { return s.Node == victim }))
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = packtable.MarkBad.Propose(ctx, node.group, &[]shard.Name{name}) // A fault may fail.
	})()
	wait.Sleep(ctx, aWhile()+5*time.Second)
}
