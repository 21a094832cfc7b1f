package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// Load opens the map and brings it up to date with the volumes. It reads only the
// ends of those that have grown, unless the map is lost.
//
// A lineage is one life of the site, from when it formed on empty nodes. Volumes of
// any other are left alone, so a site that forms afresh by mistake deletes nothing.
func (s *Store) Load(ctx context.Context, lineage uint64) error {
	s.looking.Lock()
	defer s.looking.Unlock()
	if s.isLoaded() {
		return nil
	}
	if s.locations == nil {
		if err := s.openMap(lineage); err != nil {
			return err
		}
	}
	all := append(slices.Clone(s.diskList()), s.flash)
	for _, d := range all {
		s.place(d)
	}
	if err := s.linkSetAside(); err != nil {
		s.log.Warn("can't use the shards that were set aside; if packs stay unreadable, run disk add for set-aside-*/shards", "error", err)
	}
	defer meanwhile(ctx, s.pulseForever)()
	s.sizeFlash()
	// Every volume is found before any is scanned, so that a second copy of a shard is known for one.
	scans := make([]func(context.Context) error, len(all))
	for i, d := range all {
		scans[i] = s.relist(d, s.probe(d))
	}
	failures := make(chan error, len(all))
	for _, scan := range scans[:len(all)-1] {
		go func() { failures <- scan(ctx) }()
	}
	var err error
	for range len(all) - 1 {
		err = errors.Join(err, <-failures)
	}
	if err = errors.Join(err, scans[len(all)-1](ctx)); err == nil {
		close(s.loaded)
	}
	return err
}

func (s *Store) openMap(lineage uint64) error {
	m, err := openLocations(s.cfg.MapFS, s.fs.PathJoin(s.cfg.Dir, mapDir), lineage, s.log)
	if err != nil {
		return err
	}
	var malformed error
	volumes, resting := map[uint64]*volume{}, int64(0)
	err = m.scan(key(keyVolume), key(keyVolume+1), func(k, value []byte) bool {
		v := &volume{id: binary.BigEndian.Uint64(k[1:]), sealed: true}
		volumes[v.id], malformed = v, kv.Unmarshal(value, &v.volumeRow)
		return malformed == nil
	})
	err = errors.Join(err, malformed, s.loadSpells(m), m.scan(key(keyDropped), key(keyDropped+1), func(_, size []byte) bool {
		resting += FileSize(binary.LittleEndian.Uint32(size))
		return true
	}))
	if err != nil {
		return errors.Join(fmt.Errorf("read the map of the shards: %w", err), m.close())
	}
	s.mu.Lock()
	s.locations, s.lineage, s.volumes = m, lineage, volumes
	s.mu.Unlock()
	s.resting.Store(resting)
	if s.native {
		s.warnIfUnwatched(s.watch.start())
	}
	return nil
}

func (s *Store) warnIfUnwatched(err error) {
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		s.log.Warn("can't watch the volumes, so each commit must look at all of them; raise fs.inotify.max_user_instances", "error", err)
	}
}

// place tells a disk where its volumes are.
func (s *Store) place(d *disk) {
	parent := d.label()
	if d.flash {
		parent = d.path
	}
	d.dir = s.fs.PathJoin(parent, lineageDir(s.lineage))
}

func lineageDir(lineage uint64) string { return fmt.Sprintf("%016x", lineage) }

// probe examines a disk, and reports whether it is there.
func (s *Store) probe(d *disk) bool {
	was, now := d.condition.Load(), condition{state: Working}
	// This comes first, so that a disk which goes just after it was examined is not made again.
	_, noFolder := d.fs.Stat(d.dir)
	if !d.flash {
		now = d.examine(s.registry[d.path].Mount)
	}
	// If the folder is the same, nothing was unmounted: someone has deleted its contents.
	if now.unlabelled || now.state == Empty && was.state == Working && now.root == was.root && now.root != [2]uint64{} {
		if refusal := vfsutil.MakeDir(d.fs, d.label()); refusal != nil {
			d.refusal.Store(&refusal)
		}
		now = d.examine("")
	}
	if noFolder != nil && now.state == Working && (!d.flash || s.flashLimit.Load() > 0) {
		_ = vfsutil.MakeDir(d.fs, d.dir) // A disk that can't do this fails its first write, and can still be read.
	}
	if info, err := d.fs.Stat(d.dir); err == nil {
		now.folder = inode(info)
	}
	if now.state == Working && !d.flash && d.unreadable() {
		now = condition{state: Failed, problem: "every read fails with an I/O error"}
	}
	if now.state == Working {
		d.unneeded.Store(false)
	}
	if now.device != was.device { // It may be another disk.
		d.largest.Store(0)
		d.overrun.Store(false)
	}
	if now.state != Empty {
		d.refusal.Store(nil)
	}
	switch d.condition.Store(&now); {
	case d.flash || now.state == was.state:
	case now.state == Working:
		s.log.Info("a disk is in use", "disk", d.path)
	default:
		s.log.Error("a disk is out of use", "disk", d.path, "state", now.state, "reason", now.problem)
	}
	return now.state == Working
}

