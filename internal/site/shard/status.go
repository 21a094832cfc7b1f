package shard

import "fmt"

// DiskStatus describes one of a node's disks.
type DiskStatus struct {
	Path  string
	State State
	// Problem says what is wrong, and what to do. A disk that works may have one too.
	Problem    string
	Used, Free int64
	// Flash marks the tier under the data folder. Used is its cache and what waits for a disk.
	Flash bool
	// Spindle says that the disk is taken to be slow to seek.
	Spindle bool
	// Unneeded says of a disk that is away that no pack has a shard on it any more, so that its return would mend nothing.
	Unneeded bool
	// RefusesCopy says that the node's last write to its copy of the site's state was to this disk, and failed.
	RefusesCopy bool `cbor:",omitzero" json:"-"`
	// KeepsCopy says of a draining disk that a copy of the site's state on it may still be needed.
	KeepsCopy bool `cbor:",omitzero" json:"-"`
	// Earlier has, by lineage, the folders with shards from the site's other lineages.
	Earlier map[uint64]string `cbor:",omitempty" json:"-"`
	// Unsearched says that the node has not seen the disk since it started, and so knows nothing of such folders.
	Unsearched bool `cbor:",omitzero" json:"-"`
}

// Drained reports whether the disk is being removed, and holds nothing that may be needed.
func (d DiskStatus) Drained() bool {
	return d.State == Draining && d.Used == 0 && !d.KeepsCopy && len(d.Earlier) == 0
}

func (reg *Registry) describe() (status []DiskStatus) {
	rooms := reg.disks.rooms()
	for _, d := range reg.disks.all() {
		state, problem := d.state()
		if state == Missing && d.spent.Load() && d.draining.Load() {
			continue // It was removed, and has been taken out.
		}
		if last := d.unread.Load(); problem == "" && last != nil {
			problem = fmt.Sprintf("a file of shards cannot be read: %v", last.err)
		}
		if problem == "" && d.legacy.exist.Load() && d.legacy.unclaimed.Load() {
			problem = "it holds shards of the first release that the site does not know, which are kept but not used; if no data is missing, delete its folders 00 to 3f"
		}
		last := reg.lastStateWrite.Load()
		refuses := last != nil && last.disk == d && last.err != nil
		if problem == "" && refuses {
			problem = fmt.Sprintf("the copy of the site's catalog cannot be written: %v", last.err)
		}
		unsearched := !d.searched.Load() // This comes first, so that earlier is no older.
		earlier := *d.earlier.Load()
		if others := firstFolder(earlier); problem == "" && others != "" {
			problem = fmt.Sprintf("%s holds shards from an earlier life of the site, which are kept but not used; "+
				"it may have the only copy of some backups, so before you delete it, stop the nodes, "+
				"list the backups on all their disks with `meshvault snapshots --from`, and export any that the site lacks", others)
		}
		status = append(status, DiskStatus{
			Path: d.path, State: state, Problem: problem, Used: d.used(), Free: rooms[d].free, Spindle: d.queue.slow(), Unneeded: d.unneeded.Load(),
			RefusesCopy: refuses, KeepsCopy: state == Draining && !d.released.Load(), Earlier: earlier, Unsearched: unsearched,
		})
	}
	return status
}

// Disks describes each disk.
func (s *Store) Disks() []DiskStatus {
	status := s.Registry.describe()
	if s.flash.disk.limit.Load() > 0 {
		state, problem := s.flash.disk.state()
		used := s.volumes.flashUsed.Load()
		status = append(status, DiskStatus{Path: s.flash.disk.path, State: state, Problem: problem, Used: used, Free: max(s.flash.disk.limit.Load()-used, 0), Flash: true})
	}
	return status
}
