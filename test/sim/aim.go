package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/sim/point"
	"github.com/meshvault/meshvault/test/sim/process"
)

const (
	// aimFor is how long a fault waits for its moment.
	aimFor = 4 * time.Second
	// A proposal, and any step of a run's focus, is so many times as likely to be struck as another.
	proposalWeight, focusWeight = 8, 30
)

// activities are the packages whose loops and handlers set work going.
var activities = []string{"front", "collect", "repair", "keeper", "verify", "index", "replicate", "gossip", "expiry", "retention", "membership", "pin"}

// handingOver is one more, which only runs under placement rules.
const handingOver = "surplus"

// housekeeping is the activity of whatever serves none of those, such as Raft and the probes.
const housekeeping = "consensus"

// step is an effect in the course of one activity. Storage serves many, and a write
// for a collection is another moment than the same write for a backup.
type step struct {
	*point.Point
	activity string
}

func (s step) String() string { return fmt.Sprintf("%v for %s", s.Point, s.activity) }

// own reports whether the step is in its activity's own package.
func (s step) own() bool { return path.Base(path.Dir(s.File)) == s.activity }

// activityOfCaller returns the outermost activity on the stack.
func activityOfCaller() string {
	pcs := make([]uintptr, 128)
	activity := housekeeping
	for frames, more := runtime.CallersFrames(pcs[:runtime.Callers(0, pcs)]), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if folder := path.Base(path.Dir(frame.File)); (slices.Contains(activities, folder) || slices.Contains(bucketActivities, folder) || folder == handingOver) && strings.Contains(frame.Function, "meshvault/internal/") {
			activity = folder
		}
	}
	return activity
}

// tally counts how often the nodes have come to a step.
type tally struct {
	step
	passes, weight float64
}

// trap waits for a node of a site to come to a step.
type trap struct {
	// spring is called on the node's own goroutine, before the effect.
	spring func(node *program, at *tally)
}

// sniper lets faults strike between a decision and its effect.
type sniper struct {
	w *world
	// focus holds the activities that this run's faults prefer.
	focus []string
	// byStack finds a step's tally without a look at the stack's frames.
	byStack map[uint64]*tally
	tallies map[step]*tally
	// steps holds those of each activity that have been passed, and weight is the sum for all.
	steps  map[string][]*tally
	weight float64
}

func newSniper(w *world, focus []string) *sniper {
	s := &sniper{w: w, focus: focus, byStack: map[uint64]*tally{}, tallies: map[step]*tally{}, steps: map[string][]*tally{}}
	point.BeforeEffect = func(at *point.Point) {
		node := w.running[process.Current()]
		if node == nil || node.site.twin {
			return
		}
		t := s.tallyOf(at)
		t.passes++
		for _, trap := range node.site.traps {
			trap.spring(node, t)
		}
	}
	return s
}

func (s *sniper) tallyOf(at *point.Point) *tally {
	stack := process.Stack()
	if t := s.byStack[stack]; t != nil && t.Point == at {
		return t
	}
	here := step{at, activityOfCaller()}
	if s.tallies[here] == nil {
		t := &tally{step: here, weight: 1}
		if at.Effect == "Propose" {
			t.weight *= proposalWeight
		}
		if slices.Contains(s.focus, here.activity) {
			t.weight *= focusWeight
		}
		s.tallies[here] = t
		s.steps[here.activity] = append(s.steps[here.activity], t)
		s.weight += t.weight
	}
	s.byStack[stack] = s.tallies[here]
	return s.tallies[here]
}

// hits decides whether to strike now, so that a site is struck about perSecond times a second, and at
// a step that is passed once a minute as often as at one in a hot loop.
func (s *sniper) hits(at *tally, perSecond float64) bool {
	passesPerSecond := at.passes / float64(len(s.w.sites)) / (time.Since(s.w.began).Seconds() + 1)
	return rand.Float64()*passesPerSecond < perSecond*at.weight/s.weight
}

// lay sets a trap until remove is called.
func (s *sniper) lay(site int, spring func(*program, *tally)) (remove func()) {
	t, in := &trap{spring}, s.w.sites[site]
	in.traps = append(slices.Clip(in.traps), t)
	return func() {
		t.spring = func(*program, *tally) {}
		in.traps = slices.DeleteFunc(slices.Clone(in.traps), func(other *trap) bool { return other == t })
	}
}

// catch is a goroutine of a node that is being held before a step.
type catch struct {
	node *program
	*tally
	released chan struct{}
	// linger has it wait for an instant after its release, so that a fault can strike first.
	linger bool
}

// release lets the goroutine go on.
func (c *catch) release() {
	if c != nil {
		close(c.released)
	}
}

// hold waits until a goroutine comes to a step that matches, and holds it. It returns nil if none does in time.
func (s *sniper) hold(ctx context.Context, site int, within time.Duration, match func(*program, *tally) bool) (caught *catch) {
	sprung := make(chan struct{})
	defer s.lay(site, func(p *program, at *tally) {
		if caught == nil && match(p, at) {
			caught = &catch{node: p, tally: at, released: make(chan struct{})}
			s.w.say("%s is at %v", p.name, at.step)
			close(sprung)
			p.site.stall(at.step, func() { <-caught.released })
			if caught.linger {
				time.Sleep(time.Nanosecond)
			}
		}
	})()
	select {
	case <-sprung:
	case <-time.After(within):
	case <-ctx.Done():
	}
	return caught
}

// aim waits for a node to be about to act, and returns it, or else nil. It has not acted until the caller next waits for a time.
func (s *sniper) aim(ctx context.Context, site int) *program {
	caught := s.hold(ctx, site, aimFor, func(_ *program, at *tally) bool { return s.hits(at, 1) })
	if caught == nil {
		return nil
	}
	caught.linger = true
	caught.release()
	wait.Wake(s.w.sites[site].struck)
	return caught.node
}

func (s *sniper) Aim(ctx context.Context, site int) string {
	// At times it follows hard on a disturbance, before the site has noticed that.
	if rand.N(3) == 0 {
		wait.Nap(ctx, aimFor, s.w.sites[site].struck)
		wait.Sleep(ctx, rand.N(time.Second))
		return ""
	}
	if node := s.aim(ctx, site); node != nil {
		return node.host.Address
	}
	return ""
}
