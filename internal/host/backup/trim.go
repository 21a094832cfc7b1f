package backup

import (
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// maxTrimmed bounds the memory for taking newly excluded entries out of a carried folder.
const maxTrimmed = 8 << 20

var (
	errLostAtSite   = errors.New("the site has lost part of it")
	errMuchExcluded = errors.New("too much of it is excluded now")
)

// excludesOld reports whether tonight's patterns or size limit leave out an entry of the base.
func (p *pass) excludesOld(cursor filter.Cursor, e *manifest.Entry) bool {
	at := target{cursor: cursor, info: scan.Info{Type: e.Type, Size: int64(e.Size)}}
	return at.excluded() || p.isTooLarge(&at.info)
}

// trim takes what is now excluded out of a saved entry, whose place cursor has, and measures the rest.
// Without keepsKit, that includes recovery kits. It fails if the site lacks part of the rest, which the host could not send.
func (p *pass) trim(nodes chunk.Source, emit func(manifest.Node) error, old *manifest.Entry, cursor filter.Cursor, keepsKit bool) (size carriedSize, err error) {
	choose := func(_ *manifest.Path, e *manifest.Entry) manifest.Choice {
		if e.Type == manifest.Dir || len(p.lost) > 0 {
			return manifest.Open
		}
		return manifest.Show
	}
	t := trimmer{pass: p, nodes: nodes, top: cursor, keepsKit: keepsKit}
	if err = manifest.Walk(p.ctx, manifest.Narrowest(nodes), "/", old, choose, t.visit); err == nil && len(t.edits) > 0 {
		old.Tree, err = manifest.EditTree(p.ctx, nodes, old.Tree, t.edits, emit)
	}
	old.Partial = old.Partial || t.topPartial
	return t.size, err
}

// trimmer is the state of a trim.
type trimmer struct {
	*pass
	nodes      chunk.Source
	top        filter.Cursor
	topPartial bool
	keepsKit   bool
	// open are the entries that the walk is in.
	open []trimmedEntry
	size carriedSize
	// edits take about editBytes.
	edits     []manifest.Edit
	editBytes int
}

type trimmedEntry struct {
	entry  *manifest.Entry
	cursor filter.Cursor
	// excluded holds for all below an excluded folder too. partial says that an entry directly inside is excluded.
	excluded, partial bool
}

func (t *trimmer) visit(ev manifest.Event) error {
	if ev.Kind == manifest.Enter {
		t.enter(ev)
	}
	switch e, at := ev.Entry, t.open[len(t.open)-1]; {
	case ev.Kind == manifest.Leave:
		t.open = t.open[:len(t.open)-1]
		if len(t.open) == 0 {
			t.topPartial = at.partial
		} else if at.partial {
			e = new(*e)
			e.Partial = true
			t.edit(ev, e)
		}
	case t.editBytes > maxTrimmed:
		return errMuchExcluded
	case at.excluded:
	case ev.Kind == manifest.Fault:
		return ev.Err
	case t.lost[e.Tree] || slices.ContainsFunc(ev.Extents, func(x manifest.Extent) bool { return t.lost[x.Name] }):
		return errLostAtSite
	case ev.Kind == manifest.Enter && e.Type == manifest.File && e.Omitted == "":
		t.size.files, t.size.bytes = t.size.files+1, t.size.bytes+e.Size
		if e.Changed {
			t.size.changed++
		}
	}
	return nil
}

func (t *trimmer) enter(ev manifest.Event) {
	at := trimmedEntry{entry: ev.Entry, cursor: t.top}
	if len(t.open) > 0 {
		parent := &t.open[len(t.open)-1]
		at.cursor, at.excluded = parent.cursor.Child(ev.Entry.Name), parent.excluded
		if !at.excluded && (t.excludesOld(at.cursor, ev.Entry) || t.leavesOutKit(parent.entry, ev)) {
			at.excluded, parent.partial = true, true
			t.edit(ev, nil)
		}
	}
	t.open = append(t.open, at)
}

func (t *trimmer) leavesOutKit(dir *manifest.Entry, ev manifest.Event) bool {
	if t.keepsKit || !t.isOldKit(t.nodes, dir, ev.Entry) {
		return false
	}
	t.report(Notice, ev.Path.Dir(), ev.Entry.Name, kitLeftOut)
	return true
}

// edit puts e, or nothing, in the place of an event's entry.
func (t *trimmer) edit(ev manifest.Event, e *manifest.Entry) {
	path := ev.Path.String()
	t.edits, t.editBytes = append(t.edits, manifest.Edit{Name: path, Entry: e}), t.editBytes+entryCost+len(path)+ev.Entry.Bulk()
}
