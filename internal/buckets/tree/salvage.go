package tree

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// Salvage makes a whole tree from one that has lost nodes. Like Empty, that is no write.
//
// A merge takes a version that the result lacks for deleted. So a lost part of a key list gets every version that
// any seal has in that range, and that the newest restore point has in which the range can be read.
type Salvage struct {
	// Nodes must lack only what is lost at every site.
	Nodes Nodes
	// Seals and Points are the bucket's other states, newest first.
	Seals, Points []State
	// Lost has chunks of objects. No version that needs one is taken from another state.
	Lost map[chunk.Name]bool
	// Gaps counts the lost parts that Apply has met.
	Gaps int
}

type entries = iter.Seq2[*manifest.Entry, error]

func none(func(*manifest.Entry, error) bool) {}

func isMissing(err error) bool {
	_, missing := errors.AsType[*manifest.MissingError](err)
	return missing
}

// Apply is the package's Apply for a base that has lost nodes. It reads and emits the whole tree.
func (s *Salvage) Apply(ctx context.Context, base State, writes []Write) (State, error) {
	seen, err := s.vector(ctx, base)
	if err != nil {
		return State{}, err
	}
	next, f := State{Writes: base.Writes, Setups: base.Setups}, namedFolders()
	// A key shows one null version: the one that the writes add, or else the newest.
	replaced, present, lastNull := map[string]bool{}, map[string]bool{}, ""
	for _, w := range writes {
		if w.Add != nil && w.Add.Null {
			replaced[w.Add.Key] = true
		}
		present[nameOf(w.Remove)], present[nameOf(w.Relock)] = false, false
	}
	err = s.emitList(ctx, &f.versions, base, seen, func(v *version) {
		if v.bornNull() {
			v.Outranked, lastNull = replaced[v.key] || lastNull == v.key, v.key
		}
		if _, named := present[v.name()]; named {
			present[v.name()] = true
		}
		next.Totals.count(v, 1)
	})
	if err == nil {
		err = s.emitList(ctx, &f.removed, base, seen, func(v *version) { next.Totals.countRemoved(v, 1) })
	}
	if err == nil {
		err = f.raise(ctx, s.Nodes, seen, s.Nodes.Emit)
	}
	if err == nil {
		next.Root, err = f.write(s.Nodes.Emit)
	}
	if err == nil {
		err = s.Nodes.Flush(ctx)
	}
	if err != nil {
		return State{}, err
	}
	return Apply(ctx, s.Nodes, next, onlyOn(present, writes), s.Nodes.Emit)
}

func nameOf(v *bucket.Version) string {
	if v == nil {
		return ""
	}
	return manifest.KeyName(v.Key, v.ID)
}

// onlyOn returns some writes without their changes to versions that are not present, unless they add those themselves.
func onlyOn(present map[string]bool, writes []Write) (fitting []Write) {
	for _, w := range writes {
		if present[nameOf(w.Add)] = true; !present[nameOf(w.Remove)] {
			w.Remove = nil
		}
		if !present[nameOf(w.Relock)] {
			w.Relock = nil
		}
		fitting = append(fitting, w)
	}
	return fitting
}

// vector returns that of base, or else what its record and the states that it covers tell of it.
func (s *Salvage) vector(ctx context.Context, base State) (record.Vector, error) {
	seen, err := base.Vector(ctx, s.Nodes)
	if !isMissing(err) {
		return seen, err
	}
	s.Gaps++
	seen = base.Writes.Vector()
	for _, other := range slices.Concat(s.Seals, s.Points) {
		if other.Writes.Within(seen) {
			v, err := other.Vector(ctx, s.Nodes)
			if err != nil && !isMissing(err) {
				return nil, err
			}
			seen.Merge(v)
			seen.Merge(other.Writes.Vector())
		}
	}
	return seen, nil
}

// emitList emits one key list. It shows each version to visit, which may change it.
func (s *Salvage) emitList(ctx context.Context, dir *manifest.Entry, base State, seen record.Vector, visit func(*version)) (err error) {
	b := manifest.NewKeyListBuilder(nil, s.Nodes.Emit)
	for e, err := range s.remains(ctx, base, dir.Name, manifest.Names{Last: manifest.AfterPrefix("")}, func(gap manifest.Names) entries {
		s.Gaps++
		return s.usable(ctx, seen, s.elsewhere(ctx, dir.Name, gap))
	}) {
		var v *version
		if err == nil {
			v, err = decodeVersion(e)
		}
		if err == nil {
			visit(v)
			err = b.Add(v.entry())
		}
		if err != nil {
			return err
		}
	}
	dir.Tree, err = b.Finish()
	return err
}

// remains is manifest.Remains for a folder of a state whose top node may be lost too.
func (s *Salvage) remains(ctx context.Context, of State, folder string, within manifest.Names, instead func(manifest.Names) entries) entries {
	dir, err := new(manifest.Finger).Find(ctx, s.Nodes, manifest.Root(of.Root), folder)
	if isMissing(err) {
		return instead(within)
	} else if err != nil {
		return func(yield func(*manifest.Entry, error) bool) { yield(nil, err) }
	}
	return manifest.Remains(ctx, s.Nodes, dir, within, instead)
}

// elsewhere yields what the other states have in a range.
func (s *Salvage) elsewhere(ctx context.Context, folder string, gap manifest.Names) entries {
	nothing := func(manifest.Names) entries { return none }
	points := nothing
	for _, p := range slices.Backward(s.Points) {
		older := points
		points = func(gap manifest.Names) entries { return s.remains(ctx, p, folder, gap, older) }
	}
	all := points(gap)
	for _, seal := range slices.Backward(s.Seals) {
		all = union(s.remains(ctx, seal, folder, gap, nothing), all)
	}
	return all
}

// union yields the entries of both in order. Of two with one name, it yields the first's.
func union(first, second entries) entries {
	return func(yield func(*manifest.Entry, error) bool) {
		next, stop := iter.Pull2(second)
		defer stop()
		other, otherErr, more := next()
		for e, err := range first {
			for ; err == nil && more && (otherErr != nil || other.Name <= e.Name); other, otherErr, more = next() {
				if (otherErr != nil || other.Name != e.Name) && !yield(other, otherErr) {
					return
				}
			}
			if !yield(e, err) {
				return
			}
		}
		for more && yield(other, otherErr) {
			other, otherErr, more = next()
		}
	}
}

// usable leaves out the versions whose bytes are lost, and those of writes that are not in seen, which a merge will bring.
func (s *Salvage) usable(ctx context.Context, seen record.Vector, all entries) entries {
	return func(yield func(*manifest.Entry, error) bool) {
		for e, err := range all {
			var v *version
			var lost bool
			if err == nil {
				v, err = decodeVersion(e)
			}
			if err == nil && len(s.Lost) > 0 {
				lost, err = needsAny(ctx, s.Nodes, v.content.Refs(), s.Lost)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			v.Lives = slices.DeleteFunc(v.Lives, func(l life) bool { return !seen.Has(l.Born) })
			if !lost && len(v.Lives) > 0 && !yield(v.entry(), nil) {
				return
			}
		}
	}
}
