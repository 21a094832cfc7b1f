package scan

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// FolderID returns bytes that tell a folder from any other: its inode and its time of birth.
// It is empty on a file system that does not keep that time to the nanosecond.
func FolderID(folder string) string {
	var info unix.Stat_t
	if unix.Stat(folder, &info) != nil || info.Btim.Nsec == 0 {
		return ""
	}
	return string(binary.AppendVarint(binary.AppendUvarint(nil, info.Ino), info.Btim.Nano()))
}
