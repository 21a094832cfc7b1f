package shard

import "slices"

// LacksDisks reports whether the last look found a disk to be away.
func (reg *Registry) LacksDisks() bool {
	return slices.ContainsFunc(reg.disks.all(), func(d *disk) bool { return !d.present() })
}

// NoteNeed says whether some pack may need the disks that were away when Touched last returned.
func (reg *Registry) NoteNeed(needed bool) {
	reg.looking.Lock()
	defer reg.looking.Unlock()
	needed = needed || reg.contents.hasRegrouped() // More has gone since.
	for _, d := range reg.disks.all() {
		d.unneeded.Store(!needed && !d.present())
	}
}
