package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// ErrNeeded says that a pack holds a live chunk that is not Durable in any other.
var ErrNeeded = rpc.Errorf(rpc.Conflict, "a live chunk is not yet safe in another pack")

// Emptied is the proof that a pack may be dropped: each of its live chunks is in
// one of Replacements. It holds for as long as those are Durable.
type Emptied struct {
	_            struct{} `cbor:",toarray"`
	Pack         packtable.Number
	Replacements []packtable.Number
	// Marked is that of the verdict which said what is live, if one did.
	Marked consensus.Position
}

// ProveEmptied returns the proofs for condemned packs, or else ErrNeeded. It takes
// nothing from whoever copied the chunks: it reads the packs' own trailers, asks live
// about each name in them, and finds the live ones through the index and the table.
// Unless those copies have only just been written, the nodes also check them for rot.
// A pack gets no proof while its replacements are in the data folders, and the disks have no room for them.
func (rc *Reclaimer) ProveEmptied(ctx context.Context, numbers []packtable.Number, live func([]chunk.Name) ([]bool, error)) ([]Emptied, error) {
	packs, err := rc.table.Contents(ctx, numbers)
	if err != nil {
		return nil, err
	}
	if len(packs) < len(numbers) {
		return nil, rpc.Errorf(rpc.Conflict, "a pack has left the table, or has lost its trailer")
	}
	var names []chunk.Name
	var homes []packtable.Number
	for _, p := range packs {
		names = append(names, namesIn(p.Entries)...)
		homes = append(homes, slices.Repeat([]packtable.Number{p.Number}, len(p.Entries))...)
	}
	isLive, err := live(names)
	if err != nil {
		return nil, err
	}
	var needed []chunk.Name
	var neededIn []packtable.Number
	for i, name := range names {
		if isLive[i] {
			needed = append(needed, name)
			neededIn = append(neededIn, homes[i])
		}
	}
	found, err := rc.locator.locate(ctx, needed, true, noProof)
	if err != nil {
		return nil, err
	}
	replacements, unread := map[packtable.Number][]packtable.Number{}, frameSet{}
	for i, p := range found.judge(rc.locator.steadyView(ctx, found)) {
		n := neededIn[i]
		if p.State != Durable || slices.Contains(numbers, p.Pack) {
			return nil, fmt.Errorf("%w: chunk %s of pack %d is %s, at best in pack %d", ErrNeeded, needed[i], n, p.State, p.Pack)
		}
		replacements[n] = append(replacements[n], p.Pack)
		for _, c := range found.copies[i] {
			if c.Pack == p.Pack && (c.Pack < n || !rc.table.ages.isFresh(c.Pack)) {
				unread.add(found.packs[c.Pack], c.Frame)
			}
		}
	}
	if err := rc.inspect(ctx, unread); rpc.CodeOf(err) == rpc.Busy {
		return nil, fmt.Errorf("%w: %s", ErrNeeded, err.Error())
	} else if err != nil {
		return nil, err
	}
	proofs := make([]Emptied, len(numbers))
	for i, n := range numbers {
		slices.Sort(replacements[n])
		proofs[i] = Emptied{Pack: n, Replacements: slices.Compact(replacements[n])}
	}
	if len(replacements) == 0 || !rc.dataFolders.Matter(ctx) {
		return proofs, nil
	}
	return rc.replacedOnDisks(ctx, proofs)
}

// replacedOnDisks has the replacements moved to the disks, and returns the proofs for which there was room.
// A confirmed backup may rely on a pack being on the disks, while an older twin is not.
func (rc *Reclaimer) replacedOnDisks(ctx context.Context, proofs []Emptied) ([]Emptied, error) {
	var all []packtable.Number
	for _, p := range proofs {
		all = append(all, p.Replacements...)
	}
	switch _, err := rc.dataFolders.Leave(ctx, all); {
	case err == nil:
		return proofs, nil
	case rpc.CodeOf(err) != rpc.Full:
		return nil, fmt.Errorf("%w: %s", ErrNeeded, err.Error())
	case len(proofs) == 1:
		return nil, nil
	}
	var replaced []Emptied
	for i := range proofs {
		one, err := rc.replacedOnDisks(ctx, proofs[i:i+1])
		if err != nil {
			return nil, err
		}
		replaced = append(replaced, one...)
	}
	return replaced, nil
}

