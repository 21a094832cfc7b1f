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

	"github.com/prometheus/procfs"
)

// search looks for the users of some storage among what this process can see.
type search struct {
	target  storage
	concern concern
	// shares remembers the answers of touches.
	shares map[object]bool
}

func searchFor(target object, c concern) search {
	return search{hostSysfs.locate(target), c, map[object]bool{target: true}}
}

func (s search) user() string { return cmp.Or(s.process(), s.mount(), s.device()) }

// processes returns none in a rescue system that has no /proc. Leases, locks and devices still show there.
func processes() procfs.Procs {
	all, _ := procfs.AllProcs()
	return all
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
	// writable, writeOnly and locking match the fdinfo of a descriptor.
	writable  = regexp.MustCompile(`(?m)^flags:\s+\d*[12]$`)
	writeOnly = regexp.MustCompile(`(?m)^flags:\s+\d*1$`)
	locking   = regexp.MustCompile(`(?m)^lock:.* (OFDLCK|POSIX) `)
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

// process passes over the calling process.
func (s search) process() string {
	for _, p := range processes() {
		if user := s.use(p); user != "" && p.PID != os.Getpid() {
			return user
		}
	}
	return ""
}

func nameOf(p procfs.Proc) string {
	name, _ := p.Comm() // It may have ended.
	return fmt.Sprintf("process %d (%q)", p.PID, name)
}

// use names a process if it is a user.
func (s search) use(p procfs.Proc) string {
	infos, err := s.descriptors(p)
	if errors.Is(err, fs.ErrPermission) && len(s.target.path) > 0 && isEmulator(p) { // On a file, its locks would show.
		return nameOf(p) + ", for all that can be told without root"
	}
	for _, info := range infos {
		if s.concern == anybody || writable.Match(info) || s.concern == disks && (locking.Match(info) || isEmulator(p)) {
			return nameOf(p)
		}
	}
	return ""
}

// descriptors returns the fdinfo of each by which a process has the target open.
func (s search) descriptors(p procfs.Proc) (infos [][]byte, _ error) {
	open, err := openObjects(p)
	for descriptor, o := range open {
		if s.touches(o) {
			infos = append(infos, infoOf(p, descriptor))
		}
	}
	return infos, err
}

// diskProgram finds a QEMU, or a Meshvault that has locked an overlay or a disk that it restores.
func (s search) diskProgram() string {
	for _, p := range processes() {
		if emulates := isEmulator(p); emulates || isMeshvault(p) {
			if infos, _ := s.descriptors(p); emulates && len(infos) > 0 || slices.ContainsFunc(infos, locking.Match) {
				return nameOf(p)
			}
		}
	}
	return ""
}

// hasVisibleWriter counts the calling process too, whose output may go to the target.
func (s search) hasVisibleWriter() bool {
	return slices.ContainsFunc(processes(), func(p procfs.Proc) bool {
		infos, _ := s.descriptors(p)
		return slices.ContainsFunc(infos, writable.Match)
	})
}

// hasMappedWriter reports whether a program other than QEMU can write to a file through a mapping. It may have closed the file since.
func hasMappedWriter(file object) bool {
	return slices.ContainsFunc(processes(), func(p procfs.Proc) bool {
		mappings, _ := p.ProcMaps()
		return slices.ContainsFunc(mappings, func(m *procfs.ProcMap) bool {
			if m.Inode != file.inode || !m.Perms.Write || !m.Perms.Shared {
				return false
			}
			// On btrfs and overlays, a mapping shows another device than its file does.
			named, _ := objectAt(fmt.Sprintf("/proc/%d/root%s", p.PID, m.Pathname))
			return (m.Dev == file.device || named == file) && !isEmulator(p)
		})
	})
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

// Writers counts the processes that have a file open for writing.
func Writers(path string) (count int) {
	target, ok := objectAt(path)
	if !ok {
		return 0
	}
	s := searchFor(target, writers)
	for _, p := range processes() {
		if s.use(p) != "" {
			count++
		}
	}
	return count
}

// IDOf returns the zero ID for all but a block device, and a plain file that is not empty.
func IDOf(path string) ID {
	if o, ok := objectAt(path); ok {
		return ID(o)
	}
	return ID{}
}

// OpenBy returns the files that a process has open, or none if they can't be seen.
func OpenBy(pid int) (files []OpenFile) {
	p := procfs.Proc{PID: pid}
	open, _ := openObjects(p)
	for descriptor, o := range open {
		files = append(files, OpenFile{fmt.Sprintf("/proc/%d/fd/%s", pid, descriptor), ID(o), !writeOnly.Match(infoOf(p, descriptor))})
	}
	return files
}
