package tree

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// Merge returns the state that has the writes of both. Its work grows with their difference, and its memory with the versions of one key.
//
// They clash if each has a write that the other lacks, and the result drops or replaces an object that either shows.
// That needs no common key: one may have pruned the data that the other's new index names.
// They also clash if one gets an object under a key at which it has deleted one, or a backup under a lock of restic.
// A clash does not change the result, which depends only on the set of writes: a merge makes none of its own.
func Merge(ctx context.Context, nodes Nodes, ours, theirs State) (merged State, clash bool, err error) {
	return (&merger{nodes: nodes}).merge(ctx, ours, theirs)
}

// MergeSince is Merge for two states that were both made from base, where ours has no write that theirs has gained since.
// Its work grows only with the versions of the keys that theirs has changed, and it looks for a clash only in those.
func MergeSince(ctx context.Context, nodes Nodes, base, ours, theirs State) (merged State, clash bool, err error) {
	since, err := readFolders(ctx, nodes, base.Root)
	if err != nil {
		return State{}, false, err
	}
	return (&merger{nodes: nodes, base: map[string]manifest.Entry{since.versions.Name: since.versions, since.removed.Name: since.removed}}).merge(ctx, ours, theirs)
}

func (m *merger) merge(ctx context.Context, ours, theirs State) (merged State, clash bool, err error) {
	for side, s := range []State{ours, theirs} {
		if m.seen[side], err = s.Vector(ctx, m.nodes); err != nil {
			return State{}, false, err
		}
	}
	switch {
	case m.seen[0].Covers(m.seen[1]):
		merged = ours
	case m.seen[1].Covers(m.seen[0]):
		merged = theirs
	default:
		if merged, err = m.trees(ctx, ours, theirs); err != nil {
			return State{}, false, err
		}
	}
	all := maps.Clone(m.seen[0])
	all.Merge(m.seen[1])
	heads := [2][]record.Dot{ours.Writes.Heads, theirs.Writes.Heads}
	merged.Writes = Writes{
		Heads:  surviving(heads, m.seen, func(d record.Dot) record.Dot { return d }),
		Recent: recent(all, slices.Concat(heads[:]...), interleave(ours.Writes.Recent, theirs.Writes.Recent)),
	}
	merged.Setups = surviving([2][]Setup{ours.Setups, theirs.Setups}, m.seen, func(u Setup) record.Dot { return u.Born })
	return merged, m.clash, nil
}

func interleave(a, b []record.Dot) (both []record.Dot) {
	for ; len(a) > 0; a, b = b, a[1:] {
		both = append(both, a[0])
	}
	return append(both, b...)
}

// merger edits our tree, which is side 0, wherever theirs differs.
type merger struct {
	nodes  Nodes
	seen   [2]record.Vector
	totals Totals
	clash  bool
	// restic says that they differ in a lock or a snapshot of restic.
	restic bool
	// base has the key lists of the base of MergeSince, by name.
	base map[string]manifest.Entry
}

// pair is one version as each side has it, or nil where it does not.
type pair [2]*version

func (p pair) either() *version { return cmp.Or(p[0], p[1]) }

func (m *merger) trees(ctx context.Context, ours, theirs State) (State, error) {
	f, err := readFolders(ctx, m.nodes, ours.Root)
	if err != nil {
		return State{}, err
	}
	other, err := readFolders(ctx, m.nodes, theirs.Root)
	if err != nil {
		return State{}, err
	}
	m.totals = ours.Totals
	if m.base != nil {
		if err := m.noteDeletesSince(ctx, f, other); err != nil {
			return State{}, err
		}
	}
	before := f.versions
	if f.versions, err = m.versions(ctx, before, other.versions, [2]manifest.Entry{f.removed, other.removed}); err != nil {
		return State{}, err
	}
	if m.restic && !m.clash {
		if err := m.noteBrokenLock(ctx, before, other.versions); err != nil {
			return State{}, err
		}
	}
	if f.removed, err = m.removed(ctx, f.removed, other.removed); err != nil {
		return State{}, err
	}
	if err := f.raise(ctx, m.nodes, m.seen[1].Beyond(m.seen[0]), m.nodes.Emit); err != nil {
		return State{}, err
	}
	root, err := f.write(m.nodes.Emit)
	return State{Root: root, Totals: m.totals}, err
}

// differences is compare. With a base, it leaves out the keys that theirs has as the base does, since ours has settled those.
func (m *merger) differences(ctx context.Context, ours, theirs manifest.Entry, visit func(pair) error) error {
	if m.base == nil {
		return m.compare(ctx, ours, theirs, visit)
	}
	sides := m.cursors(ours, theirs)
	return m.changedKeys(ctx, theirs, func(key string) error { return compareKey(ctx, sides, key, visit) })
}

// changedKeys visits the keys in which a key list of theirs differs from that of the base.
func (m *merger) changedKeys(ctx context.Context, theirs manifest.Entry, visit func(key string) error) error {
	last := ""
	return m.compare(ctx, m.base[theirs.Name], theirs, func(changed pair) error {
		if changed.either().key == last {
			return nil
		}
		last = changed.either().key
		return visit(last)
	})
}

