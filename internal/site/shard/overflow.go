package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/wait"
)

// A site comes back from its disks only with the shards that are outside the data folders. So once a node
// has been given a disk, the one in its data folder takes no more, and its shards move to the others.

// AwaitMove looks every lookAtMove. It gives up once nothing has moved for stalledMove, or for crampedMove if room is lacking.
const lookAtMove, crampedMove, stalledMove = 100 * time.Millisecond, 2 * failingFor, 10 * time.Minute

// roomToMove returns how many bytes of the data folder's shards fit on some disks. They must leave new backups
// a tenth of those disks, or else as much again as they take.
func roomToMove(rooms ...room) int64 {
	var free, total int64
	for _, r := range rooms {
		free, total = free+r.free, total+r.total
	}
	return max(free-total/10, free/2)
}

func listOf(rooms map[*disk]room) []room { return slices.Collect(maps.Values(rooms)) }

// givesWay reports whether the disk is the one in the data folder, and its shards are to move now.
func (d *disk) givesWay(rooms map[*disk]room) bool {
	_, takesShards := rooms[d]
	return !takesShards && !d.outlastsData() && (d.env.cfg.HoldMove == nil || !d.env.cfg.HoldMove()) && roomToMove(listOf(rooms)...) >= d.used()
}

// WasGivenDisk reports whether the node has a disk that would outlast its data folder, even if that does not work now.
// One that the operator has removed does not count.
func (reg *Registry) WasGivenDisk() bool { return reg.disks.givenBesides(nil) }

// WouldBeFirstDisk reports whether AddDisk would give the node its first new disk. Shards that were set aside are no such disk.
func (reg *Registry) WouldBeFirstDisk(path string) bool {
	return !reg.WasGivenDisk() && reg.disks.at(path) == nil && !strings.HasPrefix(path, reg.fs.PathJoin(reg.cfg.Dir, AsidePrefix))
}

// CheckFirstDisks refuses folders as a node's first disks if the shards in its data folder do not fit on them. It changes nothing.
func (reg *Registry) CheckFirstDisks(paths []string) error {
	d := reg.disks.at(reg.defaultDisk())
	if d == nil {
		return nil
	}
	var rooms []room
	var devices []vfs.DeviceID
	for _, path := range paths {
		info, err := reg.fs.Stat(path)
		for ; err != nil && path != reg.fs.PathDir(path); info, err = reg.fs.Stat(path) {
			path = reg.fs.PathDir(path) // AddDisk makes the folder.
		}
		if err != nil {
			return err
		}
		if device := info.DeviceID(); device == (vfs.DeviceID{}) || !slices.Contains(devices, device) {
			r := endless
			if usage, err := reg.fs.GetDiskUsage(path); err == nil {
				r = shareOf(usage, 0, 1)
			}
			rooms, devices = append(rooms, r), append(devices, device)
		}
	}
	if room := roomToMove(rooms...); room < d.used() {
		return fmt.Errorf("the node's data folder has %s of shards, which must move to its first disks, and %s can take only %s of them; name more or larger disks in one command",
			text.Bytes(d.used()), strings.Join(paths, " and "), text.Bytes(room))
	}
	return nil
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
	switch d := s.disks.dataFolder(); {
	case d == nil:
		return 0
	case d.legacy.unclaimed.Load(): // The site does not know those files, and they stay.
		return d.live.Load() + d.writing.Load()
	default:
		return d.used() + d.writing.Load()
	}
}

// AwaitMove returns once no shard is LeftBehind. It fails if the disks have no room for them, or the move has stalled.
func (s *Store) AwaitMove(ctx context.Context) error {
	wait.Wake(s.wake)
	least, moved := s.LeftBehind(), time.Now()
	for left := least; left > 0; left = s.LeftBehind() {
		if left < least {
			least, moved = left, time.Now()
		}
		switch {
		case time.Since(moved) > crampedMove && roomToMove(listOf(s.disks.rooms())...) < left:
			return fmt.Errorf("its working disks have no room for the %s of shards that are still in its data folder; add another disk", text.Bytes(left))
		case time.Since(moved) > stalledMove:
			return errors.New("the shards in its data folder have stopped moving to its disks; see meshvault status and the node's log, and repeat the command")
		case !wait.Sleep(ctx, lookAtMove):
			return ctx.Err()
		}
	}
	return nil
}