// inspect fails with Busy if there is rot under some frames, or under the bases of those that are patches.
func (rc *Reclaimer) inspect(ctx context.Context, frames frameSet) error {
	bases, err := rc.reader.basesOf(ctx, slices.DeleteFunc(frames.reads(), func(r *stripe.Read) bool { return r.Pack.Dependencies == nil }))
	if err != nil {
		return err
	}
	in := rc.reader.NewInspection(0)
	in.frames = frames
	if _, err := in.add(ctx, bases, true); err != nil {
		return err
	}
	return in.Run(ctx)
}

// Drop removes those of the packs that were condemned at or before the given
// position, and returns the bytes that they took on all disks. It fails with
// ErrNeeded if a proof no longer holds. A pack on which another still depends stays.
func (rc *Reclaimer) Drop(ctx context.Context, proofs []Emptied, condemned consensus.Position) (freed uint64, err error) {
	defer rc.FreeDropped(ctx)
	return rc.DropBy(ctx, proofs, condemned, 0, func(ctx context.Context, req *packtable.Dropping) (*uint64, error) {
		return packtable.Drop.Propose(ctx, rc.group, req)
	})
}

// Dropper proposes packtable.Drop, or a command that applies it on further conditions.
type Dropper func(context.Context, *packtable.Dropping) (*uint64, error)

// DropBy is Drop with the caller's own command. It does not wait for the nodes to free the space.
// A command whose own conditions are costly asks for at least so many packs in each.
func (rc *Reclaimer) DropBy(ctx context.Context, proofs []Emptied, condemned consensus.Position, least int, propose Dropper) (freed uint64, err error) {
	proofs = slices.Clone(proofs)
	// A pack must outlast the newer ones that depend on it.
	slices.SortFunc(proofs, func(a, b Emptied) int { return cmp.Compare(b.Pack, a.Pack) })
	for len(proofs) > 0 && err == nil {
		err = drops.Step(ctx, rc.group, func(ctx context.Context, most int) (int, error) {
			count := min(max(most, least), drops.Most, len(proofs))
			bytes, err := rc.dropBatch(ctx, proofs[:count], condemned, propose)
			freed, proofs = freed+bytes, proofs[count:]
			return count, err
		})
	}
	return freed, err
}

func (rc *Reclaimer) dropBatch(ctx context.Context, proofs []Emptied, condemned consensus.Position, propose Dropper) (uint64, error) {
	req := &packtable.Dropping{Condemned: condemned, Replacements: map[packtable.Number][]packtable.Number{}}
	var replacements []packtable.Number
	for _, p := range proofs {
		req.Packs = append(req.Packs, p.Pack)
		req.Marked = min(cmp.Or(req.Marked, p.Marked), p.Marked)
		req.Replacements[p.Pack] = p.Replacements
		replacements = append(replacements, p.Replacements...)
	}
	replacements = slices.Compact(slices.Sorted(slices.Values(replacements)))
	for {
		// Another node may have made the proofs, from packs that this one has yet to hear of.
		if _, err := rc.group.Barrier(ctx); err != nil {
			return 0, err
		}
		if err := rc.copies.AwaitPacks(ctx, replacements); err != nil {
			return 0, err
		}
		var safe bool
		rc.group.View(func(r kv.Reader, at consensus.Position) { safe, req.Proven = rc.health.AllDurable(r, replacements), at })
		if !safe {
			return 0, ErrNeeded
		}
		bytes, err := propose(ctx, req)
		if err == nil {
			return *bytes, nil
		}
		if !errors.Is(err, packtable.ErrDisturbed) {
			return 0, err
		}
	}
}
