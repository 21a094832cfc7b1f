package shard

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// volumeSet is a node's volumes, and the map of the shards in them. It knows a disk only as the place where a volume lies.
type volumeSet struct {
	*env
	// locations is set before the store counts as loaded.
	locations *locations
	watch     watch
	// resting is the bytes of the shards that are Dropped, and flashUsed those of the volumes on flash.
	resting, flashUsed atomic.Int64

	// mu is held to edit the map, and guards the rest. It is locked last.
	mu      sync.Mutex
	byID    map[uint64]*volume
	altered map[*volume]bool
	// suspects are single shards that Touched has yet to name.
	suspects []Name
	// regrouped says that shards have appeared or gone since Touched last said so.
	regrouped bool
	// moved says that a shard has moved since the map was last saved.
	moved bool
	// noHoles has the disks whose file systems can't punch holes.
	noHoles map[*disk]bool
}

// diskOf returns the disk that has a place, or nil.
func (vs *volumeSet) diskOf(at place) *disk {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if v := vs.byID[at.Volume]; v != nil {
		return v.disk
	}
	return nil
}

// where calls match under the lock.
func (vs *volumeSet) where(match func(*volume) bool) (found []*volume) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	for _, v := range vs.byID {
		if match(v) {
			found = append(found, v)
		}
	}
	return found
}

// has reports whether a place is in a volume that is there. The caller holds vs.mu.
func (vs *volumeSet) has(at place) bool {
	v := vs.byID[at.Volume]
	return v != nil && v.disk != nil
}

// caches reports whether a copy or an excerpt is still good. The caller holds vs.mu.
func (vs *volumeSet) caches(at place) bool { return vs.has(at) && !vs.byID[at.Volume].Spoiled }

// attach notes that a volume's file is on d. It returns the volume if that must be scanned.
func (vs *volumeSet) attach(d *disk, id uint64) *volume {
	vs.mu.Lock()
	v := vs.byID[id]
	if v == nil {
		v = &volume{id: id, sealed: true}
		v.Created, vs.byID[id] = time.Now().UnixNano(), v
	}
	arrived := v.disk == nil
	if arrived {
		v.disk, v.Flash, v.scanning = d, d.flash, true
		d.live.Add(v.Live)
		vs.regrouped = vs.regrouped || v.Live > 0
	}
	elsewhere := v.disk != d
	vs.mu.Unlock()
	if elsewhere {
		return nil // Someone has copied the file, and one is enough.
	}
	if arrived || !d.writes.hangs() { // A writer has just compared the stamp itself.
		if !vs.verifyStamp(v, d, func() bool { v.changing.Lock(); return true }) {
			vs.detach(v, d) // It may have records that the map lacks.
			return nil
		}
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if v.scanning = arrived && v.Stamp.Size > v.Length; !v.scanning {
		return nil
	}
	return v
}

// verifyStamp is compare for a volume that this process may be making or deleting. It does nothing unless
// lock takes v.changing. It reports whether the disk answered, and otherwise has all files looked at again.
func (vs *volumeSet) verifyStamp(v *volume, d *disk, lock func() bool) (answered bool) {
	_, err := unlessHung(d.reads, func() (none struct{}, _ error) {
		if !lock() {
			return none, nil
		}
		defer v.changing.Unlock()
		vs.mu.Lock()
		settled := vs.byID[v.id] == v && !v.deleting && (!v.appending || v.Length > 0)
		vs.mu.Unlock()
		if settled {
			_ = vs.compare(v, d) // It has distrusted the volume.
		}
		return none, nil
	})
	if err != nil {
		vs.watch.miss()
	}
	return err == nil
}

// detach notes that a volume's file is not on d any more.
func (vs *volumeSet) detach(v *volume, d *disk) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if v.disk == d {
		d.live.Add(-v.Live)
		v.disk, v.sealed, vs.regrouped = nil, true, vs.regrouped || v.Live > 0
	}
}

func (vs *volumeSet) suspect(n Name) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if len(vs.suspects) < maxSuspects {
		vs.suspects = append(vs.suspects, n)
	}
}

// noteEvent looks into one of the kernel's events, and reports whether files may have come or gone.
func (vs *volumeSet) noteEvent(file string, certain bool) (relist bool) {
	if n, ok := parseName(file); ok && certain {
		vs.suspect(n)
	}
	id, ok := parseVolumeFile(file)
	if !ok {
		return false
	}
	vs.mu.Lock()
	v := vs.byID[id]
	vs.mu.Unlock()
	switch d := vs.diskOf(place{Volume: id}); {
	case d == nil:
	case certain:
		vs.distrust(v)
	default:
		vs.verifyStamp(v, d, v.changing.TryLock) // A writer has just compared the stamp itself.
	}
	return certain
}

func (vs *volumeSet) warnIfUnwatched(err error) {
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		vs.log.Warn("can't watch the volumes, so each commit must look at all of them; raise fs.inotify.max_user_instances", "error", err)
	}
}
