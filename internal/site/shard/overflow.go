package shard

import (
	"context"
	"maps"
	"slices"
	"strings"
)

// A site comes back from its disks only with the shards that are outside the data folders. So once a node
// has been given a disk, the one in its data folder takes no more, and its shards move to the others.

// givesWay reports whether the disk is the one in the data folder, and its shards are to move now. They
// wait while they would leave the other disks less than a tenth of their size, which new backups need.
func (d *disk) givesWay(rooms map[*disk]room) bool {
	if _, takesShards := rooms[d]; takesShards || d.outlastsData() {
		return false
	}
	var spare int64
	for _, r := range rooms {
		spare += r.free - r.total/10
	}
	return spare >= d.used()
}

// WasGivenDisk reports whether the node has a disk that would outlast its data folder, even if that does not work now.
// One that the operator has removed does not count.
func (reg *Registry) WasGivenDisk() bool { return reg.disks.givenBesides(nil) }

// WouldBeFirstDisk reports whether AddDisk would give the node its first new disk. Shards that were set aside are no such disk.
func (reg *Registry) WouldBeFirstDisk(path string) bool {
	return !reg.WasGivenDisk() && reg.disks.at(path) == nil && !strings.HasPrefix(path, reg.fs.PathJoin(reg.cfg.Dir, AsidePrefix))
}

func (ds *diskSet) givenBesides(leaving *disk) bool {
	return slices.ContainsFunc(ds.all(), func(d *disk) bool { return d != leaving && d.outlastsData() && !d.draining.Load() })
}

// dataFolder returns the disk in the data folder if the node has been given another, or else nil.
func (ds *diskSet) dataFolder() *disk {
	if d := ds.at(ds.defaultDisk()); d != nil && !d.outlastsData() && ds.givenBesides(nil) {
		return d
	}
	return nil
}

// LeftBehind returns the bytes of the shards that have yet to move from the data folder to the node's disks.
func (s *Store) LeftBehind() int64 {
	if d := s.disks.dataFolder(); d != nil {
		return d.used()
	}
	return 0
}

// AreLeftBehind says of each shard whether it is one of those.
func (s *Store) AreLeftBehind(ctx context.Context, shards []Held) (left []bool, err error) {
	left = make([]bool, len(shards))
	return left, s.eachLeftBehind(ctx, shards, func(i int, _ load) { left[i] = true })
}

func (s *Store) eachLeftBehind(ctx context.Context, shards []Held, each func(int, load)) error {
	if err := s.awaitLoad(ctx); err != nil {
		return err
	}
	from := s.disks.dataFolder()
	for i := 0; i < len(shards) && from != nil; i++ {
		h := shards[i]
		found, err := s.volumes.locations.find(h.Name)
		switch {
		case err != nil:
			return err
		case found != nil && s.volumes.diskOf(found.Home) == from:
			each(i, load{resident: resident{h.Name, found.Size, found.Home}})
		case found == nil && from.legacy.exist.Load() && s.legacy.hasFileOn(from, h.Name):
			each(i, load{resident{name: h.Name, size: h.Size}, from})
		}
	}
	return nil
}

// BringToDisks moves those of some shards that are left behind, but for damaged ones. If the disks
// have no room for them all, it fails with ErrFull, and leaves what room there is to other backups.
func (s *Store) BringToDisks(ctx context.Context, shards []Held) error {
	var loads []load
	if err := s.eachLeftBehind(ctx, shards, func(_ int, l load) { loads = append(loads, l) }); err != nil || len(loads) == 0 {
		return err
	}
	var free int64
	for _, r := range s.disks.rooms() {
		free += r.free
	}
	if sizeOfRun(loads) > free-s.flash.disk.live.Load() {
		return ErrFull
	}
	for len(loads) > 0 {
		var run []Held
		for size := int64(0); len(loads) > 0 && (size == 0 || size+FileSize(loads[0].size) <= runSize); loads = loads[1:] {
			run, size = append(run, Held{loads[0].name, loads[0].size}), size+FileSize(loads[0].size)
		}
		if err := s.bringRun(ctx, run); err != nil {
			return err
		}
	}
	return nil
}

// bringRun takes turns with other callers, who often want the same shards.
func (s *Store) bringRun(ctx context.Context, shards []Held) error {
	select {
	case s.bringing <- struct{}{}:
		defer func() { <-s.bringing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var run []load
	if err := s.eachLeftBehind(ctx, shards, func(_ int, l load) { run = append(run, l) }); err != nil || len(run) == 0 {
		return err
	}
	rooms, size := s.disks.rooms(), sizeOfRun(run)
	maps.DeleteFunc(rooms, func(_ *disk, r room) bool { return r.free == 0 }) // Their reserve is for collection.
	to := choose(rooms, size)
	if to == nil {
		return ErrFull
	}
	defer s.wakeTidier()
	return (&mover{s: s}).move(ctx, run, to, true)
}
