package inuse

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// sector is the unit of the sizes in sysfs, whatever the device's own.
const sector = 512

// object is a plain file or a block device, under any name.
type object struct {
	// device is the number of the block device, or of the file's file system.
	device uint64
	// inode is zero for a block device.
	inode uint64
}

func (o object) isDevice() bool { return o.inode == 0 }

// objectAt reports false for all else, and for an empty file. It does not wait for a file server, which may hang.
func objectAt(path string) (object, bool) {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_SIZE, &s) != nil {
		return object{}, false
	}
	if s.Mode&unix.S_IFMT == unix.S_IFBLK {
		return object{device: unix.Mkdev(s.Rdev_major, s.Rdev_minor)}, true
	}
	return object{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino}, s.Mode&unix.S_IFMT == unix.S_IFREG && s.Size > 0
}

// sysfs is the folder in which the kernel describes the block devices.
type sysfs string

const hostSysfs sysfs = "/sys"

func (s sysfs) folder(o object) string {
	return fmt.Sprintf("%s/dev/block/%d:%d", s, unix.Major(o.device), unix.Minor(o.device))
}

// attribute returns nothing if the device has none of that name.
func attribute(folder, name string) string {
	text, _ := os.ReadFile(folder + "/" + name)
	return strings.TrimSuffix(string(text), "\n")
}

func number(folder, name string) uint64 {
	n, _ := strconv.ParseUint(attribute(folder, name), 10, 64)
	return n
}

// parseDevice reads MAJOR:MINOR.
func parseDevice(text string) object {
	var major, minor uint32
	_, _ = fmt.Sscanf(text, "%d:%d", &major, &minor) // No device has the number zero.
	return object{device: unix.Mkdev(major, minor)}
}

// nodeOf returns the name in /dev of the device that a folder describes.
func nodeOf(folder string) string {
	resolved, _ := filepath.EvalSymlinks(folder)
	return "/dev/" + filepath.Base(resolved)
}

// behindLoop returns what a loop device lies on.
func behindLoop(folder string) (object, bool) {
	name := attribute(folder, "loop/backing_file")
	if name == "" {
		return object{}, false
	}
	loop, err := os.Open(nodeOf(folder))
	if err != nil { // Only root may ask the device. The name is right unless it is of another mount namespace.
		return objectAt(name)
	}
	defer loop.Close()
	status, err := unix.IoctlLoopGetStatus64(int(loop.Fd()))
	switch {
	case err != nil: // It has just been detached.
		return object{}, false
	case status.Rdevice != 0:
		return object{device: status.Rdevice}, true
	}
	return object{status.Device, status.Inode}, true
}

// storage is where the bytes of an object are.
type storage struct {
	// path leads from the object through partitions and loop devices to root, of which it has the bytes between from and to.
	path     []object
	root     object
	from, to uint64
	// within are the devices of which root takes unknown parts, as a logical volume does.
	within []storage
}

func (s sysfs) locate(o object) storage {
	at := storage{root: o, to: math.MaxInt64}
	if o.isDevice() {
		at.to = number(s.folder(o), "size") * sector
	}
	for at.root.isDevice() {
		at.path = append(at.path, at.root)
		var offset uint64
		folder := s.folder(at.root)
		if attribute(folder, "partition") != "" {
			at.root, offset = parseDevice(attribute(folder, "../dev")), number(folder, "start")*sector
		} else if behind, ok := behindLoop(folder); ok {
			at.root, offset = behind, number(folder, "loop/offset")
		} else {
			lower, _ := filepath.Glob(folder + "/slaves/*")
			for _, folder := range lower {
				at.within = append(at.within, s.locate(parseDevice(attribute(folder, "dev"))))
			}
			break
		}
		at.from, at.to = at.from+offset, at.to+offset
	}
	return at
}

// overlaps takes two volumes within one device to be apart.
func (a storage) overlaps(b storage) bool { return a.liesOn(b) || b.liesOn(a) }

func (a storage) liesOn(b storage) bool {
	for _, lower := range a.within {
		if lower.liesOn(b) {
			return true
		}
	}
	return a.root == b.root && a.from < b.to && b.from < a.to
}

// Version returns a text that differs after a write to a file.
// That of a device shows only this host's writes since it was attached.
func Version(path string) (string, error) {
	var s unix.Stat_t
	if err := unix.Stat(path, &s); err != nil {
		return "", &os.PathError{Op: "stat", Path: path, Err: err}
	}
	if s.Mode&unix.S_IFMT != unix.S_IFBLK {
		return fmt.Sprint(s.Ino, s.Size, s.Mtim.Nano(), s.Ctim.Nano()), nil
	}
	if f, err := os.Open(path); err == nil { // Readers see a write that is only in the cache, and the counts don't.
		_, _ = f.Sync(), f.Close()
	}
	const sectorsWritten, sectorsDiscarded = 6, 13
	device, _ := objectAt(path)
	var counts [sectorsDiscarded + 1]string
	text, err := os.ReadFile(hostSysfs.folder(device) + "/stat")
	copy(counts[:], strings.Fields(string(text)))
	return counts[sectorsWritten] + " " + counts[sectorsDiscarded], err
}
