package shard

import (
	"maps"
	"slices"
)

// A site comes back from its disks only with the shards that are outside the data folders. So once a node
// has been given a disk, the one in its data folder keeps only what the others have no room for.

// preferred returns those of some disks that may get so many bytes.
func preferred(rooms map[*disk]room, size int64) map[*disk]room {
	for d := range rooms {
		if d.outlastsData() {
			continue
		}
		roomy := maps.Clone(rooms)
		maps.DeleteFunc(roomy, func(other *disk, r room) bool { return other == d || r.free < size })
		if len(roomy) > 0 {
			return roomy
		}
	}
	return rooms
}

// targets returns the disks to which a run of shards may be moved.
func (ds *diskSet) targets() map[*disk]room { return preferred(ds.rooms(), runSize) }

// givesWay reports whether the disk is the one in the data folder, and its shards are to move to some targets.
func (d *disk) givesWay(targets map[*disk]room) bool {
	_, needed := targets[d]
	return !d.outlastsData() && !needed && len(targets) > 0
}

// WasGivenDisk reports whether the node has a disk that would outlast its data folder, even if that does not work now.
// One that the operator has removed does not count.
func (reg *Registry) WasGivenDisk() bool {
	return slices.ContainsFunc(reg.disks.all(), func(d *disk) bool { return d.outlastsData() && !d.draining.Load() })
}
