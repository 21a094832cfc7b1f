package scan

import (
	"bufio"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// MountTable remembers the system's list of mounts, and reads it again only for a mount that it lacks.
// The zero value is ready, and safe for concurrent use.
type MountTable struct {
	mu     sync.Mutex
	mounts map[string]mount // by number
}

// mount shows the folder root of a file system at point.
type mount struct{ root, point string }

// find returns the mount with a number, in which the path at lies.
func (t *MountTable) find(id, at string) (mount, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m, ok := t.mounts[id]; ok && strings.HasPrefix(at, m.point) { // Numbers are used again.
		return m, true
	}
	t.mounts = map[string]mount{}
	text, _ := os.ReadFile("/proc/self/mountinfo") // Without it no mount is found.
	for line := range strings.Lines(string(text)) {
		if fields := strings.SplitN(line, " ", 6); len(fields) == 6 {
			t.mounts[fields[0]] = mount{mountEscapes.Replace(fields[3]), mountEscapes.Replace(fields[4])}
		}
	}
	m, ok := t.mounts[id]
	return m, ok
}

// Subtree returns where a folder lies in its file system, in the form of manifest.Entry's field of that name.
// A subvolume of btrfs has its path like any folder, since it too may lie under the mount point of a disk.
func (t *MountTable) Subtree(folder string) string {
	fd, err := unix.Open(folder, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	dir := &File{fd: fd}
	defer dir.Close()
	info, err := dir.Stat()
	if err != nil {
		return ""
	}
	id := mountID(fd)
	at, err := os.Readlink("/proc/self/fd/" + strconv.Itoa(fd))
	if err != nil || id == "" {
		return ""
	}
	m, ok := t.find(id, at)
	if !ok {
		return ""
	}
	rest, below := strings.CutPrefix(at, m.point)
	subtree := path.Join(m.root, rest)
	if !below || subtree == "/" {
		return ""
	}
	if around, err := Top().Look(path.Dir(m.point), true); err == nil && around.Device == info.Device {
		return "." + subtree
	}
	return subtree
}

// mountID returns the number of the mount that fd was opened in, or nothing.
func mountID(fd int) string {
	return strings.Join(fieldsAfter("/proc/self/fdinfo/"+strconv.Itoa(fd), "mnt_id:"), "")
}

// SharesMount reports whether the entry name of f, which info describes, is known to lie in the
// same mount as f. A subvolume of btrfs does, although it has a device number of its own.
func (f *File) SharesMount(name string, info *Info) bool {
	if info.mountNow != 0 {
		own, err := f.Stat()
		return err == nil && own.mountNow == info.mountNow
	}
	fd, err := unix.Openat(f.fd, name, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer (&File{fd: fd}).Close()
	id := mountID(fd)
	return id != "" && id == mountID(f.fd)
}

// fieldsAfter splits the rest of the first line of a file that has a prefix. It returns nil if there is none to be read.
func fieldsAfter(name, prefix string) []string {
	file, err := os.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan(); {
		if rest, found := strings.CutPrefix(lines.Text(), prefix); found {
			return strings.Split(strings.TrimSpace(rest), " ")
		}
	}
	return nil
}

// withoutData are the types of file system that hold nothing of their own which outlasts a restart.
var withoutData = strings.Fields(`tmpfs ramfs devtmpfs hugetlbfs overlay squashfs proc sysfs cgroup cgroup2 devpts mqueue nsfs bpf debugfs tracefs
	securityfs selinuxfs configfs fusectl pstore efivarfs binfmt_misc rpc_pipefs nfsd fuse.lxcfs fuse.snapfuse`)

// DiskMounts returns the paths at which a disk or a file server is mounted. It asks none of them.
func DiskMounts() (points []string) {
	text, _ := os.ReadFile("/proc/self/mounts") // Without it no mount is found.
	for line := range strings.Lines(string(text)) {
		if fields := strings.Split(line, " "); len(fields) > 2 && !slices.Contains(withoutData, fields[2]) {
			points = append(points, mountEscapes.Replace(fields[1]))
		}
	}
	return points
}
