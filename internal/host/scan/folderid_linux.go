package scan

import (
	"encoding/binary"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// FolderID returns bytes that tell a folder from any other, on any disk and however it is mounted: its inode
// and its file system's lasting identity. It is empty where the file system is not known to have one.
func FolderID(folder string) string {
	fd, err := unix.Open(folder, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(fd)
	var info unix.Stat_t
	volume := volumeID(fd)
	if unix.Fstat(fd, &info) != nil || volume == nil {
		return ""
	}
	return string(append(binary.AppendUvarint(nil, info.Ino), volume...))
}

// VolumeID tells the file system or subvolume of f from any other, however it is mounted. It is zero where none is known.
func (f *File) VolumeID() uint64 {
	if id := volumeID(f.fd); id != nil {
		return max(1, xxhash.Sum64(id))
	}
	return 0
}

func volumeID(fd int) (id []byte) {
	var fs unix.Statfs_t
	if unix.Fstatfs(fd, &fs) != nil || fs.Fsid == (unix.Fsid{}) {
		return nil
	}
	switch uint32(fs.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, zfsMagic:
		for _, half := range fs.Fsid.Val {
			id = binary.LittleEndian.AppendUint32(id, uint32(half))
		}
		return id
	case unix.XFS_SUPER_MAGIC: // As with most others, its Fsid is only a device number, which the next disk may get.
		if uuid := xfsUUID(fd); uuid != [16]byte{} {
			return uuid[:]
		}
	}
	return nil
}

// xfsUUID asks with XFS_IOC_FSGEOMETRY_V1, which any user may. It returns zeros if that fails.
func xfsUUID(fd int) [16]byte {
	var geometry struct {
		_    [64]byte
		uuid [16]byte
		_    [32]byte
	}
	//nolint:gosec // the pointer is converted within the call, as the rules require
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(fd), 0x80705864, uintptr(unsafe.Pointer(&geometry)))
	return geometry.uuid
}
