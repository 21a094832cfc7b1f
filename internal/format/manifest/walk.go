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

	// leaf names the node that has the attributes of Entry, if the walk has let go of them.
	leaf *chunk.Name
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

// An entry waits for all that is below the folders before it, and a folder for all that is below itself. A walk keeps
// up to maxWaiting bytes of the attributes that are longer than a node, and reads the others again when they are due.
const maxWaiting = 2 * roundBytes

type walker struct {
	choose  Chooser
	waiting int
}

func longXattrs(e *Entry) int {
	if size := e.XattrSize(); size > maxNodeSize {
		return size
	}
	return 0
}

// Walk visits the entry e, which is at path, and what choose opens below it,
// depth first and in order of name. It carries on past missing and invalid
// nodes, and stops at an error from the source or from visit.
func Walk(ctx context.Context, src chunk.Source, path string, e *Entry, choose Chooser, visit func(Event) error) error {
	w := &walker{choose: choose}
	// whole is the last entry that was read again, for bare.
	var bare, whole *Entry
	return traverse(ctx, src, w.entry(nil, NewPath(path), e, nil, 0), func(ev Event) error {
		if ev.Kind == Leave {
			w.waiting -= longXattrs(ev.Entry)
		}
		if ev.leaf != nil {
			if ev.Entry != bare {
				var err error
				if whole, err = Find(ctx, src, Root(*ev.leaf), ev.Entry.Name); err != nil {
					return err
				}
			}
			bare, ev.Entry, ev.leaf = ev.Entry, whole, nil
		}
		return visit(ev)
	})
}

// entry appends the steps for e, which is in leaf unless it is the first of the walk.
func (w *walker) entry(steps []step[Event], path *Path, e *Entry, leaf *node, depth int) []step[Event] {
	at, long := Event{Path: path, Entry: e}, longXattrs(e)
	if long > 0 && leaf != nil {
		// Its neighbours keep the leaf alive.
		whole := *e
		e.Xattrs = nil
		if w.waiting < maxWaiting {
			at.Entry = &whole
		} else {
			at.leaf, long = new(leaf.Name), 0
		}
		e = &whole
	}
	choice := w.choose(path, e)
	if choice == Skip {
		return steps
	}
	w.waiting += long
	steps = append(steps, at.as(Enter))
	switch {
	case choice != Open:
	case e.Type == Dir && depth > MaxDepth:
		steps = append(steps, at.fault(errTooDeep()))
	case !e.Tree.IsZero():
		steps = append(steps, w.node(at, e.top(), depth))
	case len(e.Extents) > 0:
		steps = append(steps, at.data(e.Extents))
	}
	return append(steps, at.as(Leave))
}

func (w *walker) node(at Event, c child, depth int) step[Event] {
	return loading(c, func(n *node, err error) (steps []step[Event], _ error) {
		switch {
		case err != nil:
			return []step[Event]{at.fault(err)}, nil
		case len(n.extents) > 0:
			return []step[Event]{at.data(n.extents)}, nil
		}
		for _, below := range n.children {
			steps = append(steps, w.node(at, below, depth))
			at.Offset += below.Size
		}
		for i := range n.entries {
			steps = w.entry(steps, at.Path.Child(n.entries[i].Name), &n.entries[i], n, depth+1)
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
