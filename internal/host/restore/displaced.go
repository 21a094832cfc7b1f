package restore

import (
	"context"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/browse"
)

// Displaced entries are written by a second walk, into a folder of their own directly in the target. Beside the
// files that took their names, a program that reads all of a folder such as conf.d would take them for its own.

// generationDepth is how far below the target the generations lie. Each stands for the target, also to the filter.
const generationDepth = 2

// planDisplaced plans the folder of displaced entries.
func (p *planner) planDisplaced(ctx context.Context) error {
	p.selector = p.Filter.Below(p.base.Depth() + generationDepth)
	folder := p.Displaced.Entry
	return p.walk(ctx, p.Displaced.Source, p.base.Child(folder.Name).String(), folder)
}

// isDisplaced reports whether a path is the folder of displaced entries, or lies in it.
func (r *restorer) isDisplaced(path *manifest.Path) bool {
	if r.Displaced == nil {
		return false
	}
	for path.Depth() > r.base.Depth()+1 {
		path = path.Dir()
	}
	return path.Depth() > r.base.Depth() && path.Name() == r.Displaced.Entry.Name
}

// onlyLeadsToDisplaced reports whether a folder is worth making only if something in it is selected.
func (r *restorer) onlyLeadsToDisplaced(path *manifest.Path, e *manifest.Entry) bool {
	return (e.Displaced || e.IsMadeUp()) && r.isDisplaced(path)
}

// sparesDisplaced reports whether a path is a folder of displaced entries that Delete must leave without a word:
// this restore's, another layer's, or any in a target from whose top nothing is deleted.
func (r *restorer) sparesDisplaced(path *manifest.Path) bool {
	sparesAll := r.layered || r.Entry.Partial
	return path.Depth() == r.base.Depth()+1 && (r.isDisplaced(path) || sparesAll && strings.HasPrefix(path.Name(), browse.DisplacedPrefix))
}

// countDisplaced counts an outcome if it says that the target has a displaced entry, and reports whether it did. r.tally.mu is held.
func (r *restorer) countDisplaced(path *manifest.Path, typ manifest.Type, action Action) bool {
	if action != Restored && action != Updated && action != Unchanged && action != Kept || !r.isDisplaced(path) {
		return false
	}
	if r.tally.sum.DisplacedFolder == "" {
		r.tally.sum.DisplacedFolder = r.local(r.base.Child(r.Displaced.Entry.Name))
	}
	if typ != manifest.Dir {
		r.tally.sum.Displaced++
	}
	return true
}
