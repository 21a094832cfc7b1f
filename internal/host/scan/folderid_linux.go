package scan

import (
	"encoding/binary"
	"unsafe"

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
	var fs unix.Statfs_t
	if unix.Fstat(fd, &info) != nil || unix.Fstatfs(fd, &fs) != nil || fs.Fsid == (unix.Fsid{}) {
		return ""
	}
	id := binary.AppendUvarint(nil, info.Ino)
	const zfs = 0x2fc12fc1
	switch uint32(fs.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, zfs:
		for _, half := range fs.Fsid.Val {
			id = binary.LittleEndian.AppendUint32(id, uint32(half))
		}
		return string(id)
	case unix.XFS_SUPER_MAGIC: // As with most others, its Fsid is only a device number, which the next disk may get.
		if uuid := xfsUUID(fd); uuid != [16]byte{} {
			return string(append(id, uuid[:]...))
		}
	}
	return ""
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
