package dirfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// Flush writes out all that the file systems hold in memory, and empties the cache of d's disk.
func (d *Dir) Flush() error {
	if err := call("sync", unix.Sync); err != nil {
		return err
	}
	return syncBy(d.fd, unix.F_FULLFSYNC)
}

// FlushesAll is false, since sync(2) may return early here.
func (d *Dir) FlushesAll() bool { return false }

// SyncFile makes sure that f reaches the disk before any later change does.
func SyncFile(f *os.File) error { return syncBy(int(f.Fd()), unix.F_BARRIERFSYNC) }

// syncBy uses an fcntl that only local file systems have. On the others, fsync is all there is.
func syncBy(fd, command int) error {
	err := call("sync", func() error {
		_, err := unix.FcntlInt(uintptr(fd), command, 0)
		return err
	})
	if cannotSync(err) {
		return fsync(fd)
	}
	return err
}

// SyncInodes has nothing to add here to the Flush that ends every restore.
func (d *Dir) SyncInodes() (done bool, err error) { return false, nil }
