package dirfs

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Journaled reports whether the Sync of a folder is known to cover the inodes that were made in it, and not only their names.
func (d *Dir) Journaled() bool {
	var fs unix.Statfs_t
	var st unix.Stat_t
	if unix.Fstatfs(d.fd, &fs) != nil || unix.Fstat(d.fd, &st) != nil {
		return false
	}
	switch uint32(fs.Type) {
	case unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return true
	case unix.EXT4_SUPER_MAGIC: // That includes ext2, and ext4 without a journal.
		device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(st.Dev), unix.Minor(st.Dev)))
		if err != nil {
			return false
		}
		task, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task"))
		return err == nil && !bytes.HasPrefix(task, []byte("<none>"))
	}
	return false
}
