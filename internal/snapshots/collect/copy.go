package collect

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// lookupBatch is how many names go to the index at once, and trailerReads how many trailers an order reads at once.
const lookupBatch, trailerReads = 8192, 8

// contents is a pack's chunks, and the fate of each.
type contents struct {
	*packtable.Pack
	entries []pack.Entry
	fates   []fate
}

// inspect returns the contents of those of the packs that are still in the table.
// It leaves out any whose trailer is lost, which are for repair to salvage.
func (t *task) inspect(ctx context.Context, numbers []packtable.Number) (packs []contents, err error) {
	if packs, err = t.trailers(ctx, numbers); err != nil {
		return nil, err
	}
	var names []chunk.Name
	var homes []packtable.Number
	for _, p := range packs {
		for _, e := range p.entries {
			names = append(names, e.Name)
			homes = append(homes, p.Number)
		}
	}
	marked, err := t.areLive(ctx, names)
	if err != nil {
		return nil, err
	}
	var live []int
	for i := range names {
		if marked[i] {
			live = append(live, i)
		}
	}
	fates := make([]fate, len(names))
	for batch := range slices.Chunk(live, lookupBatch) {
		if err := t.findDuplicates(ctx, batch, names, homes, fates); err != nil {
			return nil, err
		}
	}
	for i := range packs {
		packs[i].fates, fates = fates[:len(packs[i].entries)], fates[len(packs[i].entries):]
		packs[i].findRepeats()
	}
	return packs, nil
}

// trailers reads the packs' entries, several at a time, since each costs a seek and a round trip.
func (c *Collector) trailers(ctx context.Context, numbers []packtable.Number) ([]contents, error) {
	packs := make([]contents, len(numbers))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(trailerReads)
	for i, n := range numbers {
		g.Go(func() (err error) {
			packs[i].Pack = c.Store.Pack(n)
			if packs[i].entries, err = c.Store.Entries(ctx, n); errors.Is(err, stripe.ErrLost) || errors.Is(err, store.ErrGone) {
				return nil
			}
			return err
		})
	}
	err := g.Wait()
	return slices.DeleteFunc(packs, func(p contents) bool { return p.Pack == nil || len(p.entries) == 0 }), err
}

// findDuplicates decides the fates of some live chunks, which are named by their places.
func (t *task) findDuplicates(ctx context.Context, places []int, names []chunk.Name, homes []packtable.Number, fates []fate) error {
	asked := make([]chunk.Name, len(places))
	for j, i := range places {
		asked[j] = names[i]
	}
	copies, err := t.Store.Index.Lookup(ctx, asked, t.Store.Summary().Last)
	if err != nil {
		return err
	}
	isDuplicate := t.ranking()
	for j, i := range places {
		fates[i] = needed
		if isDuplicate(homes[i], copies[j]) {
			fates[i] = duplicate
		}
	}
	return nil
}

// findRepeats notes the chunks that the pack holds twice, as when two hosts sent them at once.
func (c *contents) findRepeats() {
	seen := make(map[chunk.Name]bool, len(c.entries))
	for i, e := range c.entries {
		if seen[e.Name] {
			c.fates[i] = dead
		}
		seen[e.Name] = true
	}
}

// garbage shares each block's bytes among its chunks by their plain sizes, and the
// trailer's among the blocks. It returns what the unneeded ones take on all disks.
func (c *contents) garbage() uint64 {
	var all, gone float64
	for i := 0; i < len(c.entries); {
		frame, plain, unneeded := c.entries[i].Frame, 0.0, 0.0
		for ; i < len(c.entries) && c.entries[i].Frame == frame; i++ {
			size := float64(c.entries[i].Size + 1)
			plain += size
			if c.fates[i] != needed {
				unneeded += size
			}
		}
		all, gone = all+float64(frame.Length), gone+unneeded/plain*float64(frame.Length)
	}
	return uint64(gone / all * float64(c.Stored()))
}

type copyOrder struct {
	Packs []packtable.Number
	// Duplicates has those looked after too. Their own packs should have had
	// their turn, or two nodes may copy one chunk.
	Duplicates bool
}

type copyResult struct {
	// Garbage has the packs that were read, and what dropping each gives back.
	Garbage map[packtable.Number]uint64
	Copied  uint64
	// Unfinished says that duplicates were left out.
	Unfinished bool
}

var doCopy = orderMethod[copyOrder, copyResult]("copy")

// copyLive makes the live chunks of condemned packs durable in other packs.
func (t *task) copyLive(ctx context.Context, o copyOrder) (*copyResult, error) {
	defer t.pacer.Rest(ctx, time.Now())
	packs, err := t.inspect(ctx, o.Packs)
	if err != nil {
		return nil, err
	}
	result := copyResult{Garbage: map[packtable.Number]uint64{}}
	var sources []packtable.Number
	keep := map[chunk.Name]bool{}
	for _, p := range packs {
		result.Garbage[p.Number] = p.garbage()
		source := false
		for i, f := range p.fates {
			if f == needed || f == duplicate && o.Duplicates {
				keep[p.entries[i].Name], source = true, true
			} else if f == duplicate {
				result.Unfinished = true
			}
		}
		if source {
			sources = append(sources, p.Number)
		}
	}
	result.Copied, err = t.Store.Rewrite(ctx, sources, func(name chunk.Name) bool { return keep[name] })
	return &result, err
}

var doProve = orderMethod[[]packtable.Number, []store.Emptied]("prove")

// proveEmptied shows that condemned packs may be dropped, or fails.
func (t *task) proveEmptied(ctx context.Context, packs []packtable.Number) (*[]store.Emptied, error) {
	// The copies may be in packs that the leader had yet to apply when it gave the order.
	if _, err := t.Group.Barrier(ctx); err != nil {
		return nil, err
	}
	defer t.pacer.Rest(ctx, time.Now())
	proofs := make([]store.Emptied, len(packs))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(trailerReads)
	for i, n := range packs {
		g.Go(func() (err error) {
			proofs[i], err = t.Store.ProveEmptied(ctx, n, func(names []chunk.Name) ([]bool, error) { return t.areLive(ctx, names) })
			return err
		})
	}
	return &proofs, g.Wait()
}
