package collect

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// Each worker weighs one range of the packs, so the index is read once however large the store is:
//
//  1. All read their partitions, and post each entry to the worker that has its pack (post.go).
//  2. They post what their packs of patches need of other packs.
//  3. They send the leader a census, from which it knows how empty a pack must be to be chosen.
//  4. They send it the packs that are so empty.

// rowsAtOnce is how many packs a worker weighs in one look at the table, and about how many candidates it sends at once.
const rowsAtOnce = 1 << 13

// weighing is one reading of the index.
type weighing struct {
	// ID tells it from the session's others.
	ID    uint64
	Terms terms
	// Ends has the last number in the range of each active worker, in ascending order.
	Ends []packtable.Number
}

// rangeOf returns the place of the worker that has pack n, which is not beyond Terms.Last.
func (w *weighing) rangeOf(n packtable.Number) int {
	place, _ := slices.BinarySearch(w.Ends, n)
	return place
}

// packRange is a worker's part in a weighing. The lock of its tallies guards claims and taken too.
type packRange struct {
	weighing
	*tallies
	claims claims
	// A call may be delivered twice. So taken has the parcels that have come, and each step that posts any is taken once.
	taken             map[uint64]bool
	scanned, claimed  sync.Once
	result            *tallied
	scanErr, claimErr error
}

type rangeOrder struct {
	Weighing weighing
	Place    int
}

type scanOrder struct {
	ID         uint64
	Partitions partition.Set
}

// candidateOrder asks for the candidates up to Last, or up to the range's end if that is zero.
type candidateOrder struct {
	ID    uint64
	Level int
	Last  packtable.Number
}

// candidatePage has as Rest the Last of the next order, or zero at the end.
type candidatePage struct {
	Candidates []candidate
	Rest       packtable.Number
}

var (
	doTakeRange  = orderMethod[rangeOrder, rpc.Empty]("range")
	doScan       = orderMethod[scanOrder, tallied]("scan")
	doClaim      = orderMethod[uint64, rpc.Empty]("claim")
	doCensus     = orderMethod[uint64, findings]("census")
	doCandidates = orderMethod[candidateOrder, candidatePage]("candidates")
)

func (t *task) takeRange(_ context.Context, o rangeOrder) (*rpc.Empty, error) {
	before := t.session.packRange.Load()
	if before != nil && before.ID == o.Weighing.ID {
		return nil, nil
	}
	first := packtable.Number(1)
	if o.Place > 0 {
		first = o.Weighing.Ends[o.Place-1] + 1
	}
	own := &packRange{weighing: o.Weighing, tallies: t.newTallies(first, o.Weighing.Ends[o.Place]), claims: claims{}, taken: map[uint64]bool{}}
	t.session.packRange.CompareAndSwap(before, own)
	return nil, nil
}

func (s *session) rangeIn(id uint64) (*packRange, error) {
	if own := s.packRange.Load(); own != nil && own.ID == id {
		return own, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "a node has begun to weigh other packs")
}

func (t *task) postEntries(ctx context.Context, o scanOrder) (*tallied, error) {
	own, err := t.session.rangeIn(o.ID)
	if err != nil {
		return nil, err
	}
	own.scanned.Do(func() {
		own.result, own.scanErr = t.scan(ctx, o.Partitions, own.Terms.Last, func() counter { return t.newPost(&own.weighing) })
	})
	return own.result, own.scanErr
}

func (t *task) postClaims(ctx context.Context, id uint64) (*rpc.Empty, error) {
	own, err := t.session.rangeIn(id)
	if err != nil {
		return nil, err
	}
	own.claimed.Do(func() {
		p := t.newPost(&own.weighing)
		for last := own.last; last > 0 && ctx.Err() == nil; {
			var found []claim
			last = t.weighRows(own, last, func(_ kv.Reader, w weight) { found = slices.AppendSeq(found, own.Terms.claimsOf(w)) })
			for _, c := range found {
				p.claim(ctx, c)
			}
		}
		own.claimErr = p.flush(ctx)
	})
	return nil, own.claimErr
}

// weighRows shows some of a range's packs to visit, from last down. It returns where to go on, or zero at the end.
func (t *task) weighRows(own *packRange, last packtable.Number, visit func(kv.Reader, weight)) (rest packtable.Number) {
	t.Group.View(func(r kv.Reader, _ consensus.Position) {
		packs := packtable.Page(packtable.Down(r, own.first, last), rowsAtOnce)
		if len(packs) == 0 {
			return
		}
		lowest := packs[len(packs)-1].Number
		dependents := packtable.LastDependents(r, lowest, packs[0].Number)
		own.mu.Lock()
		defer own.mu.Unlock()
		for _, p := range packs {
			if counted := own.of(p.Number); counted != nil {
				w := counted.weigh(p)
				w.lastDependent = dependents[w.Pack]
				visit(r, w)
			}
		}
		if len(packs) == rowsAtOnce && lowest > own.first {
			rest = lowest - 1
		}
	})
	return rest
}

