package scan

import "golang.org/x/sys/unix"

func (f *File) kindOf(name string, _ *Info) (Kind, error) {
	var fs unix.Statfs_t
	err := unix.Statfs(f.path(name), &fs)
	switch unix.ByteSliceToString(fs.Fstypename[:]) {
	case "apfs", "hfs", "nfs", "smbfs":
		return Reliable, nil
	case "msdos", "exfat", "udf":
		return Timeless, nil
	}
	return Unknown, err
}
