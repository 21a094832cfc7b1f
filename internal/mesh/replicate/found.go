package replicate

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/site/store"
)

// No body uses a found base before the site that gets it has said that it holds that. Relays ask in the same way.
//
//	receiver --segment--> sender    search.go
//	         <--Found---
//	         ---Held---->           onHeld
//	         <---body----

const (
	// A body on found bases must be smaller by a part in leastSaved to be worth their seeks at the other sites.
	leastSaved = 8
	// foundWait is how long a request waits for processors and disks on their account. Its link must not seem to have stalled.
	foundWait = 2500 * time.Millisecond
)

var errSavesLittle = errors.New("the bases that were found save too little")

func (b *body) foundBases() []chunk.Name { return b.segment.Bases[len(b.segment.Bases)-b.found:] }

// own returns the segment as it is asked for.
func (b *body) own() segment.Segment {
	s := b.segment
	s.Bases = slices.Clip(s.Bases[:len(s.Bases)-b.found])
	return s
}

func hashOf(found []chunk.Name) chunk.Name { return (&segment.Segment{Bases: found}).ID() }

// held returns which of the bases that another site has found this one holds safely, or nil if none.
func (r *Replicator) held(ctx context.Context, found []chunk.Name) (held *heldBases) {
	presence, _ := r.Store.Locator.Have(ctx, found[:min(len(found), mostFound)], 0) // A failure only costs bytes.
	for i, p := range presence {
		if p.State != store.Durable {
			continue
		}
		if held == nil {
			held = &heldBases{List: hashOf(found), Bits: make([]byte, (len(presence)+7)/8)}
		}
		held.Bits[i/8] |= 1 << (i % 8)
	}
	return held
}

func (h *heldBases) has(i int) bool {
	return h != nil && i/8 < len(h.Bits) && h.Bits[i/8]>>(i%8)&1 == 1
}

// onHeld returns a body with the chunks of b that uses no found base but those that the request says are held.
func (r *Replicator) onHeld(ctx context.Context, b *body, req *segmentRequest) (*body, error) {
	if b.found == 0 && req.Held == nil {
		return b, nil
	}
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	if err != nil {
		return nil, err
	}
	own, found, held := b.own(), b.foundBases(), req.Held
	id := own.ID()
	if b.found == 0 {
		found, _ = r.finder.recall(id)
	}
	if held == nil || held.List != hashOf(found) || parsed.HasOpened() {
		found, held = nil, nil
	}
	suits := b.found > 0 || held == nil
	for i := range b.found {
		suits = suits && held != nil && (held.has(i) || !parsed.Uses(len(own.Bases)+i))
	}
	switch {
	case suits:
		return b, nil
	case b.found > 0: // A relay has the better body, and keeps that.
		return r.rebase(ctx, b, found, held, req)
	}
	better, err := r.shared(ctx, id, "found"+string(held.List[:])+string(held.Bits), func(ctx context.Context) (*body, error) {
		ctx, cancel := context.WithTimeout(ctx, foundWait)
		defer cancel()
		better, err := r.rebase(ctx, b, found, held, req)
		if errors.Is(err, errSavesLittle) {
			r.finder.note(id, nil)
		}
		return better, err
	})
	if err != nil {
		return b, nil //nolint:nilerr // It only costs bytes.
	}
	return better, nil
}

// rebase encodes the chunks of b again, on its segment's own bases and on those of found that are held.
func (r *Replicator) rebase(ctx context.Context, b *body, found []chunk.Name, held *heldBases, req *segmentRequest) (*body, error) {
	encoders := r.encoders
	if req.Old {
		encoders = r.oldEncoders
	}
	if err := encoders.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	made, err := r.encodeOnFound(ctx, b, found, held)
	encoders.Release(1)
	if err != nil || made.found == 0 || !req.Effort.Has(segment.Strong) || !made.couldShrink() {
		return made, err
	}
	waiting, cancel := context.WithTimeout(ctx, foundWait)
	defer cancel()
	if r.recoders.Acquire(waiting, 1) != nil {
		return made, nil //nolint:nilerr // It only costs bytes.
	}
	defer r.recoders.Release(1)
	return r.recoded(made)
}

func (r *Replicator) encodeOnFound(ctx context.Context, b *body, found []chunk.Name, held *heldBases) (*body, error) {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	if err != nil {
		return nil, err
	}
	var loan buffer.Loan
	defer loan.End()
	old, err := b.bases(ctx, r.Store.Lenient, parsed, &loan)
	if err != nil {
		return nil, err
	}
	made := &body{segment: b.own()}
	bases := patch.DataOf(old[:len(made.segment.Bases)])
	for i, room := 0, mostFound-len(found); i < len(bases) && len(found) > 0; i++ {
		if bases[i] != nil {
			if room--; room < 0 {
				bases[i] = nil
			}
		}
	}
	bases = append(bases, r.readFound(ctx, found, held, &loan)...)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var onFound bool
	r.Store.CPU.Compute(cpu.Remote, cpu.MuchWork, func() {
		var patched []chunk.Chunk
		var blocks []block.Block
		if blocks, err = parsed.Decode(old, &loan, func(c *patch.Chunk) { patched = append(patched, c.Chunk) }); err == nil {
			made.data, onFound = segment.EncodeScattered(append(block.BuildQuickLent(patched, &loan), blocks...), bases)
		}
	})
	if err != nil {
		return nil, err
	}
	r.Log.Debug("encoded on found bases", "bases", len(found), "before", len(b.data), "after", len(made.data))
	if b.found == 0 && (!onFound || len(made.data) > len(b.data)-len(b.data)/leastSaved-len(found)*chunk.NameSize) {
		return nil, errSavesLittle
	}
	made.segment.Bases, made.found = slices.Concat(made.segment.Bases, found), len(found)
	return made, nil
}

// readFound returns the bytes of those that are held, and nil for the others. One that can't be read now only costs bytes.
func (r *Replicator) readFound(ctx context.Context, found []chunk.Name, held *heldBases, loan *buffer.Loan) [][]byte {
	var wanted []chunk.Name
	for i, name := range found {
		if held.has(i) {
			wanted = append(wanted, name)
		}
	}
	read, _ := r.Store.Lenient.GetBases(ctx, cpu.Remote, wanted, loan)
	all := make([][]byte, len(found))
	for i, data := 0, patch.DataOf(read); len(data) > 0; i++ {
		if held.has(i) {
			all[i], data = data[0], data[1:]
		}
	}
	return all
}
