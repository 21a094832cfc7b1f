package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A dropped shard rests for restFor, in case dropping it was a mistake. The oldest
	// go sooner if they take over a twentieth of the data, or a quarter of the free space.
	restFor                = 24 * time.Hour
	restOfUsed, restOfFree = 20, 4
	// One look plans freeBatch tasks for the disks, so that flash is not kept waiting behind them.
	freeBatch                  = 16
	removeBatch                = 1024
	tidyEvery, measureEvery    = time.Second, 5 * time.Second
	saveWhenIdle, saveWhenBusy = 3 * time.Second, 30 * time.Second
)

// Drop says that the site no longer needs some shards. They leave the lists at once,
// and the disks after a rest. A power cut may bring them back.
func (s *Store) Drop(names []Name) error {
	now := max(time.Now().UnixNano(), 1)
	defer s.wakeTidier()
	for part := range slices.Chunk(names, removeBatch) {
		err := s.volumes.edit(func(e *edit) {
			for _, n := range part {
				switch found := e.find(n); {
				case found == nil || found.Dropped != 0:
				case !s.volumes.has(found.Home):
					e.remove(n, found)
				default:
					found.Dropped = now
					e.store(n, found)
					e.set(droppedKey(n, found), binary.LittleEndian.AppendUint32(nil, found.Size))
					s.volumes.resting.Add(FileSize(found.Size))
				}
			}
		})
		if err = errors.Join(err, s.legacy.remove(part)); err != nil {
			return err
		}
	}
	return nil
}

// Labelled is a shard's name and its label.
type Labelled struct {
	_     struct{} `cbor:",toarray"`
	Name  Name
	Label Label
}

// LabelOf returns a shard's label. It is zero for a file of the first release, and for a shard that has gone.
func (s *Store) LabelOf(n Name) (Label, error) {
	found, err := s.volumes.locations.find(n)
	if found == nil {
		return Label{}, err
	}
	return found.Label, nil
}

// Resting returns the shards in one bucket that were dropped, and are still there.
func (s *Store) Resting(ctx context.Context, bucket int) (resting []Labelled, err error) {
	if err := s.awaitLoad(ctx); err != nil {
		return nil, err
	}
	err = s.volumes.locations.inBucket(bucket, func(n Name, encoded []byte) error {
		var found entry
		err := kv.Unmarshal(encoded, &found)
		if err == nil && found.Dropped != 0 {
			resting = append(resting, Labelled{Name: n, Label: found.Label})
		}
		return err
	})
	return resting, err
}

// reclaimer frees the space of dropped shards and of dead records.
type reclaimer struct {
	*env
	volumes *volumeSet
	flash   *flashTier
	// turn holds a token while space is freed.
	turn chan struct{}
}

// oldestDropped returns dropped shards while due, given each one's time and bytes, says so.
func (rc *reclaimer) oldestDropped(due func(when, size int64) bool) (names []Name, err error) {
	err = rc.volumes.locations.scan(key(keyDropped), key(keyDropped+1), func(k, size []byte) bool {
		if !due(int64(binary.BigEndian.Uint64(k[1:])), FileSize(binary.LittleEndian.Uint32(size))) {
			return false
		}
		names = append(names, nameAt(k[len(k)-nameSize:]))
		return len(names) < removeBatch
	})
	return names, err
}

func (rc *reclaimer) removeDropped(names []Name) error {
	return rc.volumes.edit(func(e *edit) {
		for _, n := range names {
			if found := e.find(n); found != nil && found.Dropped != 0 {
				e.remove(n, found)
			}
		}
	})
}

// Reclaim returns once the space is free of those dropped shards whose rest is over. With all, that is every one.
func (s *Store) Reclaim(ctx context.Context, all bool) error {
	if err := s.awaitLoad(ctx); err != nil {
		return err
	}
	if all {
		return s.reclaimer.reclaim(ctx, 0, false)
	}
	return s.reclaimer.reclaim(ctx, s.mayRest(), false)
}

