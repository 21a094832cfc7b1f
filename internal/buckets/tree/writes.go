package tree

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// maxRecent bounds Writes.Recent, unless a merge has more heads than that.
const maxRecent = 16

// Writes is what a seal's record says of the writes that its state includes.
//
// Every election starts a log, so the whole vector grows for ever. It is in the tree, where
// seals share it. Writes is a part of it, whose size does not depend on the bucket's age.
type Writes struct {
	// Heads are the writes that no other write of the state came after, in order of log. They determine all the rest.
	Heads []record.Dot `cbor:"1,keyasint,omitempty"`
	// Recent has the last write of each of the logs that were written or merged last, the latest first. It has all Heads.
	Recent []record.Dot `cbor:"2,keyasint,omitempty"`
}

// Vector returns Recent as a vector.
func (w Writes) Vector() record.Vector {
	v := make(record.Vector, len(w.Recent))
	for _, d := range w.Recent {
		v[d.Log] = d.Seq
	}
	return v
}

// MayOmit reports whether the state may include logs that Recent has had no room for.
func (w Writes) MayOmit() bool { return len(w.Recent) >= maxRecent }

// Within reports whether a state that has the writes in v has all of these.
func (w Writes) Within(v record.Vector) bool {
	return !slices.ContainsFunc(w.Heads, func(d record.Dot) bool { return !v.Has(d) })
}

// Covers reports whether s is known to include every write of other. It can miss a state that is many logs
// older. Merge then reads the whole vectors, and its result covers both of its inputs.
func (s State) Covers(other State) bool { return other.Writes.Within(s.Writes.Vector()) }

// recent returns Writes.Recent for a vector: the logs of all the needed writes, and then those of as many others as fit.
func recent(v record.Vector, needed, others []record.Dot) (last []record.Dot) {
	for i, d := range slices.Concat(needed, others) {
		if d.Seq = v[d.Log]; !slices.Contains(last, d) && (i < len(needed) || len(last) < maxRecent) {
			last = append(last, d)
		}
	}
	return last
}

func compareDots(a, b record.Dot) int {
	return cmp.Or(cmp.Compare(a.Log, b.Log), cmp.Compare(a.Seq, b.Seq))
}

// surviving is the rule of every merge: a life survives if both sides have it, or if the one that lacks it has never seen it.
func surviving[T any](lives [2][]T, seen [2]record.Vector, born func(T) record.Dot) (kept []T) {
	for _, l := range lives[0] {
		if !seen[1].Has(born(l)) || slices.ContainsFunc(lives[1], func(o T) bool { return born(o) == born(l) }) {
			kept = append(kept, l)
		}
	}
	for _, l := range lives[1] {
		if !seen[0].Has(born(l)) {
			kept = append(kept, l)
		}
	}
	slices.SortFunc(kept, func(a, b T) int { return compareDots(born(a), born(b)) })
	return kept
}

// Vector reads the whole vector of a state from its tree.
func (s State) Vector(ctx context.Context, src chunk.Source) (record.Vector, error) {
	if s.Root.IsZero() {
		return record.Vector{}, nil
	}
	f, err := readFolders(ctx, src, s.Root)
	if err != nil {
		return nil, err
	}
	v := record.Vector{}
	for e, err := range manifest.Entries(ctx, src, f.logs.Tree) {
		if err != nil {
			return nil, err
		}
		log, logErr := strconv.ParseUint(e.Name, 16, 64)
		seq, seqErr := strconv.ParseUint(e.Object, 10, 64)
		if err := cmp.Or(logErr, seqErr); err != nil {
			return nil, fmt.Errorf("%w: a bucket's vector: %w", manifest.ErrInvalid, err)
		}
		v[record.Log(log)] = seq
	}
	return v, nil
}

// Has reports whether s includes a write. It reads the tree only if Recent has had no room for the write's log.
func (s State) Has(ctx context.Context, src chunk.Source, write record.Dot) (_ bool, err error) {
	v := s.Writes.Vector()
	if _, recent := v[write.Log]; !recent && s.Writes.MayOmit() {
		v, err = s.Vector(ctx, src)
	}
	return v.Has(write), err
}

// raise stores some entries of the vector.
func (f *folders) raise(ctx context.Context, src chunk.Source, raised record.Vector, emit manifest.Emit) (err error) {
	var edits []manifest.Edit
	for _, log := range slices.Sorted(maps.Keys(raised)) {
		entry := &manifest.Entry{Type: manifest.File, Mode: 0o600, Object: strconv.FormatUint(raised[log], 10)}
		edits = append(edits, manifest.Edit{Name: fmt.Sprintf("%016x", uint64(log)), Entry: entry})
	}
	f.logs.Tree, err = manifest.EditDir(ctx, src, &f.logs, edits, emit)
	return err
}
