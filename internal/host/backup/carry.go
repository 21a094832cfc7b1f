package backup

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// What can't be read is carried forward from the newest snapshot that has it, and marked as old, so that it does not expire with
// the snapshots that read it. What one of them may have and this snapshot can't carry counts as dropped, and sites then keep that one.

// carry replaces the omitted entry at.out by its last saved version, and reports whether it could.
func (t *task) carry(at *target) bool {
	if !t.Time.IsZero() { // History must not get later files.
		return false
	}
	inBase, certain := version{dir: t.old.entry}, true
	if t.hasBase {
		inBase.entry, certain = t.baseVersion(at)
	}
	if inBase.entry != nil {
		inBase.lastRead = t.old.lastReadOf(inBase.entry)
	}
	found := t.newestVersion(at, inBase)
	carried, dropped := false, false
	if found.entry != nil {
		carried, dropped = t.carryVersion(at, found.version, inBase.entry)
	}
	if dropped && found.from != nil && inBase.entry != nil {
		carried, _ = t.carryVersion(at, inBase, nil)
	}
	// Counting one loss in every later snapshot would have the sites keep them all.
	if (dropped || found.unsure) && !found.givenUp || !certain && found.entry == nil {
		t.counts.Dropped.Add(1)
	}
	return carried
}

// carryVersion puts v into at.out, unless it is excluded now or has to be dropped. inBase is the base's entry, or nil.
func (t *task) carryVersion(at *target, v version, inBase *manifest.Entry) (carried, dropped bool) {
	old, nodes, emit, made := v.entry, t.siteNodes(), t.send, chunk.Map{}
	if v.from != nil {
		nodes, emit = v.from.nodes, keepIn(made)
	}
	// A folder can't be old as a whole if something inside it was read.
	if at.out.Type == manifest.Dir && !at.out.IsEmptyDir() || at.place != nil && len(at.place.children) > 0 {
		return false, old.Omitted == ""
	}
	keepsKit := t.isInNamedKit(old.Name) || at.source() != nil && !at.source().Found && t.isOldNamedKit(nodes, old)
	if t.excludesOld(at.cursor, old) || !keepsKit && !at.place.isNamed() && t.isOldKit(nodes, v.dir, old) {
		return false, false
	}
	if at.withheld {
		if had, err := t.hadCredential(nodes, old); had || err != nil {
			return false, !had
		}
	}
	size, err := t.trim(nodes, emit, old, at.cursor, keepsKit)
	if err == nil && v.from != nil && !t.DryRun {
		err = t.sendAgain(v, inBase, made)
	}
	if err != nil {
		return false, true
	}
	t.counts.addCarried(size)
	t.hashUnread(t.path, at.out.Name, old.Content)
	lastRead := v.lastRead
	old.Carried = &manifest.Carry{LastRead: lastRead, Why: at.out.Omitted}
	*at.out = saved{Entry: *old, id: at.out.id, note: (&note{carriedSince: lastRead, modified: at.info.ModTime}).encode()}
	if old.Type == manifest.Dir {
		at.out.record = t.draft.Folder().Finish()
	}
	t.spill.store(at.out)
	return true, false
}

// hashUnread adds an omitted path, and what was carried there, to the snapshot's Unread. The order of the calls does not matter.
func (p *pass) hashUnread(dir *manifest.Path, name string, carried manifest.Content) {
	data := append([]byte(manifest.Join(dir.String(), name)), carried.Tree[:]...)
	for _, x := range carried.Extents {
		data = binary.AppendUvarint(append(data, x.Name[:]...), x.Size)
	}
	p.unread.Add(xxhash.Sum64(data))
}

// baseVersion returns a copy of the base's entry for what could not be read: the same file
// wherever it was, or else what had its name. If it returns nil, certain says that the base has none.
func (t *task) baseVersion(at *target) (old *manifest.Entry, certain bool) {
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
	case !at.canBeCarriedFrom(named):
		return nil, true
	}
	return new(*named), true
}

// canBeCarriedFrom reports whether a saved entry has content, and is a folder only if at may be one.
func (at *target) canBeCarriedFrom(e *manifest.Entry) bool {
	isFolder := e.Type == manifest.Dir
	return !e.Displaced && (e.Omitted == "" || isFolder && !e.IsEmptyDir()) && (at.info.Type == manifest.Unknown || isFolder == (at.info.Type == manifest.Dir))
}

// renamedVersion returns an entry with the content that the cache knows from another place, or nil if
// there is none. The cache has no metadata, so that is tonight's.
func (t *task) renamedVersion(at *target, item *cache.Item) *manifest.Entry {
	e := t.owners.Describe(at.out.Name, &at.info)
	if e.Link != 0 {
		e.Link = t.disks.linkOf(&at.info)
	}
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
func (p *pass) siteNodes() oldNodes {
	return oldNodes{pass: p, site: p.site, record: new(cache.Folder)}
}

// carriedSize counts the files in a carried entry, their bytes, and those that had changed while they were read.
type carriedSize struct{ files, bytes, changed uint64 }

func (c *Counts) addCarried(size carriedSize) {
	c.Files.Add(size.files)
	c.Carried.Add(size.files)
	c.Bytes.Add(size.bytes)
	c.Changed.Add(size.changed)
}
