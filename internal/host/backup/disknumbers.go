package backup

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// diskNumbers tells disks apart in the numbers of hard links. A device number would change with each file system snapshot, and so
// would every folder that has a link. So a disk is numbered by the path, in the snapshot, at which the pass first meets it.
type diskNumbers struct {
	byDevice sync.Map
	// taken has the device of each number.
	taken sync.Map
}

// meet numbers a disk, unless it has a number.
func (d *diskNumbers) meet(device uint64, at *manifest.Path) {
	if _, known := d.byDevice.Load(device); !known {
		d.assign(device, xxhash.Sum64String(at.String()))
	}
}

// assign gives a device the first free number from wanted on, unless it has one. It returns its number.
func (d *diskNumbers) assign(device, wanted uint64) uint64 {
	for ; ; wanted++ {
		if owner, _ := d.taken.LoadOrStore(wanted, device); owner == device {
			number, _ := d.byDevice.LoadOrStore(device, wanted)
			return number.(uint64)
		}
	}
}

// linkOf returns the Link of a file that has several names. On an overlay a file may have a device that no folder has.
func (d *diskNumbers) linkOf(info *scan.Info) uint64 {
	number, known := d.byDevice.Load(info.Device)
	if !known {
		number = d.assign(info.Device, info.Device)
	}
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], number.(uint64))
	binary.LittleEndian.PutUint64(both[8:], info.ID())
	return max(1, xxhash.Sum64(both[:]))
}

// meetDisk numbers the disk of an entry that has been looked at.
func (t *task) meetDisk(at *target) {
	if at.info.Inode != 0 {
		t.disks.meet(at.info.Device, t.path.Child(t.stretch.names[at.index]))
	}
}
