package scan

import (
	"math/rand/v2"
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Images tells which files lie in a read-only image. The program that builds one chooses its
// inodes and times, so they say nothing of whether it has been replaced.
// The zero value is ready, and safe for concurrent use.
type Images struct {
	// types has the type of each device's file system.
	types sync.Map
}

// Edition returns zero if the times of the file name in dir, which info describes, show every change. For one that may lie
// in an image, it returns the same number again only while that is known to have stayed mounted. On tmpfs, where an edit
// through a mapping leaves no trace, it never does.
func (m *Images) Edition(dir *File, name string, info *Info) uint64 {
	switch kind, known := m.typeOf(dir, name, info); {
	case known && kind == unix.TMPFS_MAGIC:
		return rand.Uint64()
	case info.BirthTime != (manifest.Time{}), known && !isImage(kind, info): // No image has birth times.
		return 0
	case info.mount == 0 || boot() == 0:
		return rand.Uint64()
	}
	return hash(boot(), info.mount)
}

// boot differs after each boot. It is zero if that can't be told.
var boot = sync.OnceValue(func() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	return xxhash.Sum64(id)
})

func (m *Images) typeOf(dir *File, name string, info *Info) (kind uint32, known bool) {
	if kind, known := m.types.Load(info.Device); known {
		return kind.(uint32), true
	}
	var fs unix.Statfs_t
	if unix.Statfs(dir.anchored(name), &fs) != nil {
		return 0, false
	}
	m.types.Store(info.Device, uint32(fs.Type))
	return uint32(fs.Type), true
}

func isImage(kind uint32, info *Info) bool {
	switch kind {
	case unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.ISOFS_SUPER_MAGIC, unix.CRAMFS_MAGIC:
		return true
	case unix.OVERLAYFS_SUPER_MAGIC: // It doesn't say what is beneath it.
		return info.ChangeTime == info.ModTime
	}
	return false
}
