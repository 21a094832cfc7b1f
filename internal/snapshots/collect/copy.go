package collect

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// contents is a pack's chunks, and the fate of each.
type contents struct {
	store.Contents
	fates []fate
}

// inspect returns the contents of those of the packs that can be read.
func (t *task) inspect(ctx context.Context, numbers []packtable.Number) ([]contents, error) {
	read, err := t.Store.Contents(ctx, numbers)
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
	fates, err := t.fatesOf(ctx, names, homes)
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

// fatesOf decides the fate of each name's copy in its home.
func (t *task) fatesOf(ctx context.Context, names []chunk.Name, homes []packtable.Number) ([]fate, error) {
	isLive, err := t.areLive(ctx, names)
	if err != nil {
		return nil, err
	}
	var live []chunk.Name
	for i, name := range names {
		if isLive[i] {
			live = append(live, name)
		}
	}
	copies, err := t.Store.Index.Lookup(ctx, live, t.Store.Summary().Last)
	if err != nil {
		return nil, err
	}
	fates, isDuplicate := make([]fate, len(names)), t.ranking()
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

var doCopy = orderMethod[copyOrder, copyResult]("copy")

// copyLive makes the live chunks of condemned packs durable in other packs.
func (t *task) copyLive(ctx context.Context, o copyOrder) (*copyResult, error) {
	if o.Duplicates { // Another node may have just copied them, into a pack that this one has yet to apply.
		if _, err := t.Group.Barrier(ctx); err != nil {
			return nil, err
		}
	}
	packs, err := t.inspect(ctx, o.Packs)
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
	pace := func(bytes int) { t.session.pacer.Spend(ctx, bytes, treewalk.PerByteCopied) }
	result.Copied, err = t.Store.Rewrite(ctx, sources, func(name chunk.Name) bool { return keep[name] }, pace)
	return &result, err
}

var doProve = orderMethod[[]packtable.Number, []store.Emptied]("prove")

// proveEmptied shows that condemned packs may be dropped, or fails.
func (t *task) proveEmptied(ctx context.Context, packs []packtable.Number) (*[]store.Emptied, error) {
	// The copies may be in packs that the leader had yet to apply when it gave the order.
	if _, err := t.Group.Barrier(ctx); err != nil {
		return nil, err
	}
	proofs, err := t.Store.ProveEmptied(ctx, packs, func(names []chunk.Name) ([]bool, error) { return t.areLive(ctx, names) })
	return &proofs, err
}
