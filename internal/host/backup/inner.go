package backup

import (
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A folder stays open while those inside it are saved, and holds up to nestedCost bytes whatever the
// other budgets say. So one that is wide, or lies deeper than usualDepth, needs that much of nestingRoom.
// If none is left, it saves its subfolders first, with its names and their entries in a temporary file.
const (
	nestedCost, nestingRoom = 512 << 10, 48 << 20
	usualDepth              = 32
)

// nameSource yields a folder's names in order.
type nameSource interface {
	More() bool
	Next(limit int) []string
}

// innerFirst is what a folder keeps while its subfolders are saved ahead of it. It is a nameSource.
type innerFirst struct {
	pass  *pass
	names queue[[]string]
	due   queue[dueFolder]
	done  queue[doneFolder]
	// next has been taken from done, unless it is nil.
	next *doneFolder
}

// dueFolder is a subfolder with its origin.
type dueFolder struct {
	Name      string
	Old       *manifest.Entry
	Record    cache.Ref
	OnlyAlike bool
	LastRead  manifest.Time
}

// doneFolder is what a subfolder was saved as.
type doneFolder struct {
	Name    string
	Entry   manifest.Entry
	ID      uint64
	Record  cache.Ref
	Spilled *spilled
	Note    string
}

// planInner uses up list and f.past.
func (f *folder) planInner(list *scan.Listing) *innerFirst {
	in := &innerFirst{pass: f.pass}
	in.names.spill, in.due.spill, in.done.spill = &f.spill, &f.spill, &f.spill
	var names []string
	for (len(names) > 0 || list.More()) && f.ctx.Err() == nil {
		if len(names) == 0 {
			names = list.Next(f.nextLength())
		}
		s := f.past.stretch(names, !list.More())
		names = names[len(s.names):]
		in.names.push(s.names)
		for i, name := range s.names {
			if at := f.subfolder(name); at != nil {
				old := f.oldFolder(s, i, &at.info)
				due := dueFolder{Name: name, Record: old.record, OnlyAlike: old.onlyAlike, LastRead: old.lastRead}
				if e := old.entry; e != nil {
					due.Old = &manifest.Entry{Name: e.Name, Type: e.Type, Content: e.Content}
				}
				in.due.push(due)
			}
		}
		f.entryPool.put(s.entries)
		s.loan.Return()
	}
	f.past.close()
	f.past = nil
	return in
}

// subfolder returns nil unless the name is a plain folder that is to be saved, and is no source itself.
func (f *folder) subfolder(name string) *target {
	at := &target{dir: f.dir, name: name, place: f.place.child(name), cursor: f.cursor.Child(name)}
	if at.place != nil {
		if !at.isInsideSource() {
			return nil
		}
	} else if excluded, err := f.lookAtListed(at); err != nil || excluded {
		return nil
	}
	if at.info.Type != manifest.Dir {
		return nil
	}
	return at
}

// saveInner saves the subfolders, one by one. A name that is no longer one is left to its usual turn.
func (f *folder) saveInner(in *innerFirst) {
	for !in.due.isEmpty() && f.ctx.Err() == nil {
		due, err := in.due.pop()
		if !f.readBack(err) {
			return
		}
		at := f.subfolder(due.Name)
		if at == nil {
			continue
		}
		t := &task{folder: f, stretch: &stretch{names: []string{due.Name}}}
		at.out, at.old = new(saved), &origin{entry: due.Old, record: due.Record, onlyAlike: due.OnlyAlike, lastRead: due.LastRead}
		t.finish(at, t.saveFolder(at))
		t.flush()
		in.done.push(doneFolder{due.Name, at.out.Entry, at.out.id, at.out.record, at.out.spilled, at.out.note})
	}
}

func (in *innerFirst) More() bool { return !in.names.isEmpty() }

// Next returns as many names as once made a stretch.
func (in *innerFirst) Next(int) []string {
	names, err := in.names.pop()
	in.pass.readBack(err)
	return names
}

// fill gives a stretch the entries of its subfolders. in may be nil.
func (in *innerFirst) fill(s *stretch) {
	if in == nil {
		return
	}
	s.filled = make([]bool, len(s.names))
	for i, name := range s.names {
		if in.next == nil && !in.done.isEmpty() {
			next, err := in.done.pop()
			if !in.pass.readBack(err) {
				return
			}
			in.next = &next
		}
		if d := in.next; d != nil && d.Name == name {
			s.entries[i], s.filled[i] = saved{Entry: d.Entry, id: d.ID, record: d.Record, spilled: d.Spilled, note: d.Note}, true
			in.next = nil
		}
	}
}
