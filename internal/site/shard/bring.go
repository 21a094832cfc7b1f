package shard

import (
	"context"
	"maps"
)

// The move from the data folder can take a day. A write that is confirmed meanwhile has the shards that it reuses moved first.

// AreLeftBehind says of each shard whether it has yet to move from the data folder.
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
