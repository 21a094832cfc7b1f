package collect

import (
	"cmp"
	"context"
	"iter"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// Packs are weighed from the index, which is on flash and sorted by name. Each node
// reads its own partitions in order, beside their marks, and finds all copies of a chunk
// next to each other. So weighing reads no pack, and looks nothing up.

// tallyBytes is about what a pack takes in tallies.
const tallyBytes = 37

// tallies has a tally for each pack of a range, the newest first.
type tallies struct {
	first, last packtable.Number
	// groups finds a pack's tally, and is small enough for the processor's caches.
	groups []packGroup

	mu    sync.Mutex
	packs []tally
}

// packGroup has a bit for each of the 64 numbers from 64 times id. before counts the packs with higher numbers.
type packGroup struct {
	id, packs uint64
	before    int
}

func (t *task) newTallies(first, last packtable.Number) (all *tallies) {
	t.Group.View(func(r kv.Reader, _ consensus.Position) { all = talliesFor(packtable.NumbersDown(r, first, last)) })
	all.first, all.last = first, last
	t.sessions.change(func() { t.session.tallyBytes = int64(len(all.packs)) * tallyBytes })
	return all
}

func talliesFor(descending iter.Seq[packtable.Number]) *tallies {
	t, count := &tallies{}, 0
	for n := range descending {
		if len(t.groups) == 0 || t.groups[len(t.groups)-1].id != n/64 {
			t.groups = append(t.groups, packGroup{id: n / 64, before: count})
		}
		t.groups[len(t.groups)-1].packs |= 1 << (n % 64)
		count++
	}
	t.packs = make([]tally, count)
	return t
}

// of returns the tally of pack n, or nil.
func (t *tallies) of(n packtable.Number) *tally {
	i, found := slices.BinarySearchFunc(t.groups, n/64, func(g packGroup, id uint64) int { return cmp.Compare(id, g.id) })
	if !found || t.groups[i].packs>>(n%64)&1 == 0 {
		return nil
	}
	return &t.packs[t.groups[i].before+bits.OnesCount64(t.groups[i].packs>>(n%64))-1]
}

// tallied is the answer to an order to scan the index. The tallies stay at the nodes.
type tallied struct {
	// Lost is set only while there is a shield.
	Lost lostNames `cbor:",omitzero"`
}

// counter takes the entries that one reader of the index finds.
type counter interface {
	count(ctx context.Context, c index.Location, m mark, isDuplicate bool)
	// flush returns once all are in their tallies.
	flush(context.Context) error
}

// scan reads some of this node's partitions, as far as the pack upTo.
func (t *task) scan(ctx context.Context, share partition.Set, upTo packtable.Number, newCounter func() counter) (*tallied, error) {
	var again *resent
	t.Group.Look(func(r kv.Reader) { again = t.newResent(r) })
	partitions := make(chan int, partition.Count)
	for p := range partition.Count {
		if share.Has(p) {
			partitions <- p
		}
	}
	close(partitions)
	readers, reading := errgroup.WithContext(ctx)
	for range max(runtime.GOMAXPROCS(0)/2-1, 1) { // The pacer holds back work that leaves no more than half of the processors idle.
		readers.Go(func() error { return t.scanPartitions(reading, partitions, upTo, again, newCounter()) })
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	return &tallied{Lost: again.lost}, again.mark(ctx)
}

// scanPartitions reads partitions until none is left.
func (t *task) scanPartitions(ctx context.Context, partitions <-chan int, upTo packtable.Number, again *resent, to counter) error {
	isDuplicate, entries := t.ranking(), 0
	visit := func(name *chunk.Name, copies []index.Location) {
		entries++
		again.see(name, copies)
		m := t.session.marks.raise(keyOf(name), unmarked)
		for _, c := range copies {
			to.count(ctx, c, m, m != unmarked && isDuplicate(c.Pack, copies))
		}
	}
	for p := range partitions {
		if err := t.Store.Index.Scan(ctx, p, upTo, visit); err != nil {
			// It may have handed the partition on. The next attempt then does without this node.
			if ctx.Err() == nil {
				t.sessions.drop(func(s *session) bool { return s == t.session })
			}
			return err
		}
		t.session.pacer.Spend(ctx, entries, pace.PerEntry)
		entries = 0
	}
	return to.flush(ctx)
}

// scanAll has all workers scan their shares at once.
func (k *coordinator) scanAll(ctx context.Context, scan func(context.Context, worker, partition.Set) (*tallied, error)) error {
	var mu sync.Mutex
	k.lostNames = lostNames{}
	return k.forEachShare(ctx, func(ctx context.Context, w worker, share partition.Set) error {
		result, err := scan(ctx, w, share)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for n, names := range result.Lost {
			k.lostNames[n] += names
		}
		return nil
	})
}

// forEachShare calls do for all workers at once, each with the partitions that it is to weigh.
func (k *coordinator) forEachShare(ctx context.Context, do func(context.Context, worker, partition.Set) error) error {
	shares, _ := k.shares()
	g, ctx := errgroup.WithContext(ctx)
	for i, w := range k.Workers {
		if !shares[i].Empty() {
			g.Go(func() error { return do(ctx, w, shares[i]) })
		}
	}
	return g.Wait()
}