// look notices if a disk has gone, returned or been replaced. With thorough, or
// in those cases, it also looks at each volume. The caller holds s.looking.
func (s *Store) look(d *disk, thorough bool) error {
	was := *d.condition.Load()
	there := s.probe(d)
	if now := d.condition.Load(); !thorough && now.state == was.state && now.folder == was.folder {
		if there && len(s.earlierOn(d)) > 0 {
			s.noteEarlier(d) // An operator may have deleted them.
		}
		return nil
	}
	if was.state != Working && there && !d.flash {
		known := s.registry[d.path]
		known.Mount = vfsutil.MountPoint(d.fs, d.path)
		s.registry[d.path] = known
	}
	return s.relist(d, there)(context.Background())
}

// relist matches a disk's files with the volumes. It returns the rest of the job,
// which is to read the records that the map lacks.
func (s *Store) relist(d *disk, there bool) func(context.Context) error {
	// A volume that begins after this is not in the list, and must not be missed there.
	before := s.volumesWhere(func(v *volume) bool { return v.disk == d && v.Length > 0 })
	var files []string
	if there {
		var err error
		if _, err = d.fs.Stat(d.dir); err == nil {
			s.warnIfUnwatched(s.watch.add(d.dir))
			files, err = d.fs.List(d.dir)
		}
		if vfsutil.IsShortage(err) {
			s.watch.miss()
			return func(context.Context) error { return err }
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			there = false
			d.condition.Store(&condition{state: Failed, problem: err.Error()})
		}
		s.noteEarlier(d)
	}
	s.findLegacy(d, there)
	listed := map[uint64]bool{}
	var grown []*volume
	for _, file := range files {
		if id, ok := parseVolumeFile(file); ok {
			if v := s.attach(d, id); v != nil {
				grown = append(grown, v)
			}
			listed[id] = true
		}
	}
	for _, v := range before {
		if !listed[v.id] {
			s.detach(v, d)
		}
	}
	return func(ctx context.Context) error {
		for _, v := range grown {
			if err := s.scan(ctx, v, d); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				s.log.Error("can't read a volume, whose shards count as lost for now", "file", d.volumePath(v.id), "error", err)
				s.detach(v, d)
				if vfsutil.IsShortage(err) || errors.Is(err, errHung) {
					s.watch.miss()
				}
			}
		}
		return nil
	}
}

// attach notes that a volume's file is on d. It returns the volume if that must be scanned.
func (s *Store) attach(d *disk, id uint64) *volume {
	s.mu.Lock()
	v := s.volumes[id]
	if v == nil {
		v = &volume{id: id, sealed: true}
		v.Created, s.volumes[id] = time.Now().UnixNano(), v
	}
	arrived := v.disk == nil
	if arrived {
		v.disk, v.Flash, v.scanning = d, d.flash, true
		d.live.Add(v.Live)
		s.regrouped = s.regrouped || v.Live > 0
	}
	elsewhere := v.disk != d
	s.mu.Unlock()
	if elsewhere {
		return nil // Someone has copied the file, and one is enough.
	}
	if arrived || !d.writes.hangs() { // A writer has just compared the stamp itself.
		if !s.verifyStamp(v, d, func() bool { v.changing.Lock(); return true }) {
			s.detach(v, d) // It may have records that the map lacks.
			return nil
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if v.scanning = arrived && v.Stamp.Size > v.Length; !v.scanning {
		return nil
	}
	return v
}

// verifyStamp is compare for a volume that this process may be making or deleting. It does nothing unless
// lock takes v.changing. It reports whether the disk answered, and otherwise has all files looked at again.
func (s *Store) verifyStamp(v *volume, d *disk, lock func() bool) (answered bool) {
	_, err := unlessHung(d.reads, func() (none struct{}, _ error) {
		if !lock() {
			return none, nil
		}
		defer v.changing.Unlock()
		s.mu.Lock()
		settled := s.volumes[v.id] == v && !v.deleting && (!v.appending || v.Length > 0)
		s.mu.Unlock()
		if settled {
			_ = s.compare(v, d) // It has distrusted the volume.
		}
		return none, nil
	})
	if err != nil {
		s.watch.miss()
	}
	return err == nil
}

// detach notes that a volume's file is not on d any more.
func (s *Store) detach(v *volume, d *disk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v.disk == d {
		d.live.Add(-v.Live)
		v.disk, v.sealed, s.regrouped = nil, true, s.regrouped || v.Live > 0
	}
}

// has reports whether a place is in a volume that is there. The caller holds s.mu.
func (s *Store) has(at place) bool {
	v := s.volumes[at.Volume]
	return v != nil && v.disk != nil
}

// caches reports whether a copy or an excerpt is still good. The caller holds s.mu.
func (s *Store) caches(at place) bool { return s.has(at) && !s.volumes[at.Volume].Spoiled }
