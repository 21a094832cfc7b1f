package manifest

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Diff and Compare go down two versions of a directory or file together. They
// open the taller side's nodes, drop those that both sides have, and repeat
// until only leaves that differ are left.

// unloaded names the parts that have yet to be loaded.
func unloaded(runs ...[]part) (names []chunk.Name) {
	for _, run := range runs {
		for _, p := range run {
			if p.node == nil {
				names = append(names, p.Name)
			}
		}
	}
	return names
}

// countLarge counts the parts that have yet to be loaded, and may be far larger than most.
func countLarge(runs ...[]part) (n int) {
	for _, run := range runs {
		for _, p := range run {
			if p.node == nil && p.mayBeLarge() {
				n++
			}
		}
	}
	return n
}

// windowFor returns how many nodes of two runs to compare at once: fewer if many are large.
func windowFor(was, now []part) int {
	if few := roundBytes / largeNode; countLarge(was, now) > few {
		return few
	}
	return diffWindow
}

// loadParts loads the unloaded parts of run from the front of data, and returns
// the rest of data. It tells outcome about each, and leaves out those that failed.
func loadParts(run []part, data [][]byte, outcome func(part, error) error) ([]part, [][]byte, error) {
	loaded := make([]part, 0, len(run))
	for _, p := range run {
		if p.node == nil {
			n, err := p.load(data[0])
			data = data[1:]
			if err := outcome(p, err); err != nil {
				return nil, nil, err
			}
			if n == nil {
				continue
			}
			p = part{child: n.child, node: n, file: p.file, offset: p.offset}
		}
		loaded = append(loaded, p)
	}
	return loaded, data, nil
}

// height returns the level of the taller of two loaded runs.
func height(was, now []part) (level int8) {
	for _, run := range [][]part{was, now} {
		if len(run) > 0 {
			level = max(level, run[0].level)
		}
	}
	return level
}

// descend goes down one level, and returns the nodes there that only one side has.
func descend(was, now []part) (_, _ []part) {
	level := height(was, now)
	was, now = below(was, level), below(now, level)
	return without(was, now), without(now, was)
}

func below(run []part, level int8) (children []part) {
	if len(run) == 0 || run[0].level < level {
		return run
	}
	for _, p := range run {
		offset := p.offset
		for _, c := range p.node.children {
			children = append(children, part{child: c, file: p.file, offset: offset})
			offset += c.Size
		}
	}
	return children
}

func without(run, other []part) []part {
	shared := make(map[child]bool, len(other))
	for _, p := range other {
		shared[p.child] = true
	}
	return slices.DeleteFunc(slices.Clone(run), func(p part) bool { return shared[p.child] })
}

func entriesOf(leaves []part) []*Entry {
	count := 0
	for _, p := range leaves {
		count += len(p.node.entries)
	}
	entries := make([]*Entry, 0, count)
	for _, p := range leaves {
		for i := range p.node.entries {
			entries = append(entries, &p.node.entries[i])
		}
	}
	return entries
}

func extentsOf(leaves []part) (extents []Extent) {
	for _, p := range leaves {
		extents = append(extents, p.node.extents...)
	}
	return extents
}

// joinByName pairs two sorted lists of entries. A name that one side lacks is nil there.
func joinByName(was, now []*Entry) iter.Seq2[*Entry, *Entry] {
	return func(yield func(old, e *Entry) bool) {
		for len(was) > 0 || len(now) > 0 {
			var old, e *Entry
			switch {
			case len(now) == 0 || len(was) > 0 && was[0].Name < now[0].Name:
				old, was = was[0], was[1:]
			case len(was) == 0 || now[0].Name < was[0].Name:
				e, now = now[0], now[1:]
			default:
				old, e, was, now = was[0], now[0], was[1:], now[1:]
			}
			if !yield(old, e) {
				return
			}
		}
	}
}
