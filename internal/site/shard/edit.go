package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// edit is one atomic change to the map, and to the volumes' counts in memory.
type edit struct {
	volumes *volumeSet
	batch   *pebble.Batch
	// changed is the volumes whose rows must be written.
	changed map[*volume]bool
	err     error
}

// edit runs change under the lock.
func (vs *volumeSet) edit(change func(*edit)) error {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	return vs.locations.with(func(db *pebble.DB) error {
		e := &edit{volumes: vs, batch: db.NewIndexedBatch(), changed: map[*volume]bool{}}
		change(e)
		for v := range e.changed {
			if vs.byID[v.id] == v {
				e.set(key(keyVolume, v.id), kv.Encode(v.row()))
			}
		}
		defer vs.locations.unsaved.Store(true)
		// What went before an error is whole, and the counts in memory include it.
		return errors.Join(e.err, e.batch.Commit(pebble.NoSync), e.batch.Close())
	})
}

func (e *edit) set(k, value []byte) { e.err = cmp.Or(e.err, e.batch.Set(k, value, nil)) }

func (e *edit) delete(k []byte) { e.err = cmp.Or(e.err, e.batch.Delete(k, nil)) }

func (e *edit) find(n Name) *entry {
	found, err := entryIn(e.batch, n)
	e.err = cmp.Or(e.err, err)
	return found
}

func (e *edit) store(n Name, found *entry) { e.set(nameKey(n), kv.Encode(found)) }

// enter records that r now lies at a place in v.
func (e *edit) enter(r *record, v *volume, at place) {
	size, found := FileSize(r.size), e.find(r.name)
	switch {
	case r.cacheOnly || r.part != nil:
		if found != nil {
			e.cache(found, r.part, at)
			e.store(r.name, found)
		}
		return
	case r.replaces == nil && found == nil:
		found = &entry{Size: r.size, Label: r.label, Metadata: r.metadata}
	case r.replaces != nil && found != nil && found.Home == *r.replaces:
		e.vacate(found)
		e.volumes.moved = true
		if old := e.volumes.byID[found.Home.Volume]; old != nil && old.Flash && !v.Flash {
			e.cache(found, nil, found.Home)
		}
	default: // The shard was deleted on the way, or is stored already.
		v.free(at.Offset, size)
		return
	}
	found.Home = at
	e.countLive(v, size)
	e.store(r.name, found)
	e.set(placeKey(at), binary.LittleEndian.AppendUint32(r.name.appendTo(nil), r.size))
}

// cache notes an excerpt of a shard, or else a copy.
func (e *edit) cache(found *entry, part *pack.Range, at place) {
	if part == nil {
		if found.Copy != nil {
			e.countCached(*found.Copy, -FileSize(found.Size))
		}
		found.Copy = &at
		e.countCached(at, FileSize(found.Size))
		return
	}
	found.Excerpts = slices.DeleteFunc(found.Excerpts, func(c cached) bool { return !e.volumes.caches(c.At) })
	found.Excerpts = slices.Insert(found.Excerpts, 0, cached{Part: *part, At: at}) // Reads take the first that fits.
	e.countCached(at, int64(part.Length))
}

func (e *edit) countLive(v *volume, bytes int64) {
	v.Live, e.changed[v] = v.Live+bytes, true
	if v.disk != nil {
		v.disk.live.Add(bytes)
	}
}

func (e *edit) countCached(at place, bytes int64) {
	if v := e.volumes.byID[at.Volume]; v != nil {
		v.Cached, e.changed[v] = v.Cached+bytes, true
	}
}

// vacate gives up a shard's Home.
func (e *edit) vacate(found *entry) {
	e.delete(placeKey(found.Home))
	if v := e.volumes.byID[found.Home.Volume]; v != nil {
		e.countLive(v, -FileSize(found.Size))
		v.free(found.Home.Offset, FileSize(found.Size))
	}
}

// uncache forgets a shard's excerpts, and also its copy if whole is set.
func (e *edit) uncache(found *entry, whole bool) {
	for _, c := range found.Excerpts {
		e.countCached(c.At, -int64(c.Part.Length))
	}
	found.Excerpts = nil
	if whole && found.Copy != nil {
		e.countCached(*found.Copy, -FileSize(found.Size))
		found.Copy = nil
	}
}

// remove forgets a shard.
func (e *edit) remove(n Name, found *entry) {
	e.undrop(n, found)
	e.vacate(found)
	e.uncache(found, true)
	e.delete(nameKey(n))
}

func (e *edit) undrop(n Name, found *entry) {
	if found.Dropped != 0 {
		e.delete(droppedKey(n, found))
		found.Dropped = 0
		e.volumes.resting.Add(-FileSize(found.Size))
	}
}
