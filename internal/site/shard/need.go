package shard

import "slices"

// LacksDisks reports whether the last look found a disk to be away.
func (s *Store) LacksDisks() bool {
	return slices.ContainsFunc(s.diskList(), func(d *disk) bool { return !d.present() })
}

// NoteNeed says whether some pack may need the disks that were away when Touched last returned.
func (s *Store) NoteNeed(needed bool) {
	s.looking.Lock()
	defer s.looking.Unlock()
	s.mu.Lock()
	needed = needed || s.regrouped // More has gone since.
	s.mu.Unlock()
	for _, d := range s.diskList() {
		d.unneeded.Store(!needed && !d.present())
	}
}
