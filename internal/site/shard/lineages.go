package shard

import (
	"maps"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// otherLineages returns, by lineage, the folders in parent that are not empty, and are not own.
func otherLineages(files vfs.FS, parent, own string) map[uint64]string {
	found := map[uint64]string{}
	names, _ := files.List(parent)
	for _, name := range names {
		dir := files.PathJoin(parent, name)
		lineage, err := strconv.ParseUint(name, 16, 64)
		if dir == own || err != nil {
			continue
		}
		if volumes, _ := files.List(dir); slices.ContainsFunc(volumes, func(name string) bool { return name != stateDir }) {
			found[lineage] = dir
		}
	}
	return found
}

// firstFolder returns the first of some folders, or "".
func firstFolder(folders map[uint64]string) string {
	if len(folders) == 0 {
		return ""
	}
	return slices.Min(slices.Collect(maps.Values(folders)))
}

func (d *disk) noteEarlier() {
	d.earlier.Store(new(otherLineages(d.fs, d.fs.PathDir(d.dir), d.dir)))
	d.searched.Store(true)
}

// StateDirIn returns where the folder of a lineage has its copies of the site's state.
func StateDirIn(files vfs.FS, folder string) string { return files.PathJoin(folder, stateDir) }