// mayRest returns how many bytes may rest.
func (s *Store) mayRest() int64 {
	space := s.Space()
	return min((space.Used-s.volumes.resting.Load())/restOfUsed, space.Free/restOfFree)
}

func (s *Store) wakeTidier() { wait.Wake(s.wakeTidy) }

func (s *Store) tidyForever(ctx context.Context) {
	measured, saved := time.Now(), time.Now()
	for wait.Nap(ctx, tidyEvery, s.wakeTidy) {
		idle := time.Since(time.Unix(0, s.lastPut.Load()))
		if since := time.Since(measured); since > measureEvery && idle < since || since > 6*measureEvery {
			s.flash.resize()
			measured = time.Now()
		}
		s.reader.expireWindows()
		s.staging.expire(2 * lingering)
		err := errors.Join(s.reclaimer.reclaim(ctx, s.mayRest(), true), s.noteSpells())
		if !s.volumes.locations.unsaved.Load() {
			saved = time.Now()
		} else if since := time.Since(saved); min(idle, since) > saveWhenIdle || since > saveWhenBusy {
			err, saved = errors.Join(err, s.volumes.locations.save(ctx)), time.Now()
		}
		if err != nil && ctx.Err() == nil {
			s.log.Warn("can't free the space of dropped shards yet", "error", err)
			wait.Sleep(ctx, failingFor)
		}
	}
}

