package scan

import (
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// Types of statfs that package unix does not name.
const (
	zfsMagic      = 0x2fc12fc1
	jfsMagic      = 0x3153464a
	gfs2Magic     = 0x01161970
	mqueueMagic   = 0x19800202
	configfsMagic = 0x62656570
	fusectlMagic  = 0x65735543
	rpcPipeMagic  = 0x67596969
	nfsdMagic     = 0x6e667364
)

func (f *File) kindOf(name string, info *Info) (Kind, error) {
	fd, err := retry(func() (int, error) { return unix.Openat(f.fd, name, unix.O_PATH|unix.O_CLOEXEC, 0) })
	if err != nil {
		return Unknown, err
	}
	entry := &File{fd: fd}
	defer entry.Close()
	if now, err := entry.Stat(); err != nil || now.Disk() != info.Disk() {
		return Unknown, ErrReplaced
	}
	magic, err := entry.fileSystemType()
	switch magic {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsMagic, unix.F2FS_SUPER_MAGIC,
		unix.BCACHEFS_SUPER_MAGIC, jfsMagic, unix.REISERFS_SUPER_MAGIC, unix.NILFS_SUPER_MAGIC, gfs2Magic, unix.OCFS2_SUPER_MAGIC,
		unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC:
		return Reliable, nil
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC,
		unix.OVERLAYFS_SUPER_MAGIC: // An overlay does not say what is beneath it.
		return ReliableFolders, nil
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.UDF_SUPER_MAGIC:
		return Timeless, nil
	case unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.ISOFS_SUPER_MAGIC, unix.CRAMFS_MAGIC:
		return Image, nil
	case unix.PROC_SUPER_MAGIC, unix.SYSFS_MAGIC, unix.CGROUP_SUPER_MAGIC, unix.CGROUP2_SUPER_MAGIC, unix.DEBUGFS_MAGIC,
		unix.TRACEFS_MAGIC, unix.SECURITYFS_MAGIC, unix.SELINUX_MAGIC, unix.SMACK_MAGIC, unix.AAFS_MAGIC, unix.BPF_FS_MAGIC,
		unix.DEVPTS_SUPER_MAGIC, unix.BINFMTFS_MAGIC, unix.EFIVARFS_MAGIC, unix.PSTOREFS_MAGIC, unix.NSFS_MAGIC,
		unix.RDTGROUP_SUPER_MAGIC, unix.BINDERFS_SUPER_MAGIC, unix.XENFS_SUPER_MAGIC,
		mqueueMagic, configfsMagic, fusectlMagic, rpcPipeMagic, nfsdMagic:
		return Kernel, nil
	}
	return Unknown, err
}

// fileSystemType returns the type that statfs gives for f.
func (f *File) fileSystemType() (uint32, error) {
	return retry(func() (uint32, error) {
		var fs unix.Statfs_t
		err := unix.Fstatfs(f.fd, &fs)
		return uint32(fs.Type), err
	})
}

// boot differs after each boot. It is zero if that can't be told.
var boot = sync.OnceValue(func() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	return xxhash.Sum64(id)
})
