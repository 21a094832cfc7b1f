package scan

import (
	"encoding/binary"
	"sync"

	"golang.org/x/sys/unix"
)

// watcher is the process's one inotify instance. A user may have few, and closing one is slow.
var watcher = sync.OnceValues(func() (int, error) { return unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK) })

// watching is held while the watcher is in use.
var watching sync.Mutex

// arrivals runs during, and returns the names in the folder f that this
// machine renamed something to meanwhile, and whether those are all.
func (f *File) arrivals(during func()) (names []string, all bool) {
	watching.Lock()
	defer watching.Unlock()
	fd, err := watcher()
	watch := 0
	if err == nil {
		watch, err = unix.InotifyAddWatch(fd, f.anchored("."), unix.IN_MOVED_TO)
	}
	during()
	if err != nil {
		return nil, false
	}
	_, _ = unix.InotifyRmWatch(fd, uint32(watch)) // It fails only if the watch has ended by itself.
	buf := make([]byte, 4096)
	for all = true; ; {
		n, err := retry(func() (int, error) { return unix.Read(fd, buf) })
		if err != nil {
			return names, all
		}
		// An event is watch:4 mask:4 cookie:4 length:4, and a padded name.
		for events := buf[:n]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
			if mask&unix.IN_MOVED_TO != 0 {
				names = append(names, unix.ByteSliceToString(events[unix.SizeofInotifyEvent:end]))
			}
			all, events = all && mask&unix.IN_Q_OVERFLOW == 0, events[end:]
		}
	}
}
