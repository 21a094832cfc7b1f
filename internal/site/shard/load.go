package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// Load opens the map and brings it up to date with the volumes. It reads only the
// ends of those that have grown, unless the map is lost.
//
// A lineage is one life of the site, from when it formed on empty nodes. Volumes of
// any other are left alone, so a site that forms afresh by mistake deletes nothing.
func (s *Store) Load(ctx context.Context, lineage uint64) error {
	s.Registry.looking.Lock()
	defer s.Registry.looking.Unlock()
	if s.isLoaded() {
		return nil
	}
	if s.volumes.locations == nil {
		if err := s.openMap(lineage); err != nil {
			return err
		}
	}
	all := append(slices.Clone(s.disks.all()), s.flash.disk)
	for _, d := range all {
		s.Registry.place(d)
	}
	if err := s.linkSetAside(); err != nil {
		s.log.Warn("can't use the shards that were set aside; if packs stay unreadable, run disk add for set-aside-*/shards", "error", err)
	}
	defer meanwhile(ctx, s.pulseForever)()
	s.flash.resize()
	// Every volume is found before any is scanned, so that a second copy of a shard is known for one.
	scans := make([]func(context.Context) error, len(all))
	for i, d := range all {
		scans[i] = s.scanner.relist(d, s.Registry.probe(d))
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

// ErrMapDamaged says that the store must be opened again, and will then rebuild its map from the volumes.
var ErrMapDamaged = errors.New("the map of the shards is damaged")

// MapDamage yields an ErrMapDamaged once the map has rotted, or is on a bad sector.
func (s *Store) MapDamage() <-chan error { return s.mapDamage }

func (s *Store) noteMapDamage(err error) {
	select {
	case s.mapDamage <- err:
	default:
	}
}

func (s *Store) openMap(lineage uint64) error {
	m, err := openLocations(s.cfg.MapFS, s.fs.PathJoin(s.cfg.Dir, mapDir), lineage, s.noteMapDamage, s.log)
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
	err = errors.Join(err, malformed, s.disks.loadSpells(m), m.scan(key(keyDropped), key(keyDropped+1), func(_, size []byte) bool {
		resting += FileSize(binary.LittleEndian.Uint32(size))
		return true
	}))
	if err != nil {
		return errors.Join(fmt.Errorf("read the map of the shards: %w", err), m.close())
	}
	s.volumes.mu.Lock()
	s.volumes.locations, s.Registry.lineage, s.volumes.byID = m, lineage, volumes
	s.volumes.mu.Unlock()
	s.volumes.resting.Store(resting)
	if s.native {
		s.volumes.warnIfUnwatched(s.volumes.watch.start())
	}
	return nil
}
