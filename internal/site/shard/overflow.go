package shard

import "slices"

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

func (ds *diskSet) givenBesides(leaving *disk) bool {
	return slices.ContainsFunc(ds.all(), func(d *disk) bool { return d != leaving && d.outlastsData() && !d.draining.Load() })
}
