package scan

import (
	"math/rand/v2"
	"sync"
)

// Kind says what a backup can rely on in a file system.
type Kind uint8

const (
	// Unknown is any type that is not listed, and all of FUSE. Its times and inodes
	// may be made up, and its listings may come from a cache that can't be bypassed.
	Unknown Kind = iota
	// Reliable ones keep inodes, and move a change time at every change.
	Reliable
	// ReliableFolders is Reliable, except that an edit through a memory mapping may move no time.
	ReliableFolders
	// Timeless ones, such as FAT, have current listings, but no change times or lasting inodes.
	Timeless
	// Image ones are read-only, with the inodes and times that their builder chose.
	Image
	// Kernel ones, such as proc, show the kernel's state and store no files.
	Kernel
)

// ShowsRenames reports whether, while it is mounted, a folder's Version changes with
// its names, and a file's ID changes only when another file takes its name.
func (k Kind) ShowsRenames() bool { return k == Reliable || k == ReliableFolders || k == Image }

// FileSystems tells the Kind of each mount, and asks the system once for each.
// The zero value is ready, and safe for concurrent use.
type FileSystems struct {
	kinds, volumes sync.Map // by Info.Disk
}

// Kind returns that of the entry name in dir, which info describes.
func (s *FileSystems) Kind(dir *File, name string, info *Info) Kind {
	if kind, known := s.kinds.Load(info.Disk()); known {
		return kind.(Kind)
	}
	kind, err := dir.kindOf(name, info)
	if err != nil {
		return Unknown
	}
	s.kinds.Store(info.Disk(), kind)
	return kind
}

// VolumeID returns that of dir, which info describes.
func (s *FileSystems) VolumeID(dir *File, info *Info) uint64 {
	id, known := s.volumes.Load(info.Disk())
	if !known {
		id, _ = s.volumes.LoadOrStore(info.Disk(), dir.VolumeID())
	}
	return id.(uint64)
}

// Edition returns a number that, together with the Version, changes whenever the file's content
// may have. That is zero if the Version is enough, and a new number each time if nothing tells.
func (s *FileSystems) Edition(dir *File, name string, info *Info) uint64 {
	switch kind := s.Kind(dir, name, info); {
	case kind == Reliable:
		return 0
	case kind == Image && info.mount != 0 && boot() != 0:
		return hash(boot(), info.mount)
	}
	return rand.Uint64()
}
