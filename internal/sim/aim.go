package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/sim/point"
	"github.com/meshvault/meshvault/internal/sim/process"
)

const (
	// aimFor is how long a fault waits for its moment.
	aimFor = 4 * time.Second
	// A proposal, and any effect in a run's focus, is so many times as likely to be struck as another.
	proposalWeight, focusWeight = 8, 30
)

// trap waits for a node of a site to come to a point.
type trap struct {
	// spring is called on the node's own goroutine, before the effect.
	spring func(node *program, at *point.Point)
}

// sniper lets faults strike between a decision and its effect.
type sniper struct {
	w *world
	// focus is the folder below internal/ that this run's faults prefer, or is empty.
	focus string
	// total is the weight of the effects that have been passed, and seen holds those.
	total float64
	seen  map[*point.Point]bool
}

func newSniper(w *world, focus string) *sniper {
	s := &sniper{w: w, focus: focus, seen: map[*point.Point]bool{}}
	point.BeforeEffect = func(at *point.Point) {
		if !s.seen[at] {
			s.seen[at], s.total = true, s.total+s.weight(at)
		}
		if node := w.running[process.Current()]; node != nil && len(node.site.traps) > 0 {
			for _, t := range slices.Clone(node.site.traps) {
				t.spring(node, at)
			}
		}
	}
	return s
}

func (s *sniper) weight(at *point.Point) float64 {
	weight := 1.0
	if at.Effect == "Propose" {
		weight *= proposalWeight
	}
	if s.focus != "" && strings.HasPrefix(at.File, s.focus) {
		weight *= focusWeight
	}
	return weight
}

// hits decides whether to strike now, so that a site is struck about perSecond times a
// second, and at a point that is passed once a minute as often as at one in a hot loop.
func (s *sniper) hits(at *point.Point, perSecond float64) bool {
	passesPerSecond := float64(at.Passes) / float64(len(s.w.sites)) / (time.Since(s.w.began).Seconds() + 1)
	return rand.Float64()*passesPerSecond < perSecond*s.weight(at)/s.total
}

// lay sets a trap until remove is called.
func (s *sniper) lay(site int, spring func(*program, *point.Point)) (remove func()) {
	t, in := &trap{spring}, s.w.sites[site]
	in.traps = append(in.traps, t)
	return func() { in.traps = slices.DeleteFunc(in.traps, func(other *trap) bool { return other == t }) }
}

// await waits until a node comes to a point that matches, and keeps it there for an
// instant. It returns nil if none does in time.
func (s *sniper) await(ctx context.Context, site int, within time.Duration, match func(*program, *point.Point) bool) (node *program, at *point.Point) {
	sprung := make(chan struct{})
	defer s.lay(site, func(p *program, here *point.Point) {
		if node == nil && match(p, here) {
			node, at = p, here
			close(sprung)
			time.Sleep(time.Nanosecond)
		}
	})()
	select {
	case <-sprung:
		s.w.say("%s is at %v", node.name, at)
	case <-time.After(within):
	case <-ctx.Done():
	}
	return node, at
}

func (s *sniper) aim(ctx context.Context, site int) (*program, *point.Point) {
	return s.await(ctx, site, aimFor, func(_ *program, at *point.Point) bool { return s.hits(at, 1) })
}

func (s *sniper) Aim(ctx context.Context, site int) string {
	if node, _ := s.aim(ctx, site); node != nil {
		return node.host.Address
	}
	return ""
}
