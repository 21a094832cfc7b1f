package backup

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// What can't be read is carried forward from the base and marked as old, so that it does not expire with the
// snapshots that read it. What the base may have and this snapshot can't carry counts as dropped, and sites then keep the base.

// carry replaces the omitted entry at.out by the base's version, and reports whether it could.
func (t *task) carry(at *target) bool {
	if !t.hasBase {
		return false
	}
	old, certain := t.lastVersion(at)
	if old == nil {
		if !certain {
			t.counts.Dropped.Add(1)
		}
		return false
	}
	// A folder can't be old as a whole if something inside it was read.
	if at.out.Type == manifest.Dir && !at.out.IsEmptyDir() || at.place != nil && len(at.place.children) > 0 {
		if old.Omitted == "" {
			t.counts.Dropped.Add(1)
		}
		return false
	}
	keepsKit := t.isInNamedKit(old.Name) || at.source() != nil && t.isOldNamedKit(old)
	if t.excludesOld(at.cursor, old) || !keepsKit && at.place == nil && t.isOldKit(t.old.entry, old) {
		return false
	}
	size, err := t.trim(old, at.cursor, keepsKit)
	if err != nil {
		t.counts.Dropped.Add(1)
		return false
	}
	t.counts.addCarried(size)
	t.hashUnread(t.path, at.out.Name, old.Content)
	lastRead := t.old.lastReadOf(old)
	old.Carried = &manifest.Carry{LastRead: lastRead, Why: at.out.Omitted}
	*at.out = saved{Entry: *old, id: at.out.id, note: (&note{carriedSince: lastRead, modified: at.info.ModTime}).encode()}
	if old.Type == manifest.Dir {
		at.out.record = t.draft.Folder().Finish()
	}
	t.spill.store(at.out)
	return true
}

// hashUnread adds an omitted path, and what was carried there, to the snapshot's Unread. The order of the calls does not matter.
func (p *pass) hashUnread(dir *manifest.Path, name string, carried manifest.Content) {
	data := append([]byte(manifest.Join(dir.String(), name)), carried.Tree[:]...)
	for _, x := range carried.Extents {
		data = binary.AppendUvarint(append(data, x.Name[:]...), x.Size)
	}
	p.unread.Add(xxhash.Sum64(data))
}

// lastVersion returns a copy of the base's entry for what could not be read: the same file
// wherever it was, or else what had its name. If it returns nil, certain says that the base has none.
func (t *task) lastVersion(at *target) (old *manifest.Entry, certain bool) {
	examined := at.info.Inode != 0
	// Without a birth time, an ID may as well be that of another file.
	followsRenames := t.lastIsBase && !t.IgnoreInode && (!examined || at.info.BirthTime != manifest.Time{})
	var named *manifest.Entry
	err := manifest.ErrNotFound
	if t.old.entry != nil && !t.old.onlyAlike {
		named, err = t.finger.Find(t.ctx, t.baseNodes(), t.old.entry, at.out.Name)
	}
	if examined && followsRenames {
		if item := t.last.Find(at.info.ID()); item != nil && (err != nil || !named.Equal(item.Content)) {
			if old = t.renamedVersion(at, item); old != nil {
				return old, true
			}
		}
	}
	switch {
	case errors.Is(err, manifest.ErrNotFound):
		return nil, !t.withoutBase && (!examined && at.source() != nil || followsRenames && t.last.FindsAll())
	case err != nil:
		return nil, false
	case named.Omitted != "" && (named.Type != manifest.Dir || named.IsEmptyDir()),
		at.info.Type != manifest.Unknown && (named.Type == manifest.Dir) != (at.info.Type == manifest.Dir):
		return nil, true
	}
	return new(*named), true
}

// renamedVersion returns an entry with the content that the cache knows from another place, or nil if
// there is none. The cache has no metadata, so that is tonight's.
func (t *task) renamedVersion(at *target, item *cache.Item) *manifest.Entry {
	e := t.owners.Describe(at.out.Name, &at.info)
	e.Content, e.Mount, e.Subtree, e.MountID = item.Content, at.out.Mount, at.out.Subtree, at.out.MountID
	e.Carried = &manifest.Carry{LastRead: cmp.Or(noteOf(item).carriedSince, t.baseTime)}
	if e.ModTime.Time().After(e.Carried.LastRead.Time()) { // The content must not pass for that of a later edit.
		e.ModTime = e.Carried.LastRead
	}
	isFile, isFolder := e.Type == manifest.File && e.Size > 0, e.Type == manifest.Dir && item.Folder != 0 && !e.IsEmptyDir()
	if !isFile && !isFolder {
		return nil
	}
	var err error
	if e.Xattrs, err = at.dir.XattrsOf(at.name); err != nil {
		e.Xattrs = acl.Marked(e.Xattrs, !errors.Is(err, scan.ErrBesidesACL))
	}
	return &e
}

// lastReadOf returns when an entry of the old folder was last read.
func (o origin) lastReadOf(e *manifest.Entry) manifest.Time {
	return cmp.Or(e.Carried, &manifest.Carry{LastRead: o.lastRead}).LastRead
}

// baseNodes reads the nodes of f's old version.
func (f *folder) baseNodes() oldNodes {
	if f.past != nil {
		return f.past.nodes
	}
	return f.siteNodes()
}

// siteNodes reads the base's nodes from the site alone.
func (p *pass) siteNodes() oldNodes { return oldNodes{pass: p, record: new(cache.Folder)} }

// carriedSize counts the files in a carried entry, their bytes, and those that had changed while they were read.
type carriedSize struct{ files, bytes, changed uint64 }

func (c *Counts) addCarried(size carriedSize) {
	c.Files.Add(size.files)
	c.Carried.Add(size.files)
	c.Bytes.Add(size.bytes)
	c.Changed.Add(size.changed)
}
