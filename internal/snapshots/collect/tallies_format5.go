package collect

// Until format 6 is on, a site may have nodes of release 0.5, which weigh in this way: each keeps a tally
// for every pack, and the leader adds them all up. This file can go with that release.

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

const (
	// tallyAtOnce bounds the packs that one reading of the index weighs. Each takes about 37 bytes at every node.
	tallyAtOnce = 7 << 20
	// The leader asks for pagePacks tallies at once, and for pagesAhead pages beyond the one that it is weighing.
	pagePacks, pagesAhead = 1 << 13, 3
)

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
	doTally = orderMethod[tallyOrder, tallied]("tally")
	doPage  = orderMethod[pageOrder, []byte]("tallies")
)

func (t *task) tally(ctx context.Context, o tallyOrder) (*tallied, error) {
	t.session.tallies.Store(nil)
	all := t.newTallies(o.First, o.Last)
	result, err := t.scan(ctx, o.Partitions, o.UpTo, func() counter { return all })
	if err == nil {
		t.session.tallies.Store(all)
	}
	return result, err
}

func (t *tallies) count(_ context.Context, c index.Location, m mark, isDuplicate bool) {
	if pack := t.of(c.Pack); pack != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		pack.count(c, m, isDuplicate)
	}
}

func (*tallies) flush(context.Context) error { return nil }

// weighAtLeader is weigh.
func (k *coordinator) weighAtLeader(ctx context.Context, t terms) (*weighed, error) {
	var all []candidate
	found, claimed := &weighed{}, claims{}
	err := k.weighAll(ctx, t.Last, func(r kv.Reader, w weight) {
		for c := range t.claimsOf(w) {
			claimed.add(c)
		}
		if c, is := t.account(r, w, claimed[w.Pack], &found.findings); is {
			all = append(all, c)
		}
		delete(claimed, w.Pack)
	})
	found.candidates = func(context.Context, int) ([]candidate, error) { return all, nil }
	return found, err
}

// page returns a tally for each of the packs, back to back.
func (t *task) page(_ context.Context, o pageOrder) (*[]byte, error) {
	all := t.session.tallies.Load()
	if all == nil || all.last != o.Last {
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
		err := k.scanAll(ctx, func(ctx context.Context, w worker, share partition.Set) (*tallied, error) {
			return send(ctx, k, w, doTally, tallyOrder{share, o.First, o.Last, o.UpTo})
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
