package collect

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
)

// contents is a pack's chunks, and the fate of each.
type contents struct {
	store.Contents
	fates []fate
}

// inspect returns the contents of those of the packs that can be read.
func (c *Collector) inspect(ctx context.Context, numbers []packtable.Number) ([]contents, error) {
	read, err := c.Store.Table.Contents(ctx, numbers)
	if err != nil {
		return nil, err
	}
	var names []chunk.Name
	var homes []packtable.Number
	for _, p := range read {
		for _, e := range p.Entries {
			names = append(names, e.Name)
			homes = append(homes, p.Number)
		}
	}
	isLive, _, err := c.liveIn(slices.Compact(slices.Clone(homes)), len(names))
	if err != nil {
		return nil, err
	}
	fates, err := c.fatesOf(ctx, names, homes, isLive)
	if err != nil {
		return nil, err
	}
	packs := make([]contents, len(read))
	for i, p := range read {
		packs[i] = contents{p, fates[:len(p.Entries)]}
		packs[i].findRepeats()
		fates = fates[len(p.Entries):]
	}
	return packs, nil
}

// liveIn reads from the verdicts on packs whether each of their entries is live. It also returns where the oldest was marked.
func (c *Collector) liveIn(packs []packtable.Number, entries int) (live []bool, marked consensus.Position, err error) {
	c.Group.View(func(r kv.Reader, at consensus.Position) {
		marked = at
		for _, n := range packs {
			v := packtable.VerdictOn(r, n)
			if v == nil {
				return
			}
			marked = min(marked, v.Marked)
			for i := range int(packtable.Get(r, n).Chunks) {
				live = append(live, v.Live.Has(i))
			}
		}
	})
	if len(live) != entries {
		return nil, 0, errLeftQueue
	}
	return live, marked, nil
}

var errLeftQueue = rpc.Errorf(rpc.NotFound, "a pack is no longer in the queue of those to empty")

// fatesOf decides the fate of each name's copy in its home.
func (c *Collector) fatesOf(ctx context.Context, names []chunk.Name, homes []packtable.Number, isLive []bool) ([]fate, error) {
	var live []chunk.Name
	for i, name := range names {
		if isLive[i] {
			live = append(live, name)
		}
	}
	copies, err := c.Store.Index.Lookup(ctx, live, c.Store.Table.Summary().Last)
	if err != nil {
		return nil, err
	}
	fates, isDuplicate := make([]fate, len(names)), c.ranking()
	for i := range names {
		if !isLive[i] {
			continue
		}
		fates[i] = needed
		if isDuplicate(homes[i], copies[0]) {
			fates[i] = duplicate
		}
		copies = copies[1:]
	}
	return fates, nil
}

// findRepeats notes the chunks that the pack holds twice, as when two hosts sent them at once.
func (c *contents) findRepeats() {
	seen := make(map[chunk.Name]bool, len(c.Entries))
	for i, e := range c.Entries {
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
	for i := 0; i < len(c.Entries); {
		frame, plain, unneeded := c.Entries[i].Frame, 0.0, 0.0
		for ; i < len(c.Entries) && c.Entries[i].Frame == frame; i++ {
			size := float64(c.Entries[i].Size + 1)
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

var doCopy = rpc.Method[copyOrder, copyResult]{Path: "/collect/copy", Allow: rpc.SiteNodes}

// copyLive makes the live chunks of queued packs durable in other packs.
func (c *Collector) copyLive(ctx context.Context, o *copyOrder) (*copyResult, error) {
	ctx = keeper.InBackground(ctx)
	// This node may have yet to apply the verdicts, or a pack into which another has just copied duplicates.
	if _, err := c.Group.Barrier(ctx); err != nil {
		return nil, err
	}
	packs, err := c.inspect(ctx, o.Packs)
	if err != nil {
		return nil, err
	}
	result := copyResult{Garbage: map[packtable.Number]uint64{}}
	var sources []store.Contents
	keep := map[chunk.Name]bool{}
	for _, p := range packs {
		result.Garbage[p.Number] = p.garbage()
		source := false
		for i, f := range p.fates {
			if f == needed || f == duplicate && o.Duplicates {
				keep[p.Entries[i].Name], source = true, true
			} else if f == duplicate {
				result.Unfinished = true
			}
		}
		if source {
			sources = append(sources, p.Contents)
		}
	}
	spend := func(bytes int) { c.sweepPacer.Spend(ctx, bytes, pace.PerByteCopied) }
	result.Copied, err = c.Store.Rewrite(ctx, sources, func(name chunk.Name) bool { return keep[name] }, spend)
	return &result, err
}

var doProve = rpc.Method[[]packtable.Number, []store.Emptied]{Path: "/collect/prove", Allow: rpc.SiteNodes}

// proveEmptied shows which queued packs may be dropped, or fails.
func (c *Collector) proveEmptied(ctx context.Context, packs *[]packtable.Number) (*[]store.Emptied, error) {
	// The copies may be in packs that the leader had yet to apply when it gave the order.
	if _, err := c.Group.Barrier(ctx); err != nil {
		return nil, err
	}
	var marked consensus.Position
	proofs, err := c.Store.ProveEmptied(keeper.InBackground(ctx), *packs, func(names []chunk.Name) (live []bool, err error) {
		c.sweepPacer.Spend(ctx, len(names), pace.PerName)
		live, marked, err = c.liveIn(*packs, len(names))
		return live, err
	})
	for i := range proofs {
		proofs[i].Marked = marked
	}
	return &proofs, err
}