// reclaim leaves at most keep bytes resting, and frees the space of all dead records.
func (rc *reclaimer) reclaim(ctx context.Context, keep int64, background bool) error {
	select {
	case rc.turn <- struct{}{}:
		defer func() { <-rc.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for rc.volumes.resting.Load() > 0 && ctx.Err() == nil {
		left, expired := rc.volumes.resting.Load(), time.Now().Add(-restFor).UnixNano()
		names, err := rc.oldestDropped(func(when, size int64) bool {
			left -= size
			return left+size > keep || when < expired
		})
		if err == nil && len(names) > 0 {
			err = rc.removeDropped(names)
		}
		if err != nil {
			return err
		} else if len(names) < removeBatch {
			break
		}
	}
	for {
		if more, err := rc.freeSome(ctx, background); err != nil || !more {
			return err
		}
	}
}

func (rc *reclaimer) freeSome(ctx context.Context, background bool) (more bool, err error) {
	onFlash, onDisks, moved, err := rc.planFreeing()
	if err == nil && moved {
		if err = rc.volumes.locations.save(ctx); err != nil {
			rc.volumes.mu.Lock()
			rc.volumes.moved = true
			rc.volumes.mu.Unlock()
		}
	}
	for i := 0; i < len(onFlash) && err == nil; i++ {
		rc.free(onFlash[i])
	}
	for i := 0; i < len(onDisks) && err == nil; i++ {
		d := onDisks[i].disk
		err = d.change(ctx, background, func() error { return d.writes.watch(func() error { rc.free(onDisks[i]); return nil }) })
	}
	return len(onDisks) == freeBatch, err
}

// freeing is the holes to punch in a volume, or else its deletion.
type freeing struct {
	v      *volume
	disk   *disk
	delete bool
	// frees is the volume's when the holes were worked out.
	frees int
	holes []span
}

// spent reports whether a volume holds no shard's Home, and never will.
func (v *volume) spent() bool { return v.Live == 0 && !v.appending && !v.scanning }

// planFreeing returns what can be freed once the map is saved, and whether it must be.
// The first list also has the volumes that are away, which need only be forgotten.
func (rc *reclaimer) planFreeing() (onFlash, onDisks []freeing, moved bool, err error) {
	rc.volumes.mu.Lock()
	defer rc.volumes.mu.Unlock()
	evicted, now := map[*volume]bool{}, time.Now()
	for _, v := range rc.flash.evictions() {
		evicted[v] = true
	}
	for _, v := range rc.volumes.byID {
		task := freeing{v: v, disk: v.disk, frees: v.frees}
		onDisk := v.disk != nil && !v.Flash
		switch {
		case onDisk && (len(onDisks) == freeBatch || v.disk.writes.hangs()), v.disk != nil && now.Before(v.retryAt):
			continue
		case v.spent() && (v.Cached <= 0 || v.Spoiled || v.disk == nil || evicted[v]) || v.deleting:
			task.delete, v.sealed = true, true
		case v.disk == nil || v.Flash || v.FreedTo == 0 || v.scanning || rc.volumes.noHoles[v.disk]:
			continue
		default:
			if task.holes, err = rc.holes(v); err != nil {
				return nil, nil, false, err
			}
		}
		if onDisk {
			onDisks = append(onDisks, task)
		} else {
			onFlash = append(onFlash, task)
		}
	}
	if moved = rc.volumes.moved && len(onFlash)+len(onDisks) > 0; moved {
		rc.volumes.moved = false
	}
	return onFlash, onDisks, moved, nil
}

// holes returns the gaps between a volume's live records that are not known to be holes yet.
func (rc *reclaimer) holes(v *volume) (holes []span, err error) {
	residents, err := rc.volumes.locations.residents(v.id)
	var from int64
	for _, r := range append(residents, resident{at: place{Offset: v.Length}}) {
		if gap := (span{max(from, v.FreedFrom), min(r.at.Offset, v.FreedTo)}); gap.size() > 0 {
			holes = append(holes, gap)
		}
		from = r.at.Offset + FileSize(r.size)
	}
	return holes, err
}

// errShared is why a volume keeps its dead records: a history that was set aside may need them.
var errShared = errors.New("the volume has another hard link")

// free does a task. One that fails is put off, and the others go on.
func (rc *reclaimer) free(task freeing) {
	var err error
	if task.delete {
		err = rc.deleteVolume(task.v, task.disk)
	} else {
		err = rc.punchHoles(task)
	}
	if err == nil {
		return
	}
	pause := tidyEvery
	if errors.Is(err, errShared) {
		pause = time.Minute
	} else if !errors.Is(err, errTampered) && !errors.Is(err, errClosed) {
		rc.log.Warn("can't free the space of dropped shards yet", "error", err)
		pause = time.Minute
	}
	rc.volumes.mu.Lock()
	defer rc.volumes.mu.Unlock()
	task.v.retryAt = time.Now().Add(pause)
}

func (rc *reclaimer) deleteVolume(v *volume, d *disk) error {
	v.changing.Lock()
	defer v.changing.Unlock()
	rc.volumes.mu.Lock()
	v.deleting = v.disk == d && v.spent() // It may have come back meanwhile.
	deleting := v.deleting
	rc.volumes.mu.Unlock()
	if !deleting {
		return nil
	}
	if d != nil {
		err := rc.volumes.watch.ignoring(volumeFile(v.id), func() error { return rc.fs.Remove(d.volumePath(v.id)) })
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return rc.volumes.edit(func(e *edit) {
		e.delete(key(keyVolume, v.id))
		if v.Flash {
			rc.volumes.flashUsed.Add(-v.Length)
		}
		delete(rc.volumes.byID, v.id)
		delete(rc.volumes.altered, v)
	})
}

func (rc *reclaimer) punchHoles(task freeing) (err error) {
	if len(task.holes) > 0 {
		err = rc.volumes.change(task.v, task.disk, false, func(f vfs.File) (err error) {
			for i := 0; i < len(task.holes) && err == nil; i++ {
				err = punch(f, task.holes[i].from, task.holes[i].size())
			}
			return err
		})
	}
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return rc.volumes.edit(func(e *edit) {
		v := task.v
		e.changed[v] = true
		if err != nil {
			rc.volumes.noHoles[task.disk] = true
		} else if v.frees == task.frees {
			v.FreedFrom, v.FreedTo = 0, 0
		}
	})
}
