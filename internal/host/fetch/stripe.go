package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

const (
	// A share that is on its way is looked at once in each shareCheck, to see whether it is overdue.
	shareCheck = 50 * time.Millisecond
	// An idle link gets the next share while the others have at least probeAmong, however slow it was. It may have improved.
	probeAmong = 8
	// A site that was given up is asked again after reviveAfter.
	reviveAfter = 30 * time.Second
)

// stripe reads from the host's own site while that serves. Otherwise it reads from all distant sites at once: each share of
// a request goes where it would arrive first, which keeps every link full and has them end together. See journal/restore-from-all-sites.md.
type stripe struct {
	sites *Sites
	// mu is that of the Links.
	mu    *sync.Mutex
	links []*link
	// lifetime ends the requests that nobody waits for any more.
	lifetime context.Context
}

// Stripe has s use all links at once, until lifetime ends. sites are those of its sources, and root is the snapshot's.
func (s *Sites) Stripe(lifetime context.Context, links *Links, sites []*client.Site, root chunk.Name) {
	if len(sites) > 1 {
		s.stripeOver(lifetime, links, links.to(sites), root)
	}
}

func (s *Sites) stripeOver(lifetime context.Context, all *Links, links []*link, root chunk.Name) {
	s.striped.Store(&stripe{s, &all.mu, links, lifetime})
	context.AfterFunc(lifetime, func() { s.striped.Store(nil) })
	s.revive(lifetime, root, reviveAfter)
}

// Home returns the index of the site that gets all requests for now, or -1 if they are spread.
func (s *Sites) Home() int {
	if st := s.striped.Load(); st != nil {
		return st.home()
	}
	return 0
}

// home returns the first site that is not distant and serves, or -1.
func (st *stripe) home() int {
	for i, l := range st.links {
		if roundTrip, known := l.distance(); known && roundTrip == 0 && st.sites.last(i).err == nil {
			return i
		}
	}
	return -1
}

// Get leaves out what it can't get. Sites.inTurn then tries harder, and says why.
func (st *stripe) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	if i := st.home(); i >= 0 {
		if data, ok := st.ask(ctx, i, names); ok || ctx.Err() != nil {
			return data, nil
		}
	}
	st.mu.Lock()
	greetAll(ctx, st.links)
	st.mu.Unlock()
	return inParts(len(names), evenly(names), func(p *part) ([][]byte, error) { return st.share(ctx, p.names), nil })
}

func (st *stripe) ask(ctx context.Context, i int, names []chunk.Name) (data [][]byte, ok bool) {
	data, err := st.sites.ask(ctx, i, names)
	if err != nil && ctx.Err() == nil {
		st.sites.note(i, outcome{err, time.Now()})
	}
	return data, err == nil
}

// request is a share at one site.
type request struct {
	site      int
	began     time.Time
	roundTrip time.Duration
	// Links.mu guards the rest until it has ended. ok says that data has every chunk.
	ended, ok bool
	data      [][]byte
}

// share returns the first whole answer of any site. It asks a further one whenever the last has failed, or is overdue.
func (st *stripe) share(ctx context.Context, names []chunk.Name) [][]byte {
	answers := make(chan *request, len(st.links))
	check := time.NewTicker(shareCheck)
	defer check.Stop()
	var made []*request
	for running := 0; ; {
		if r, among := st.next(made); r != nil {
			made, running = append(made, r), running+1
			go func() {
				st.run(ctx, r, among, names)
				answers <- r
			}()
		} else if running == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-check.C:
		case r := <-answers:
			if running--; r.ok {
				return r.data
			}
		}
	}
}

// next returns the request that should follow those made for a share, if any, and how many its link has with it.
func (st *stripe) next(made []*request) (r *request, among int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	var last *request
	if len(made) > 0 && !made[len(made)-1].failed() {
		last = made[len(made)-1]
	}
	r, expected := st.best(made)
	if r == nil || last != nil && (last.ended || time.Since(last.began) < 2*(expected+last.roundTrip)) {
		return nil, 0
	}
	if last != nil {
		st.links[last.site].stalled = true
	}
	l := st.links[r.site]
	l.flying++
	return r, l.flying
}

// failed needs Links.mu.
func (r *request) failed() bool { return r.ended && !r.ok }

// best returns a request to the site that would answer first, of those that have not been asked. A stalled link comes last.
func (st *stripe) best(made []*request) (best *request, soonest time.Duration) {
	flying, bestRank := 0, 0
	for _, l := range st.links {
		flying += l.flying
	}
	for i, l := range st.links {
		roundTrip, known := l.distance()
		if !known || st.sites.last(i).err != nil || slices.ContainsFunc(made, func(r *request) bool { return r.site == i }) {
			continue
		}
		expected, rank := l.expected(roundTrip), 1
		if l.stalled {
			rank = 2
		} else if l.flying == 0 && flying >= probeAmong && len(made) == 0 {
			rank = 0
		}
		if best == nil || rank < bestRank || rank == bestRank && expected < soonest {
			best, soonest, bestRank = &request{site: i, began: time.Now(), roundTrip: roundTrip}, expected, rank
		}
	}
	return best, soonest
}

// run goes on when another site has answered. The request then keeps new ones from a silent site until that is given up,
// and shows how slow a slow one is.
func (st *stripe) run(ctx context.Context, r *request, among int, names []chunk.Name) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // It keeps the reader's place.
	defer cancel()
	defer context.AfterFunc(st.lifetime, cancel)()
	data, ok := st.ask(ctx, r.site, names)
	whole := ok && !slices.ContainsFunc(data, func(chunk []byte) bool { return chunk == nil })
	st.mu.Lock()
	defer st.mu.Unlock()
	r.data, r.ok, r.ended = data, whole, true
	l := st.links[r.site]
	l.flying, l.stalled = l.flying-1, false
	if whole {
		l.learn(time.Since(r.began)-r.roundTrip, among)
	} else if ok { // A damaged site may be quick to say so, which must not win it the next shares.
		l.learn(time.Second, 1)
	}
}
