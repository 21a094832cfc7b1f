package manifest

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// EventKind says what a walk has come to.
type EventKind uint8

// Every entry gets an Enter and a Leave. Between them come a directory's
// entries, or a file's Data, and a Fault for each node of it that can't be read.
const (
	Enter EventKind = iota
	Data
	Fault
	Leave
)

// Event is one stop of a walk.
type Event struct {
	Kind EventKind
	// Path is the entry's absolute path in the snapshot.
	Path  *Path
	Entry *Entry
	// Extents, for Data, are consecutive and start at Offset in the file.
	Extents []Extent
	Offset  uint64
	// Err is the reason for a Fault.
	Err error
}

// Choice is what a walk does with an entry.
type Choice uint8

const (
	// Skip leaves the entry out.
	Skip Choice = iota
	// Show reports the entry but reads nothing below it.
	Show
	// Open also reports a directory's entries, or a file's extents.
	Open
)

// Chooser steers a walk. It is called well ahead of the visits, and not in their order.
type Chooser func(path *Path, e *Entry) Choice

// OpenAll is the Chooser that leaves nothing out.
func OpenAll(*Path, *Entry) Choice { return Open }

// Walk visits the entry e, which is at path, and what choose opens below it,
// depth first and in order of name. It carries on past missing and invalid
// nodes, and stops at an error from the source or from visit.
func Walk(ctx context.Context, src chunk.Source, path string, e *Entry, choose Chooser, visit func(Event) error) error {
	return traverse(ctx, src, choose.entry(nil, NewPath(path), e, 0), visit)
}

func (choose Chooser) entry(steps []step[Event], path *Path, e *Entry, depth int) []step[Event] {
	choice := choose(path, e)
	if choice == Skip {
		return steps
	}
	at := Event{Path: path, Entry: e}
	steps = append(steps, at.as(Enter))
	switch {
	case choice != Open:
	case e.Type == Dir && depth > MaxDepth:
		steps = append(steps, at.fault(errTooDeep()))
	case !e.Tree.IsZero():
		steps = append(steps, choose.node(at, e.top(), depth))
	case len(e.Extents) > 0:
		steps = append(steps, at.data(e.Extents))
	}
	return append(steps, at.as(Leave))
}

func (choose Chooser) node(at Event, c child, depth int) step[Event] {
	return loading(c, func(n *node, err error) (steps []step[Event], _ error) {
		switch {
		case err != nil:
			return []step[Event]{at.fault(err)}, nil
		case len(n.extents) > 0:
			return []step[Event]{at.data(n.extents)}, nil
		}
		for _, below := range n.children {
			steps = append(steps, choose.node(at, below, depth))
			at.Offset += below.Size
		}
		for i := range n.entries {
			steps = choose.entry(steps, at.Path.Child(n.entries[i].Name), &n.entries[i], depth+1)
		}
		return steps, nil
	}).patiently()
}

func (ev Event) as(kind EventKind) step[Event] {
	ev.Kind = kind
	return step[Event]{result: ev}
}

func (ev Event) data(extents []Extent) step[Event] {
	ev.Extents = extents
	return ev.as(Data)
}

func (ev Event) fault(err error) step[Event] {
	ev.Err = err
	return ev.as(Fault)
}
