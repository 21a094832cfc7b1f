package collect

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"runtime"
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
	// tallyAtOnce bounds the packs that one reading of the index weighs. Each takes about 37 bytes at every node.
	tallyAtOnce = 7 << 20
	// The leader asks for pagePacks tallies at once, and for pagesAhead pages beyond the one that it is weighing.
	pagePacks, pagesAhead = 1 << 13, 3
	// tallyLocks is enough that the readers of a node's partitions seldom wait for each other.
	tallyLocks = 4096
)

// tallies is what a node's partitions say of some packs, the newest first.
type tallies struct {
	order tallyOrder
	// groups finds a pack's tally, and is small enough for the processor's caches.
	groups []packGroup
	packs  []tally
	locks  [tallyLocks]sync.Mutex
}

// packGroup has a bit for each of the 64 numbers from 64 times id. before counts the packs with higher numbers.
type packGroup struct {
	id, packs uint64
	before    int
}

func newTallies(o tallyOrder, descending iter.Seq[packtable.Number]) *tallies {
	t, count := &tallies{order: o}, 0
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

// tallyOrder asks a node to tally the packs from First to Last. The index must have reached UpTo.
type tallyOrder struct {
	Partitions        partition.Set
	First, Last, UpTo packtable.Number
}

// tallied is the answer to a tallyOrder. The tallies stay at the node.
type tallied struct {
	// Lost is set only while there is a shield.
	Lost lostNames `cbor:",omitzero"`
}

// pageOrder asks for the tallies of some packs, from the tallyOrder that ended at Last.
type pageOrder struct {
	Last  packtable.Number
	Packs []packtable.Number
}

var (
	doTally = orderMethod[tallyOrder, tallied]("tally")
	doPage  = orderMethod[pageOrder, []byte]("tallies")
)

func (t *task) tally(ctx context.Context, o tallyOrder) (*tallied, error) {
	t.session.tallies.Store(nil)
	var all *tallies
	var again *resent
	t.Group.View(func(r kv.Reader, _ consensus.Position) {
		all, again = newTallies(o, packtable.NumbersDown(r, o.First, o.Last)), t.newResent(r)
	})
	partitions := make(chan int, partition.Count)
	for p := range partition.Count {
		if o.Partitions.Has(p) {
			partitions <- p
		}
	}
	close(partitions)
	readers, reading := errgroup.WithContext(ctx)
	for range max(runtime.GOMAXPROCS(0)/2-1, 1) { // The pacer holds back work that leaves no more than half of the processors idle.
		readers.Go(func() error { return t.tallyPartitions(reading, all, again, partitions) })
	}
	if err := readers.Wait(); err != nil {
		// It may have handed a partition on. The next attempt then does without this node.
		if ctx.Err() == nil {
			t.sessions.drop(func(s *session) bool { return s == t.session })
		}
		return nil, err
	}
	t.session.tallies.Store(all)
	return &tallied{Lost: again.lost}, again.mark(ctx)
}

// tallyPartitions reads partitions until none is left.
func (t *task) tallyPartitions(ctx context.Context, all *tallies, again *resent, partitions <-chan int) error {
	isDuplicate, entries := t.ranking(), 0
	count := func(name *chunk.Name, copies []index.Location) {
		entries++
		again.see(name, copies)
		for _, c := range copies {
			if pack := all.of(c.Pack); pack != nil {
				m := t.session.marks.raise(keyOf(name), unmarked)
				duplicate, lock := m != unmarked && isDuplicate(c.Pack, copies), &all.locks[c.Pack%tallyLocks]
				lock.Lock()
				pack.count(c, m, duplicate)
				lock.Unlock()
			}
		}
	}
	for p := range partitions {
		if err := t.Store.Index.Scan(ctx, p, all.order.UpTo, count); err != nil {
			return err
		}
		t.session.pacer.Spend(ctx, entries, pace.PerEntry)
		entries = 0
	}
	return nil
}

// page returns a tally for each of the packs, back to back.
func (t *task) page(_ context.Context, o pageOrder) (*[]byte, error) {
	all := t.session.tallies.Load()
	if all == nil || all.order.Last != o.Last {
		return nil, rpc.Errorf(rpc.NotFound, "a node has begun to weigh other packs")
	}
	page := make([]byte, 0, len(o.Packs)*tallySize)
	for _, n := range o.Packs {
		page = cmp.Or(all.of(n), &tally{}).appendTo(page)
	}
	return &page, nil
}

// tallySize is that of an encoded tally. The leader decodes one for each pack and node, which is too many for reflection.
const tallySize = 7*4 + 4 + 2

func (t *tally) amounts() [7]*float32 {
	return [...]*float32{&t.Alone.All, &t.Alone.Dead, &t.Alone.Trash, &t.Shared.All, &t.Shared.Dead, &t.Shared.Trash, &t.Plain}
}

func (t *tally) appendTo(b []byte) []byte {
	for _, amount := range t.amounts() {
		b = binary.LittleEndian.AppendUint32(b, math.Float32bits(*amount))
	}
	b = append(binary.LittleEndian.AppendUint32(b, t.Chunks), t.Highest, 0)
	if t.Unmarked {
		b[len(b)-1] = 1
	}
	return b
}

func decodeTally(b []byte) (t tally) {
	for _, amount := range t.amounts() {
		*amount, b = math.Float32frombits(binary.LittleEndian.Uint32(b)), b[4:]
	}
	t.Chunks, t.Highest, t.Unmarked = binary.LittleEndian.Uint32(b), b[4], b[5] != 0
	return t
}

// weighAll shows each pack up to last to visit, the newest first, so a pack of patches before those that it depends on.
func (k *coordinator) weighAll(ctx context.Context, last packtable.Number, visit func(kv.Reader, weight)) error {
	var mu sync.Mutex
	for o := (tallyOrder{Last: last, UpTo: last}); o.Last > 0; o.Last = o.First - 1 {
		count := 0
		k.Group.View(func(r kv.Reader, _ consensus.Position) {
			for o.First = range packtable.NumbersDown(r, 0, o.Last) {
				if count++; count == tallyAtOnce {
					break
				}
			}
		})
		if count == 0 {
			break
		}
		k.lostNames = lostNames{}
		err := k.forEachShare(ctx, func(ctx context.Context, w worker, share partition.Set) error {
			result, err := send(ctx, k, w, doTally, tallyOrder{share, o.First, o.Last, o.UpTo})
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
		if err == nil {
			err = k.weighTallied(ctx, o, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// weighTallied is weighAll for the packs that the workers have tallied.
func (k *coordinator) weighTallied(ctx context.Context, o tallyOrder, visit func(kv.Reader, weight)) error {
	type page struct {
		packs  []*packtable.Pack
		totals chan []tally // It is closed if they can't be had.
	}
	pages := make(chan page, pagesAhead)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		defer close(pages)
		for last := o.Last; last >= o.First && ctx.Err() == nil; {
			p := page{totals: make(chan []tally, 1)}
			k.Group.Look(func(r kv.Reader) { p.packs = packtable.Page(packtable.Down(r, o.First, last), pagePacks) })
			if len(p.packs) == 0 {
				break
			}
			pages <- p
			g.Go(func() error {
				defer close(p.totals)
				totals, err := k.addUp(ctx, o, p.packs)
				if err == nil {
					p.totals <- totals
				}
				return err
			})
			last = p.packs[len(p.packs)-1].Number - 1
		}
		return ctx.Err()
	})
	for p := range pages {
		totals := <-p.totals
		k.Group.Look(func(r kv.Reader) {
			dependents := packtable.LastDependents(r, p.packs[len(p.packs)-1].Number, p.packs[0].Number)
			for i := range totals {
				w := totals[i].weigh(p.packs[i])
				w.lastDependent = dependents[w.Pack]
				visit(r, w)
			}
		})
	}
	return g.Wait()
}

// addUp returns the sums of all workers' tallies.
func (k *coordinator) addUp(ctx context.Context, tallied tallyOrder, packs []*packtable.Pack) ([]tally, error) {
	o := pageOrder{Last: tallied.Last}
	for _, p := range packs {
		o.Packs = append(o.Packs, p.Number)
	}
	totals := make([]tally, len(o.Packs))
	var mu sync.Mutex
	return totals, k.forEachShare(ctx, func(ctx context.Context, w worker, _ partition.Set) error {
		encoded, err := send(ctx, k, w, doPage, o)
		if err != nil {
			return err
		}
		if len(*encoded) != len(totals)*tallySize {
			return rpc.Errorf(rpc.Invalid, "%s has sent tallies of the wrong size", w.Member.Name)
		}
		mu.Lock()
		defer mu.Unlock()
		for i := range totals {
			part := decodeTally((*encoded)[i*tallySize:])
			totals[i].add(&part)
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
