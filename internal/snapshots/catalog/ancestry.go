package catalog

import (
	"bytes"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// link records that s descends from those of the ancestors that are known. It
// passes over any that would lead into another dataset or close a cycle.
func (u *update) link(s *stored, ancestors []record.ID) {
	var linked []record.ID
	for _, id := range ancestors {
		a := u.edit(load(u.tx, id))
		if a == nil || slices.Contains(s.Up, id) || a.snapshot.Order >= s.snapshot.Order ||
			a.snapshot.Host != s.snapshot.Host || a.snapshot.Dataset != s.snapshot.Dataset {
			continue
		}
		s.Up, a.Down = with(s.Up, id), with(a.Down, s.id)
		u.write(a)
		linked = append(linked, id)
	}
	if s.carried() {
		u.cover(linked, true)
	}
}

// cover updates Covered in the given snapshots and their ancestors, after a
// child of theirs became carried or ceased to be. It stops where nothing
// changes, so a nightly backup touches only its parent.
func (u *update) cover(parents []record.ID, carried bool) {
	for todo := slices.Clone(parents); len(todo) > 0; {
		last := len(todo) - 1
		s := u.edit(load(u.tx, todo[last]))
		todo = todo[:last]
		if s.Covered == carried || !carried && slices.ContainsFunc(s.Down, u.carries) {
			continue
		}
		s.Covered = carried
		u.write(s)
		if !s.visible() {
			todo = append(todo, s.Up...)
		}
	}
}

// carries reports whether a snapshot, or a descendant of it, is visible.
func (u *update) carries(id record.ID) bool {
	s := load(u.tx, id)
	return s != nil && s.carried()
}

// bypass makes whatever referred to a freed snapshot refer past it: children
// to its ancestors, and the expiries that it succeeded to its own successors.
func (u *update) bypass(freed *stored) {
	for _, id := range freed.Up {
		u.change(id, func(s *stored) { s.Down = with(without(s.Down, freed.id), freed.Down...) })
	}
	for _, id := range freed.Down {
		u.change(id, func(s *stored) {
			s.Up = with(without(s.Up, freed.id), freed.Up...)
			if len(freed.Up) > 0 {
				u.dropImpliedLinks(s)
			}
		})
	}
	for _, displaced := range table.Take(table.DisplaceIndex.Key().ID(freed.id).All(u.tx), -1) {
		u.change(table.LastID(displaced.Key), func(s *stored) {
			if slices.Contains(freed.lastSuccessors, record.ID{}) && u.viewer(u.tx).outlasts(s, freed) {
				return // NewSuccessors finds it another.
			}
			for i := range s.Lives {
				if l := &s.Lives[i]; slices.Contains(l.Successors, freed.id) {
					l.Successors = with(without(l.Successors, freed.id), freed.lastSuccessors...)
				}
			}
		})
	}
}

// adopt links a snapshot that has just arrived to the children that came before it.
// A site that was rebuilt, or has freed the snapshot, hears of it only from its undelete.
func (u *update) adopt(s *stored) {
	if len(s.Lives) > 1 || s.snapshot.Imported || u.old.SkipEarlierChildren {
		return
	}
	for _, later := range table.Take(u.tx.Scan(laterRows(&s.snapshot, s.id)), -1) {
		id := table.LastID(later.Key)
		value, _ := u.tx.Get(table.Snapshots.Key().ID(id))
		if bytes.Contains(value, s.id[:]) && slices.Contains(decodeStored(id, value).snapshot.Parents, s.id) { // Few need decoding.
			u.change(id, func(child *stored) { u.link(child, []record.ID{s.id}) })
		}
	}
}

// laterRows returns the bounds of the rows of table.DatasetIndex that follow a snapshot's in its dataset.
func laterRows(s *record.Snapshot, id record.ID) (lo, hi []byte) {
	return table.After(place(table.DatasetIndex, s, id)), kv.PrefixEnd(table.DatasetIndex.Key().Name(s.Host).Name(s.Dataset))
}
