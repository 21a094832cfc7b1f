package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// aWhile is mostly longer than an election, and at times longer than a node keeps its vote, or a pin lasts.
func aWhile() time.Duration {
	return time.Second + rand.N(time.Duration([]int{2, 2, 4, 4, 8, 8, 20, 45}[rand.N(8)])*time.Second)
}

// freeze stops a node.
func (h *hardware) freeze(ctx context.Context, node *program) {
	defer node.stop()()
	wait.Sleep(ctx, aWhile())
}

// overtake holds one step back until others have got ahead of it, and has it land in the middle of theirs.
// Mostly the first is a proposal and its whole node is stopped, so that another takes over the same work.
func (h *hardware) overtake(ctx context.Context, site int) {
	proposal := rand.N(5) > 0
	first := h.hold(ctx, site, 2*aimFor, func(_ *program, at *tally) bool {
		return (!proposal || at.Effect == "Propose") && h.hits(at, 2)
	})
	if first == nil {
		return
	}
	resume := func() {}
	if rand.N(4) > 0 {
		resume = first.node.stop()
	}
	// The second is any step of the same work, the next time that it comes, or else any at all a while later.
	rival := h.rivalOf(first.tally)
	match := func(_ *program, at *tally) bool { return at == rival }
	if rand.N(4) == 0 {
		wait.Sleep(ctx, aWhile())
		match = func(_ *program, at *tally) bool { return h.hits(at, 1) }
	}
	second := h.hold(ctx, site, 3*aimFor/2, match)
	// The node of the second goes on, since the first may need it.
	defer second.release()
	first.release()
	resume()
	if second != nil {
		wait.Sleep(ctx, rand.N(time.Second))
	}
}

// rivalOf chooses a step that the same activity takes about as often as the given one, or more. Mostly
// it is in the activity's own package, since the many steps below one call are all the same moment to that.
func (h *hardware) rivalOf(first *tally) *tally {
	anywhere := rand.N(4) == 0
	rivals := slices.DeleteFunc(slices.Clone(h.steps[first.activity]), func(other *tally) bool {
		return other != first && (2*other.passes < first.passes || !anywhere && !other.own())
	})
	return rivals[rand.N(len(rivals))]
}

// lag holds up single goroutines just before they act, while the rest of their node goes on.
func (h *hardware) lag(ctx context.Context, site int) {
	until := time.Now().Add(aWhile() + 3*time.Second)
	defer h.lay(site, func(node *program, at *tally) {
		if h.hits(at, 3) {
			delay := min(aWhile(), time.Until(until))
			h.say("%s lags %v at %v", node.name, delay.Round(time.Millisecond), at.step)
			node.site.stall(at.step, func() { time.Sleep(delay) })
		}
	})()
	wait.Sleep(ctx, time.Until(until))
}

// suspend holds an activity up at all of a site's nodes, until resume is called. It holds
// either all of its steps or only some, so that the site goes on promising what it doesn't do.
func (h *hardware) suspend(site int, activity string) (resume func()) {
	h.say("%s is held up at site %d", activity, site)
	resumed, percent, held := make(chan struct{}), []int{10, 30, 100}[rand.N(3)], map[*tally]bool{}
	remove := h.lay(site, func(_ *program, at *tally) {
		// Not further down, where it may hold locks that the others need.
		if at.activity != activity || !at.own() {
			return
		}
		if _, decided := held[at]; !decided {
			held[at] = rand.N(100) < percent
		}
		if held[at] {
			<-resumed
		}
	})
	return func() {
		remove()
		close(resumed)
	}
}

// starve holds up one whole activity, such as repair, so that the site meets other faults before that has done its work.
func (h *hardware) starve(ctx context.Context, site int) {
	among := h.focus
	if len(among) == 0 || rand.N(4) == 0 {
		among = activities
	}
	defer h.suspend(site, among[rand.N(len(among))])()
	wait.Sleep(ctx, aWhile()+aWhile())
}

// hang has the transfers of one site stand still, with every connection open, until the load
// is over. In a mesh of three it lasts until the other two have each other's snapshots.
func (h *hardware) hang(ctx context.Context, site int) {
	defer h.suspend(site, "replicate")()
	wait.Sleep(ctx, time.Until(h.loadEnds.Add(5*time.Second)))
	if len(h.sites) == 3 {
		h.awaitOthers(ctx, site)
	}
}

// keepPending has the sites fetch only the manifests that collection asks for, until the load is over.
func (h *hardware) keepPending(ctx context.Context, _ int) {
	resumed := make(chan struct{})
	defer close(resumed)
	for site := range h.sites {
		defer h.lay(site, func(_ *program, at *tally) {
			if strings.HasSuffix(at.File, "replicate/check.go") || strings.HasSuffix(at.File, "replicate/news.go") {
				<-resumed
			}
		})()
	}
	wait.Sleep(ctx, time.Until(h.loadEnds))
}

// lateReliance holds uploads up between finding chunks in the site's packs and recording that they rely on those.
func (h *hardware) lateReliance(ctx context.Context, site int) {
	until := time.Now().Add(aWhile() + 10*time.Second)
	defer h.lay(site, func(_ *program, at *tally) {
		if strings.HasSuffix(at.File, "/lacking.go") && at.Effect == "Propose" {
			time.Sleep(time.Until(until))
		}
	})()
	wait.Sleep(ctx, time.Until(until))
}

// awaitOthers demands that two sites of three get each other's snapshots without the third.
func (h *hardware) awaitOthers(ctx context.Context, site int) {
	for deadline := time.Now().Add(2 * settle); wait.Sleep(ctx, time.Second); {
		id, lacks := h.watcher.Lacking((site+1)%3, (site+2)%3)
		if !lacks {
			return
		}
		if time.Now().After(deadline) {
			h.watcher.Violate(checker.Converges, "snapshot %.16s does not get from one site to another while the transfers of a third hang", id)
			return
		}
	}
}

// pauseHost stops a command in the middle of its work.
func (h *hardware) pauseHost(ctx context.Context, site int) (arguments string, lasted time.Duration) {
	h.aim(ctx, site)
	if running := h.sites[site].commands; len(running) > 0 {
		command := running[rand.N(len(running))]
		defer command.stop()()
		began := time.Now()
		wait.Sleep(ctx, aWhile())
		return strings.Join(command.args, " "), time.Since(began)
	}
	return "", 0
}