// compareKey is compare for one key.
func compareKey(ctx context.Context, sides cursors, key string, visit func(pair) error) (err error) {
	for from, to := manifest.BeforeKey(key), manifest.AfterKey(key); ; {
		var next [2]*manifest.Entry
		name := to
		for side, c := range sides {
			if next[side], err = c.From(ctx, from); err != nil {
				return err
			} else if next[side] != nil {
				name = min(name, next[side].Name)
			}
		}
		if name == to {
			return nil
		}
		var p pair
		for side, e := range next {
			if e != nil && e.Name == name && err == nil {
				p[side], err = decodeVersion(e)
			}
		}
		if err == nil && (p[0] == nil || p[1] == nil || next[0].Object != next[1].Object) {
			err = visit(p)
		}
		if err != nil {
			return err
		}
		from = name + "\x00"
	}
}

// compare visits the versions in which two key lists differ, in order.
func (m *merger) compare(ctx context.Context, ours, theirs manifest.Entry, visit func(pair) error) error {
	top := manifest.Change{Path: manifest.NewPath("/"), Old: &ours, New: &theirs}
	return manifest.Compare(ctx, m.nodes, m.nodes, top, nil, func(c manifest.Change) (err error) {
		if c.Path.Depth() == 0 {
			return nil
		}
		var p pair
		for side, e := range []*manifest.Entry{c.Old, c.New} {
			if p[side], err = decodeVersion(e); err != nil {
				return err
			}
		}
		return visit(p)
	})
}

// survivor returns a version with its surviving lives, or nil if it has none.
func (m *merger) survivor(p pair) *version {
	if lives := mergeLives([2][]life{p[0].lives(), p[1].lives()}, m.seen); len(lives) > 0 {
		return p.either().with(lives)
	}
	return nil
}

func (m *merger) removed(ctx context.Context, ours, theirs manifest.Entry) (manifest.Entry, error) {
	out := &editor{nodes: m.nodes, dir: ours, count: m.totals.countRemoved}
	if err := m.differences(ctx, ours, theirs, func(p pair) error { return out.replace(ctx, p[0], m.survivor(p)) }); err != nil {
		return ours, err
	}
	return out.finish(ctx)
}

func (m *merger) versions(ctx context.Context, ours, theirs manifest.Entry, removed [2]manifest.Entry) (manifest.Entry, error) {
	out := &editor{nodes: m.nodes, dir: ours, count: m.totals.count}
	around := manifest.NewCursor(m.nodes, &ours)
	forDeletes := m.cursors(removed[0], removed[1])
	var differing []pair // of one key
	settle := func() error {
		if len(differing) == 0 {
			return nil
		}
		all, err := withCommon(ctx, around, differing)
		if differing = nil; err != nil {
			return err
		}
		if err := m.noteLostDelete(ctx, forDeletes, all); err != nil {
			return err
		}
		return m.key(ctx, out, all)
	}
	err := m.differences(ctx, ours, theirs, func(p pair) (err error) {
		if len(differing) > 0 && differing[0].either().key != p.either().key {
			err = settle()
		}
		if differing = append(differing, p); !m.restic {
			_, _, m.restic = concernsRestic(p.either())
		}
		return err
	})
	if err == nil {
		err = settle()
	}
	if err != nil {
		return ours, err
	}
	return out.finish(ctx)
}

// withCommon adds to the differing versions of a key those common ones that matter: the newest, which may be
// the current one, and the null ones if a null version differs. The result is in order, the newest first.
func withCommon(ctx context.Context, ours *manifest.Cursor, pairs []pair) ([]pair, error) {
	differs, nulls := map[string]bool{}, false
	for _, p := range pairs {
		differs[p.either().name()] = true
		nulls = nulls || slices.ContainsFunc(slices.Concat(p[0].lives(), p[1].lives()), func(l life) bool { return l.Null })
	}
	key, newest := pairs[0].either().key, true
	for from, to := manifest.BeforeKey(key), manifest.AfterKey(key); newest || nulls; {
		e, err := ours.From(ctx, from)
		if err != nil {
			return nil, err
		}
		if e == nil || e.Name >= to {
			break
		}
		if from = e.Name + "\x00"; differs[e.Name] {
			continue
		}
		v, err := decodeVersion(e)
		if err != nil {
			return nil, err
		}
		if newest || v.bornNull() {
			pairs = append(pairs, pair{v, v})
		}
		newest = false
	}
	slices.SortFunc(pairs, func(a, b pair) int { return cmp.Compare(a.either().id, b.either().id) })
	return pairs, nil
}

// survivors yields the versions of one key, which come newest first, each with what the merge leaves of it.
func (m *merger) survivors(pairs []pair) iter.Seq2[pair, *version] {
	return func(yield func(pair, *version) bool) {
		hasNull := false
		for _, p := range pairs {
			v := m.survivor(p)
			if v != nil && v.bornNull() {
				v.Outranked, hasNull = hasNull, true
			}
			if !yield(p, v) {
				return
			}
		}
	}
}

func shown(v *version) bool { return v != nil && !v.hidden() }

// key merges the versions of one key, which come newest first.
func (m *merger) key(ctx context.Context, out *editor, pairs []pair) error {
	var hasCurrent bool
	var hadCurrent [2]bool
	for p, v := range m.survivors(pairs) {
		for side, was := range p {
			if !shown(was) {
				continue
			}
			dropped, replaced := !shown(v), hasCurrent && !hadCurrent[side]
			m.clash = m.clash || !was.DeleteMarker && (dropped || replaced)
			hadCurrent[side] = true
		}
		hasCurrent = hasCurrent || shown(v)
		if err := out.replace(ctx, p[0], v); err != nil {
			return err
		}
	}
	return nil
}
