package collect

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/pack"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/index"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/store"
	"meshvault/internal/site/stripe"
)

// lookupBatch is how many names go to the index at once, and trailerReads how many trailers an order reads at once.
const lookupBatch, trailerReads = 8192, 8

// weight is how much of a pack is worth keeping.
type weight struct {
	_    struct{} `cbor:",toarray"`
	Pack packtable.Number
	// Size is the pack's bytes, and Dead those of them that hold garbage or
	// duplicates. Stored is its bytes on all disks.
	Size, Dead, Stored, Chunks uint32
	Added, Condemned           consensus.Position
	// Unused says that no snapshot refers to any of its chunks.
	Unused bool
	// Plain is the size of all its chunks.
	Plain uint64
	// Leans is set for a pack of patches.
	Leans []packtable.Lean
	// lastLeaner is the newest pack that leans on it. Only the leader knows it.
	lastLeaner packtable.Number
	// growth is what emptying it would add to the patches that lean on it. Only the leader knows it.
	growth uint64
}

func (w weight) live() uint64 { return uint64(w.Size - w.Dead) }

// garbage returns what emptying the pack would give back to the disks.
func (w weight) garbage() uint64 { return uint64(w.Stored) * uint64(w.Dead) / uint64(w.Size) }

// fate is what becomes of one copy of a chunk if its pack is emptied.
type fate uint8

const (
	dead      fate = iota
	duplicate      // live, and another pack's copy is the one to keep
	needed
)

// contents is a pack's chunks, and the fate of each.
type contents struct {
	*packtable.Pack
	entries []pack.Entry
	fates   []fate
}

// survey returns the contents of those of the packs that are still in the table.
// It leaves out any whose trailer is lost, which are for repair to salvage.
func (t *task) survey(ctx context.Context, numbers []packtable.Number) (packs []contents, err error) {
	if packs, err = t.trailers(ctx, numbers); err != nil {
		return nil, err
	}
	var names []chunk.Name
	var homes []packtable.Number
	for _, p := range packs {
		for _, e := range p.entries {
			names, homes = append(names, e.Name), append(homes, p.Number)
		}
	}
	marked, err := t.askOwners(ctx, doTest, names)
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
	v := t.Store.Roster.View()
	t.Group.Look(func(r kv.Reader) {
		states := map[packtable.Number]store.State{}
		state := func(n packtable.Number) store.State {
			if _, judged := states[n]; !judged {
				states[n] = store.StateOf(r, v, n)
			}
			return states[n]
		}
		for j, i := range places {
			if fates[i] = needed; slices.ContainsFunc(copies[j], func(c index.Location) bool { return outranks(state, c.Pack, homes[i]) }) {
				fates[i] = duplicate
			}
		}
	})
	return nil
}

// outranks reports whether pack a's copy of a chunk is kept rather than pack
// b's: it is if only b is Weak, and otherwise if it is older.
func outranks(state func(packtable.Number) store.State, a, b packtable.Number) bool {
	if a == b {
		return false
	}
	switch sa, sb := state(a), state(b); {
	case sa == store.Absent || sb == store.Absent:
		return false
	case sa != sb:
		return sa > sb
	}
	return a < b
}

// findRepeats notes the chunks that the pack holds twice, as when two hosts sent them at once.
func (c *contents) findRepeats() {
	seen := make(nameSet, len(c.entries))
	for i, e := range c.entries {
		if seen[e.Name] {
			c.fates[i] = dead
		}
		seen[e.Name] = true
	}
}

// plain returns the size of all the pack's chunks.
func (c *contents) plain() (bytes uint64) {
	for _, e := range c.entries {
		bytes += uint64(e.Size)
	}
	return bytes
}

// weigh shares each block's bytes among its chunks by their plain sizes, and
// the trailer's among the blocks.
func (c *contents) weigh() weight {
	var all, gone, total float64
	for i := 0; i < len(c.entries); {
		frame, plain, unneeded := c.entries[i].Frame, 0.0, 0.0
		for ; i < len(c.entries) && c.entries[i].Frame == frame; i++ {
			size := float64(c.entries[i].Size + 1)
			if plain += size; c.fates[i] != needed {
				unneeded += size
			}
		}
		all, gone, total = all+float64(frame.Length), gone+unneeded/plain*float64(frame.Length), total+plain
	}
	return weight{
		Pack: c.Number, Size: c.Size, Dead: uint32(gone / all * float64(c.Size)), Stored: uint32(c.Stored()),
		Chunks: c.Chunks, Added: c.Added, Condemned: c.Condemned, Plain: uint64(total), Leans: c.Leans,
		Unused: !slices.ContainsFunc(c.fates, func(f fate) bool { return f != dead }),
	}
}

var doWeigh = orderMethod[[]packtable.Number, []weight]("weigh")

func (t *task) weigh(ctx context.Context, numbers []packtable.Number) (*[]weight, error) {
	defer t.pace(ctx, time.Now())
	packs, err := t.survey(ctx, numbers)
	weights := make([]weight, len(packs))
	for i := range packs {
		weights[i] = packs[i].weigh()
	}
	return &weights, err
}

type copyOrder struct {
	Packs []packtable.Number
	// Duplicates has those looked after too. Their own packs should have had
	// their turn, or two nodes may copy one chunk.
	Duplicates bool
}

type copyResult struct {
	// Weights has the packs that were read.
	Weights []weight
	Copied  uint64
	// Unfinished says that duplicates were left out.
	Unfinished bool
}

var doCopy = orderMethod[copyOrder, copyResult]("copy")

// copyLive makes the live chunks of condemned packs durable in other packs.
func (t *task) copyLive(ctx context.Context, o copyOrder) (*copyResult, error) {
	defer t.pace(ctx, time.Now())
	packs, err := t.survey(ctx, o.Packs)
	if err != nil {
		return nil, err
	}
	var result copyResult
	var sources []packtable.Number
	keep := nameSet{}
	for _, p := range packs {
		result.Weights = append(result.Weights, p.weigh())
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
	proofs := make([]store.Emptied, len(packs))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(trailerReads)
	for i, n := range packs {
		g.Go(func() (err error) {
			proofs[i], err = t.Store.ProveEmptied(ctx, n, func(names []chunk.Name) ([]bool, error) { return t.askOwners(ctx, doTest, names) })
			return err
		})
	}
	return &proofs, g.Wait()
}
