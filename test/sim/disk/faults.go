package disk

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
)

// Copy puts in place of the volume to what the source's volume from would hold after a
// power cut, in which each unsynced change survives with the given chance. They may be the same.
func (d *FS) Copy(source *FS, from, to string, chance float64) error {
	_, found, err := source.existing("copy", from)
	if errors.Is(err, fs.ErrNotExist) {
		return d.RemoveAll(to)
	}
	if err := errors.Join(err, d.MkdirAll(path.Dir(to), 0)); err != nil {
		return err
	}
	folder, _, err := d.find("copy", to)
	if err == nil {
		d.bind(folder, to, found.survivor(chance))
	}
	return err
}

// Walk calls visit for each file below a folder, in order of name.
func (d *FS) Walk(name string, visit func(name string, size, space int64)) {
	_, found, err := d.existing("walk", name)
	if err != nil {
		return
	}
	if !found.isFolder() {
		visit(name, found.size, found.space())
	}
	for _, entry := range slices.Sorted(maps.Keys(found.entries)) {
		d.Walk(path.Join(name, entry), visit)
	}
}

// harm changes a file on the disk itself, with no time passing.
func (d *FS) harm(name string, change func(*inode)) error {
	_, found, err := d.existing("damage", name)
	if err == nil {
		before := found.space()
		change(found)
		found.sync()
		d.Volume(name).used += found.space() - before
	}
	return err
}

// SyncNow syncs a file or a folder, so that no crash undoes what a fault has done to it.
func (d *FS) SyncNow(name string) error { return d.harm(name, func(*inode) {}) }

// Truncate cuts a file short.
func (d *FS) Truncate(name string, size int64) error {
	return d.harm(name, func(n *inode) { n.resize(min(size, n.size)) })
}

// Flip changes one bit of a file.
func (d *FS) Flip(name string, at int64) error {
	return d.harm(name, func(n *inode) {
		if at < n.size {
			n.dirtyPage(int(at / pageSize))[at%pageSize] ^= 0x10
		}
	})
}

// Spoil makes one page of a file read as EIO, until it is written again.
func (d *FS) Spoil(name string, at int64) error {
	return d.harm(name, func(n *inode) {
		if n.bad == nil {
			n.bad = map[int]bool{}
		}
		n.bad[int(at/pageSize)] = true
	})
}
