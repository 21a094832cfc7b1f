package store

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/wait"
)

// reviews shares the calls for reviews among concurrent callers.
type reviews struct {
	// A round of quick asks every node, and last has its answers.
	quick wait.Rounds
	last  atomic.Pointer[answers]
	// patient has a *wait.Rounds for each node that anyone has waited for.
	patient sync.Map
}

// answers has an entry for each node that was asked. It is nil if the node has made its review.
type answers map[uint64]error

var errSilent = rpc.Errorf(rpc.Busy, "a node has yet to review its shards")

// isDead reports whether an answer says that the node has died or is starting.
func isDead(answer error) bool { return rpc.CodeOf(answer) == rpc.Unavailable }

// view returns the picture in which only the nodes that have made their reviews are up.
func (a answers) view(v *roster.View) *roster.View {
	heard := make(map[uint64]bool, len(a))
	for node, err := range a {
		heard[node] = err == nil
	}
	return v.Only(heard)
}

// failures returns the answers of the nodes that live, and have made no review.
func (a answers) failures() (failed []error) {
	for _, err := range a {
		if err != nil && !isDead(err) {
			failed = append(failed, err)
		}
	}
	return failed
}

// Review has the nodes look into every shard file that they have reason to suspect.
// What they find is in the site's log when it returns.
// Concurrent callers share one call to each node.
//
// One node may fail to answer in time. Whatever it hides, a pack that still
// seems to have a spare can be read.
func (h *Health) Review(ctx context.Context) error {
	_, err := h.review(ctx)
	return err
}

func (h *Health) review(ctx context.Context) (answers, error) {
	enough := func(a answers) bool { return len(a.failures()) <= 1 }
	a, err := h.quickReview(ctx)
	if err == nil && !enough(a) {
		a, err = h.patientReview(ctx, a, enough)
	}
	if err == nil && !enough(a) {
		return nil, rpc.Errorf(rpc.Busy, "two nodes could not vouch for their shards: %w", a.failures()[0])
	}
	return a, err
}

// Witnesses is Review for one who will rely on the nodes. It returns a picture in which only those
// that answered are up. It waits for slow ones if the picture would be enough only with them.
func (h *Health) Witnesses(ctx context.Context, enough func(*roster.View) bool) (*roster.View, error) {
	a, err := h.quickReview(ctx)
	if err == nil && !enough(a.view(h.roster.View())) && enough(h.roster.View()) {
		a, err = h.patientReview(ctx, a, func(a answers) bool { return enough(a.view(h.roster.View())) })
	}
	if err != nil {
		return nil, err
	}
	return a.view(h.roster.View()), nil
}

// quickReview asks every node that is up. Once most have answered, the others get only so much patience.
func (h *Health) quickReview(ctx context.Context) (answers, error) {
	err := h.reviews.quick.Do(ctx, func() error {
		nodes := h.roster.View().Where(func(n *roster.Node) bool { return n.Up })
		var impatience <-chan time.Time
		a := answers{}
		err := a.gather(ctx, nodes, func(ctx context.Context, n *roster.Node) error { return h.askForReview(ctx, n, true) }, func(left int) <-chan time.Time {
			if impatience == nil && 2*left <= len(nodes) {
				impatience = time.After(roster.Patience)
			}
			return impatience
		})
		if err == nil {
			h.reviews.last.Store(&a)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return *h.reviews.last.Load(), nil
}

// patientReview asks again the living nodes that have made no review, and waits only until enough have.
func (h *Health) patientReview(ctx context.Context, quick answers, enough func(answers) bool) (answers, error) {
	a, limit := maps.Clone(quick), time.After(2*keeper.ReviewLimit)
	nodes := h.roster.View().Where(func(n *roster.Node) bool {
		err, asked := a[n.ID]
		return n.Up && (!asked || err != nil && !isDead(err))
	})
	return a, a.gather(ctx, nodes, func(ctx context.Context, n *roster.Node) error {
		shared, _ := h.reviews.patient.LoadOrStore(n.ID, new(wait.Rounds))
		return shared.(*wait.Rounds).Do(ctx, func() error { return h.askForReview(ctx, n, false) })
	}, func(int) <-chan time.Time {
		if enough(a) {
			return time.After(0)
		}
		return limit
	})
}

// gather asks the nodes at once, and notes their answers. Before each wait it asks until when, and says how many are left.
func (a answers) gather(ctx context.Context, nodes []*roster.Node, ask func(context.Context, *roster.Node) error, until func(left int) <-chan time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node uint64
		err  error
	}
	came := make(chan answer, len(nodes))
	for _, n := range nodes {
		a[n.ID] = errSilent
		go func() { came <- answer{n.ID, ask(ctx, n)} }()
	}
	for left := len(nodes); left > 0; left-- {
		select {
		case <-until(left):
			return ctx.Err()
		case next := <-came:
			a[next.node] = next.err
		}
	}
	return ctx.Err()
}

func (h *Health) askForReview(ctx context.Context, n *roster.Node, hasty bool) error {
	bound, cancel := n.BindFor(ctx, 2*keeper.ReviewLimit)
	defer cancel()
	_, err := keeper.Review.Call(bound, h.client, n.Addr, &keeper.ReviewRequest{Hasty: hasty})
	if isDead(err) && ctx.Err() == nil {
		h.roster.PollNow(n.ID)
	}
	return err
}
