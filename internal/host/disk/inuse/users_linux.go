package inuse

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// search looks for the users of some storage.
type search struct {
	target storage
	// readers says that a process which relies on the bytes is a user, even if it can't write them.
	readers bool
	// shares remembers the answers of touches.
	shares map[object]bool
}

func findUser(path string, readers bool) (string, error) {
	target, ok := objectAt(path)
	if !ok {
		return "", nil
	}
	processes, err := procfs.AllProcs()
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A rescue system may have no /proc. Locks and devices still show.
		return "", err
	}
	processes = slices.DeleteFunc(processes, func(p procfs.Proc) bool { return p.PID == os.Getpid() })
	s := search{hostSysfs.locate(target), readers, map[object]bool{target: true}}
	return cmp.Or(s.process(processes), s.mount(), s.device(), lockHolder(path, target, readers)), nil
}

func (s search) touches(o object) bool {
	shares, known := s.shares[o]
	if !known {
		shares = hostSysfs.locate(o).overlaps(s.target)
		s.shares[o] = shares
	}
	return shares
}

// openObjects returns what a process has open, by descriptor.
func openObjects(p procfs.Proc) (map[string]object, error) {
	folder := fmt.Sprintf("/proc/%d/fd/", p.PID)
	descriptors, err := os.ReadDir(folder)
	open := map[string]object{}
	for _, d := range descriptors {
		if o, ok := objectAt(folder + d.Name()); ok {
			open[d.Name()] = o
		}
	}
	return open, err
}

// infoOf returns a descriptor's fdinfo, or nothing if it has been closed.
func infoOf(p procfs.Proc, descriptor string) []byte {
	info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%s", p.PID, descriptor))
	return info
}

var (
	// writable and locking match the fdinfo of a descriptor.
	writable = regexp.MustCompile(`(?m)^flags:\s+\d*[12]$`)
	locking  = regexp.MustCompile(`(?m)^lock:.* (OFDLCK|POSIX) `)
	// emulator matches the names of QEMU's programs that open disks.
	emulator = regexp.MustCompile(`^(qemu-(system|kvm|storage|nbd|img|io)|qemu$|kvm$)`)
)

// isEmulator goes by the program's file too, since QEMU can be told to rename its process.
func isEmulator(p procfs.Proc) bool {
	name, _ := p.Comm()
	program, _ := p.Executable() // Only its own user and root may ask.
	return emulator.MatchString(name) || emulator.MatchString(filepath.Base(program))
}

// isMeshvault also knows a run of an earlier release, whose file has been replaced.
func isMeshvault(p procfs.Proc) bool {
	program, _ := p.Executable()
	own, _ := os.Executable()
	return strings.HasPrefix(filepath.Base(program), "meshvault") || program != "" && program == own
}

func (s search) process(all procfs.Procs) string {
	for _, p := range all {
		name, _ := p.Comm() // It may have ended.
		open, err := openObjects(p)
		if errors.Is(err, fs.ErrPermission) && len(s.target.path) > 0 && isEmulator(p) { // On a file, its locks would show.
			return fmt.Sprintf("process %d (%q), for all that can be told without root", p.PID, name)
		}
		for descriptor, o := range open {
			if !s.touches(o) {
				continue
			}
			info := infoOf(p, descriptor)
			if writable.Match(info) || s.readers && (locking.Match(info) || isEmulator(p)) { // Other readers, such as udev, come to no harm.
				return fmt.Sprintf("process %d (%q)", p.PID, name)
			}
		}
	}
	return ""
}

// mount only names a user. A mount in another namespace shows as a device, or makes Linux refuse O_EXCL.
func (s search) mount() string {
	mounts, _ := procfs.GetMounts()
	for _, m := range mounts {
		device := parseDevice(m.MajorMinorVer)
		if m.FSType == "btrfs" { // Its number is made up.
			if source, ok := objectAt(m.Source); ok && source.isDevice() {
				device = source
			}
		}
		if s.touches(device) {
			return "the file system that is mounted at " + m.MountPoint
		}
	}
	return ""
}

// device finds a loop device, a volume or an array that is built on the target.
func (s search) device() string {
	folders, _ := filepath.Glob(string(hostSysfs) + "/block/*")
	for _, folder := range folders {
		if o := parseDevice(attribute(folder, "dev")); s.touches(o) && !s.target.isBuiltOn(o) {
			return "the device " + nodeOf(folder)
		}
	}
	return ""
}

func (a storage) isBuiltOn(o object) bool {
	return slices.Contains(a.path, o) || slices.ContainsFunc(a.within, func(lower storage) bool { return lower.isBuiltOn(o) })
}

func usersOfDisks() map[[2]uint64]string {
	users := map[[2]uint64]string{}
	folders, _ := filepath.Glob(string(hostSysfs) + "/block/loop*")
	for _, folder := range folders {
		if o, ok := behindLoop(folder); ok {
			users[[2]uint64{o.device, o.inode}] = "the device " + nodeOf(folder)
		}
	}
	processes, _ := procfs.AllProcs() // A rescue system may have no /proc, and then has no guests.
	for _, p := range processes {
		name, _ := p.Comm()
		emulates := isEmulator(p)
		if !emulates && !isMeshvault(p) {
			continue
		}
		open, _ := openObjects(p)
		for descriptor, o := range open {
			if emulates || locking.Match(infoOf(p, descriptor)) { // Meshvault locks an overlay, and a disk that it restores.
				users[[2]uint64{o.device, o.inode}] = fmt.Sprintf("process %d (%q)", p.PID, name)
			}
		}
	}
	return users
}

// Writers counts the processes that have a file open for writing.
func Writers(path string) (count int) {
	target, ok := objectAt(path)
	if !ok {
		return 0
	}
	s := search{hostSysfs.locate(target), false, map[object]bool{target: true}}
	processes, _ := procfs.AllProcs()
	for _, p := range processes {
		if s.process(procfs.Procs{p}) != "" {
			count++
		}
	}
	return count
}

// WhoHasOpen returns the oldest process that has all the files open that now have these names.
func WhoHasOpen(paths ...string) (oldest Process, found bool) {
	var wanted []object
	for _, path := range paths {
		o, _ := objectAt(path) // No process has the zero object.
		wanted = append(wanted, o)
	}
	processes, _ := procfs.AllProcs()
	for _, p := range processes {
		open, _ := openObjects(p)
		lacking := slices.Clone(wanted)
		for _, has := range open {
			lacking = slices.DeleteFunc(lacking, func(o object) bool { return o == has })
		}
		if len(lacking) > 0 {
			continue
		}
		if next, err := describe(p); err == nil && (!found || next.Started.Before(oldest.Started)) {
			oldest, found = next, true
		}
	}
	return oldest, found
}

func describe(p procfs.Proc) (Process, error) {
	const tick = 10 * time.Millisecond
	var uptime unix.Timespec
	stat, err := p.Stat()
	err = cmp.Or(err, unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime))
	age := time.Duration(uptime.Nano()) - time.Duration(stat.Starttime+1)*tick
	return Process{Run: fmt.Sprint(p.PID, stat.Starttime), Started: time.Now().Add(-age)}, err
}
