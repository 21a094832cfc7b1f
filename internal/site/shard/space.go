package shard

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const unlimited, leastReserve, mostReserve, leastKept = 1 << 56, 64 << 20, 4 << 30, 256 << 20

// Space is how much a node holds and how much more it will take.
type Space struct {
	// Used is the bytes of shards.
	Used int64
	// Free is what is left for new data.
	Free int64
	// Reserve is what is left for collection and repair. It includes Free.
	Reserve int64
	// WholeReserve is what Reserve is when Free has just run out. Release 0.4 does not report it.
	WholeReserve int64 `cbor:",omitzero"`
	// Failure says why no disk takes anything, if that is not for lack of room.
	Failure string
	// Overrun says that something other than shards has filled a disk, which has had little room ever since.
	Overrun bool
	Folder  Folder `cbor:",omitzero"`
}

// Takes reports whether the node has room for a shard of the given size, and for its part of the index.
func (s Space) Takes(size uint32, reserve bool) bool {
	return s.Fits(size, reserve) && (reserve || !s.Folder.Full())
}

// Fits reports whether its disks have room for the shard.
func (s Space) Fits(size uint32, reserve bool) bool {
	return s.Failure == "" && (FileSize(size) <= s.Free || reserve && FileSize(size) <= s.Reserve)
}

// Kept returns the last of some room, which is for a site's own backups. It holds many packs unless the room is tiny.
func Kept(size uint64) uint64 { return min(size/4, max(size/20, leastKept)) }

// FitsBesideKept reports whether a shard of the given size fits beside what is Kept.
func (s Space) FitsBesideKept(size uint32) bool {
	return FileSize(size) <= s.Free-int64(Kept(uint64(s.Used+s.Free)))
}

// room is one disk's share of a Space.
type room struct {
	total, free, reserve, wholeReserve int64
	squeezed                           bool
}

// rooms measures the disks that take new shards. New data stops short of a reserve,
// without which a full site could not be collected. The reserve in turn leaves
// half of itself to the node's log and index, without which it could not be read.
func (ds *diskSet) rooms() map[*disk]room { return ds.roomsWithout(nil) }

// roomsWithout is rooms as it would be once a disk is removed.
func (ds *diskSet) roomsWithout(leaving *disk) map[*disk]room {
	devices, given := map[vfs.DeviceID][]*disk{}, ds.givenBesides(leaving)
	for _, d := range ds.all() {
		if state, _ := d.state(); state == Working && d != leaving && (d.outlastsData() || !given) {
			device := d.condition.Load().device
			devices[device] = append(devices[device], d)
		}
	}
	rooms := map[*disk]room{}
	for device, disks := range devices {
		sharing := int64(len(disks))
		if device == (vfs.DeviceID{}) {
			sharing = 1 // The file system doesn't say.
		}
		for _, d := range disks {
			r := endless
			if usage, err := d.fs.GetDiskUsage(d.path); errors.Is(err, errHung) {
				continue
			} else if err == nil {
				r = shareOf(usage, d.writing.Load(), sharing)
				d.noteOverrun(usage, r.free)
				if ds.isLoaded() {
					r.squeezed = d.spell.squeezed(r, d.used())
				}
			}
			rooms[d] = r
		}
	}
	return rooms
}

// endless is the room of a file system that does not say how much it has.
var endless = room{total: unlimited, free: unlimited, reserve: unlimited, wholeReserve: unlimited}

// shareOf returns the room of one of several disks on a file system. writing is the bytes on their way to that disk.
func shareOf(usage vfs.DiskUsage, writing, sharing int64) room {
	total, left := int64(usage.TotalBytes), int64(usage.AvailBytes)-sharing*writing
	reserve := reserveOf(total)
	return room{total: total / sharing, free: max(left-reserve, 0) / sharing, reserve: max(left-reserve/2, 0) / sharing, wholeReserve: reserve / 2 / sharing}
}

func reserveOf(total int64) int64 {
	return min(max(total/100, min(leastReserve, total/4)), mostReserve)
}

// ReserveWithin returns the part of a node's capacity that only collection and repair may use.
func ReserveWithin(capacity int64) int64 { return min(capacity/10, mostReserve) }

// noteOverrun goes by the second half of the reserve, which shards never take. A file system
// that shares a pool shrinks as others fill that, so it is the reserve of its largest size.
func (d *disk) noteOverrun(usage vfs.DiskUsage, free int64) {
	largest := max(d.largest.Load(), int64(usage.TotalBytes))
	d.largest.Store(largest)
	if invaded := int64(usage.AvailBytes) < reserveOf(largest)/4; invaded || free >= leastKept {
		d.overrun.Store(invaded)
	}
}

// Space measures the node's disks together.
func (s *Store) Space() Space { return s.space(s.disks.rooms()) }

func (s *Store) space(rooms map[*disk]room) Space {
	// What waits on flash has been promised a place on a disk.
	space, writing := Space{Used: s.flash.disk.live.Load(), Folder: s.flash.folder()}, s.flash.disk.writing.Load()
	space.Free, space.Reserve = -space.Used-writing, -space.Used-writing
	for _, d := range s.disks.all() {
		space.Used, writing = space.Used+d.used(), writing+d.writing.Load()
		space.Free, space.Reserve = space.Free+rooms[d].free, space.Reserve+rooms[d].reserve
		space.WholeReserve += rooms[d].wholeReserve
		if r, takes := rooms[d]; takes && (r.squeezed || d.overrun.Load()) {
			space.Overrun = true
		}
		if state, problem := d.state(); len(rooms) == 0 && state.Away() {
			space.Failure = d.path + ": " + problem
		} else if len(rooms) == 0 && problem != "" {
			space.Failure = problem
		}
	}
	if limit := s.cfg.Capacity; limit > 0 {
		left := limit - space.Used - writing
		space.Free, space.Reserve = min(space.Free, left-ReserveWithin(limit)), min(space.Reserve, left)
		space.WholeReserve = min(space.WholeReserve, ReserveWithin(limit))
	}
	space.Free, space.Reserve = max(space.Free, 0), max(space.Reserve, 0)
	return space
}

// choose returns the disk for some bytes, or nil. Disks fill in step, and one with
// writes waiting counts as fuller, so that a burst spreads over them all.
func choose(rooms map[*disk]room, size int64) (best *disk) {
	var least float64
	for d, r := range rooms {
		used, waiting := float64(d.used()), float64(d.writing.Load())/runSize
		load := (used + float64(size)) / (used + float64(r.free) + 1) * (1 + waiting)
		if r.reserve >= size && (best == nil || load < least) {
			best, least = d, load
		}
	}
	return best
}