func (t *task) takeCensus(ctx context.Context, id uint64) (*findings, error) {
	own, err := t.session.rangeIn(id)
	if err != nil {
		return nil, err
	}
	found := &findings{}
	for last := own.last; last > 0 && ctx.Err() == nil; {
		last = t.weighRows(own, last, func(r kv.Reader, w weight) { own.Terms.account(r, w, own.claims[w.Pack], found) })
	}
	return found, ctx.Err()
}

func (t *task) findCandidates(ctx context.Context, o candidateOrder) (*candidatePage, error) {
	own, err := t.session.rangeIn(o.ID)
	if err != nil {
		return nil, err
	}
	page, unwanted := &candidatePage{Rest: own.last}, &findings{}
	if o.Last != 0 {
		page.Rest = o.Last
	}
	for page.Rest > 0 && len(page.Candidates) < rowsAtOnce && ctx.Err() == nil {
		page.Rest = t.weighRows(own, page.Rest, func(r kv.Reader, w weight) {
			if c, is := own.Terms.account(r, w, own.claims[w.Pack], unwanted); is && c.reaches(o.Level) {
				page.Candidates = append(page.Candidates, c)
			}
		})
	}
	return page, ctx.Err()
}

// weighed is what the leader has of a weighing.
type weighed struct {
	findings
	// candidates returns at least those that reach a level.
	candidates func(ctx context.Context, level int) ([]candidate, error)
}

// weigh has the workers weigh all packs.
func (k *coordinator) weigh(ctx context.Context, t terms) (*weighed, error) {
	if k.Group.Format() < 6 {
		return k.weighAtLeader(ctx, t)
	}
	all := weighing{ID: rand.Uint64(), Terms: t}
	k.Group.View(func(r kv.Reader, _ consensus.Position) { all.Ends = evenRanges(r, t.Last, len(k.active())) })
	err := k.forEachWorker(ctx, func(ctx context.Context, place int, w worker) error {
		_, err := send(ctx, k, w, doTakeRange, rangeOrder{all, place})
		return err
	})
	if err != nil {
		return nil, err
	}
	err = k.scanAll(ctx, func(ctx context.Context, w worker, share partition.Set) (*tallied, error) {
		return send(ctx, k, w, doScan, scanOrder{all.ID, share})
	})
	if err != nil {
		return nil, err
	}
	err = k.forEachWorker(ctx, func(ctx context.Context, _ int, w worker) error {
		_, err := send(ctx, k, w, doClaim, all.ID)
		return err
	})
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	found := &weighed{candidates: func(ctx context.Context, level int) ([]candidate, error) { return k.gather(ctx, all.ID, level) }}
	return found, k.forEachWorker(ctx, func(ctx context.Context, _ int, w worker) error {
		part, err := send(ctx, k, w, doCensus, all.ID)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			found.merge(part)
		}
		return err
	})
}

// evenRanges returns the ends of that many ranges, which have about equally many of the packs up to last. Some may be empty.
func evenRanges(r kv.Reader, last packtable.Number, count int) []packtable.Number {
	ends := make([]packtable.Number, count)
	ends[count-1] = last
	each, seen := int(packtable.Summarize(r).Packs)/count+1, 0
	for n := range packtable.NumbersDown(r, 0, last) {
		if seen++; seen%each == 0 && seen/each < count {
			ends[count-1-seen/each] = n - 1
		}
	}
	return ends
}

// gather returns the candidates that reach a level.
func (k *coordinator) gather(ctx context.Context, id uint64, level int) (all []candidate, err error) {
	var mu sync.Mutex
	err = k.forEachWorker(ctx, func(ctx context.Context, _ int, w worker) error {
		for o := (candidateOrder{ID: id, Level: level}); ; {
			page, err := send(ctx, k, w, doCandidates, o)
			if err != nil {
				return err
			}
			mu.Lock()
			all = append(all, page.Candidates...)
			mu.Unlock()
			if o.Last = page.Rest; o.Last == 0 {
				return nil
			}
		}
	})
	return all, err
}

// forEachWorker calls do for all active workers at once, each with its place among them.
func (k *coordinator) forEachWorker(ctx context.Context, do func(ctx context.Context, place int, w worker) error) error {
	g, ctx := errgroup.WithContext(ctx)
	for place, w := range k.active() {
		g.Go(func() error { return do(ctx, place, w) })
	}
	return g.Wait()
}
