package collect

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// Packs are weighed from the index, which is on flash and sorted by name. Each node
// reads its own partitions in order, beside their marks, and finds all copies of a chunk
// next to each other. So weighing reads no pack, and looks nothing up. All nodes read
// at once and keep their tallies, which the leader then adds up a page at a time.
const (
	// tallyAtOnce bounds the packs that one reading of the index weighs. Each takes 44 bytes at every node.
	tallyAtOnce = 1 << 24
	// pagePacks is how many tallies the leader asks for at once.
	pagePacks = 1 << 14
)

// tallies is what a node's partitions say of the packs with those numbers, which ascend.
type tallies struct {
	order   tallyOrder
	numbers []packtable.Number
	packs   []tally
}

// of returns the tally of pack n, or nil.
func (t *tallies) of(n packtable.Number) *tally {
	if i, found := slices.BinarySearch(t.numbers, n); found {
		return &t.packs[i]
	}
	return nil
}

// tallyOrder asks a node to tally the packs from First to Last. The index must have reached UpTo.
type tallyOrder struct {
	Partitions        partition.Set
	First, Last, UpTo packtable.Number
}

// pageOrder asks for the tallies of some packs, from the tallyOrder that ended at Last.
type pageOrder struct {
	Last  packtable.Number
	Packs []packtable.Number
}

var (
	doTally = orderMethod[tallyOrder, rpc.Empty]("tally")
	doPage  = orderMethod[pageOrder, []byte]("tallies")
)

func (t *task) tally(ctx context.Context, o tallyOrder) (*rpc.Empty, error) {
	t.session.tallies.Store(nil)
	all, isDuplicate, entries := &tallies{order: o}, t.ranking(), 0
	t.Group.View(func(r kv.Reader, _ consensus.Position) { all.numbers = packtable.NumbersDown(r, o.Last, tallyAtOnce) })
	all.numbers = slices.DeleteFunc(all.numbers, func(n packtable.Number) bool { return n < o.First })
	slices.Reverse(all.numbers)
	all.packs = make([]tally, len(all.numbers))
	count := func(name *chunk.Name, copies []index.Location) {
		entries++
		for _, c := range copies {
			if pack := all.of(c.Pack); pack != nil {
				m := t.session.marks.raise(keyOf(name), unmarked)
				pack.count(c, m, m != unmarked && isDuplicate(c.Pack, copies))
			}
		}
	}
	for p := range partition.Count {
		if !o.Partitions.Has(p) {
			continue
		}
		if err := t.Store.Index.Scan(ctx, p, o.UpTo, count); err != nil {
			// It may have handed the partition on. The next attempt then does without this node.
			if ctx.Err() == nil {
				t.sessions.drop(func(s *session) bool { return s == t.session })
			}
			return nil, err
		}
		t.session.pacer.Spend(ctx, entries, pace.PerEntry)
		entries = 0
	}
	t.session.tallies.Store(all)
	return nil, nil
}

// page returns a tally for each of the packs, as encoding/binary has it.
func (t *task) page(_ context.Context, o pageOrder) (*[]byte, error) {
	all := t.session.tallies.Load()
	if all == nil || all.order.Last != o.Last {
		return nil, rpc.Errorf(rpc.NotFound, "a node has begun to weigh other packs")
	}
	page := make([]tally, len(o.Packs))
	for i, n := range o.Packs {
		if pack := all.of(n); pack != nil {
			page[i] = *pack
		}
	}
	encoded, err := binary.Append(nil, binary.LittleEndian, page)
	return &encoded, err
}

// weighAll shows each pack up to last to visit, the newest first, so a pack of patches before those that it depends on.
func (k *coordinator) weighAll(ctx context.Context, last packtable.Number, visit func(kv.Reader, weight)) error {
	for o := (tallyOrder{Last: last, UpTo: last}); o.Last > 0; o.Last = o.First - 1 {
		var numbers []packtable.Number
		k.Group.View(func(r kv.Reader, _ consensus.Position) { numbers = packtable.NumbersDown(r, o.Last, tallyAtOnce) })
		if len(numbers) == 0 {
			break
		}
		o.First = numbers[len(numbers)-1]
		err := k.forEachShare(ctx, func(ctx context.Context, w worker, share partition.Set) error {
			_, err := send(ctx, k, w, doTally, tallyOrder{share, o.First, o.Last, o.UpTo})
			return err
		})
		if err != nil {
			return err
		}
		for page := range slices.Chunk(numbers, pagePacks) {
			totals, err := k.addUp(ctx, pageOrder{o.Last, page})
			if err != nil {
				return err
			}
			k.Group.Look(func(r kv.Reader) {
				for i, n := range page {
					if p := packtable.Get(r, n); p != nil {
						visit(r, totals[i].weigh(p))
					}
				}
			})
		}
	}
	return nil
}

// addUp returns the sums of all workers' tallies.
func (k *coordinator) addUp(ctx context.Context, o pageOrder) ([]tally, error) {
	totals := make([]tally, len(o.Packs))
	var mu sync.Mutex
	return totals, k.forEachShare(ctx, func(ctx context.Context, w worker, _ partition.Set) error {
		encoded, err := send(ctx, k, w, doPage, o)
		if err != nil {
			return err
		}
		part := make([]tally, len(totals))
		if _, err := binary.Decode(*encoded, binary.LittleEndian, part); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for i := range part {
			totals[i].add(&part[i])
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
