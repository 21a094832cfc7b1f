package inuse

import (
	"fmt"
	"os"
	"strconv"

	"github.com/prometheus/procfs"
)

// Doubt says why a disk may have a user that neither Check nor a lock would find, or else returns nothing.
func Doubt(path string) string {
	if o, ok := objectAt(path); ok && o.isDevice() {
		return "it is a device, which another host may be using"
	}
	switch m, err := mountOf(path); {
	case err != nil:
		return fmt.Sprintf("its file system is unknown (%v)", err)
	case !locksReachAll(m.FSType, m.SuperOptions):
		return fmt.Sprintf("its file system (%s) may not show the locks of another host", m.FSType)
	}
	return ""
}

// locksReachAll reports whether a file system has only one host, or shares its byte locks among all.
func locksReachAll(kind string, options map[string]string) bool {
	switch kind {
	case "ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "overlay", "ceph":
		return true
	case "nfs", "nfs4":
		return options["local_lock"] == "none" || options["local_lock"] == "flock"
	case "gfs2":
		_, local := options["localflocks"]
		return !local
	}
	return false
}

func mountOf(path string) (*procfs.MountInfo, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	info, err := self.FDInfo(fmt.Sprint(f.Fd()))
	if err != nil {
		return nil, err
	}
	mounts, err := self.MountInfo()
	if err != nil {
		return nil, err
	}
	for _, m := range mounts {
		if strconv.Itoa(m.MountID) == info.MntID {
			return m, nil
		}
	}
	return nil, os.ErrNotExist
}
