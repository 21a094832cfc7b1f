package scan

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// A backup takes at most maxWatches, and at most one in watchShare of those that its user may have.
	maxWatches, watchShare = 1 << 16, 4
	// maxFollowed bounds the files whose names a folderWatcher knows.
	maxFollowed = 1 << 16
	// chases is how often a file must get away from a look to count as restless.
	chases = 16
)

// folderWatcher hears of the renames in single folders, through inotify, which any user may do.
// That tells only names, so the watcher follows each renamed file from name to name.
type folderWatcher struct {
	queue     *eventQueue
	allowance int
	// folders are closed, and serve for their paths.
	folders map[uint64]*File
	named   map[Link]*followed
	// leaving has, by the cookie of the rename, the files that have left a name and not yet arrived at another.
	leaving map[uint32]*followed
	// heard waits for the next drain.
	heard []*Rename
	nameLog
	overflows int
	// gone has those of folders that no longer exist.
	gone map[uint64]bool
}

// followed is a Handle that knows a file by its last rename.
type followed struct {
	watcher *folderWatcher
	last    *Rename
	// end is the error of every Look once the file is no longer followed.
	end error
}

func (w *folderWatcher) watch(dir *File, urgent bool) (number uint64, moved bool) {
	if w.folders == nil {
		w.queue = newQueue(unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK))
		w.folders, w.named, w.leaving = map[uint64]*File{}, map[Link]*followed{}, map[uint32]*followed{}
		w.gone = map[uint64]bool{}
		const leastDefault = 8192
		text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches")
		limit, err := strconv.Atoi(string(bytes.TrimSpace(text)))
		if err != nil {
			limit = leastDefault
		}
		w.allowance = min(maxWatches, limit/watchShare)
	}
	if w.queue == nil || len(w.folders) >= w.allowance || !urgent && len(w.folders) >= w.allowance/2 {
		return 0, false
	}
	wd, err := unix.InotifyAddWatch(w.queue.fd, "/proc/self/fd/"+strconv.Itoa(dir.fd), unix.IN_MOVE|unix.IN_CREATE|unix.IN_DELETE|unix.IN_DELETE_SELF)
	if err != nil {
		return 0, false
	}
	number = uint64(wd)
	moved, w.folders[number] = w.folders[number] != nil, dir
	return number, moved
}

func (w *folderWatcher) drain(visit func(Rename)) {
	w.queue.read(w.decode)
	heard := w.heard
	w.heard = nil
	for _, r := range heard {
		visit(*r)
	}
}

// decode takes in one struct inotify_event, and returns its size.
func (w *folderWatcher) decode(events []byte) uint32 {
	word := func(i int) uint32 { return binary.NativeEndian.Uint32(events[4*i:]) }
	mask, cookie, size := word(1), word(2), unix.SizeofInotifyEvent+word(3)
	if mask&unix.IN_Q_OVERFLOW != 0 {
		w.overflows++
	}
	if mask&unix.IN_Q_OVERFLOW != 0 || len(w.named) == maxFollowed {
		for _, file := range w.named {
			file.end = ErrRestless
		}
		clear(w.named)
	}
	if len(w.leaving) == maxFollowed {
		clear(w.leaving)
	}
	at := Link{uint64(word(0)), string(bytes.TrimRight(events[unix.SizeofInotifyEvent:size], "\x00"))}
	if mask&unix.IN_DELETE_SELF != 0 {
		w.gone[at.Folder] = true
	}
	switch {
	case mask&unix.IN_MOVED_FROM != 0:
		w.vacated.Add(at)
	case mask&unix.IN_DELETE != 0:
		w.noteDeletion(at)
	case mask&unix.IN_CREATE != 0:
		w.noteCreation(at)
	}
	file := w.named[at]
	delete(w.named, at)
	if mask&unix.IN_MOVED_FROM != 0 {
		w.leaving[cookie] = w.hear(file, at)
	} else if file != nil { // It was deleted or replaced.
		file.end = unix.ENOENT
	}
	if mask&unix.IN_MOVED_TO != 0 {
		if file = w.leaving[cookie]; file == nil {
			file = w.hear(nil, Link{})
		} else if len(w.heard) == 0 || w.heard[len(w.heard)-1] != file.last { // A drain may have taken the first half.
			w.hear(file, file.last.From)
		}
		delete(w.leaving, cookie)
		file.last.To, w.named[at] = at, file
		w.noteArrival(file.last.From, at)
	}
	return size
}

// hear begins a rename of a file, which is nil if it is not followed yet.
func (w *folderWatcher) hear(file *followed, from Link) *followed {
	if file == nil {
		file = &followed{watcher: w}
	}
	file.last = &Rename{File: file, From: from}
	w.heard = append(w.heard, file.last)
	return file
}

func (f *followed) Look() (Info, error) {
	w := f.watcher
	for i := 0; i < chases && f.end == nil; i++ {
		last, to := f.last, f.last.To
		info, err, folder := Info{}, ErrOutOfSight, last.From.Folder
		if to.Folder != 0 {
			folder = to.Folder
			if info, err = Top().Look(w.folders[folder].path(to.Name), false); err != nil {
				err = ErrOutOfSight // Unless an event explains the error, the folder itself has moved.
			}
		}
		awaitRenames(w.folders[folder].Path())
		if w.queue.read(w.decode); f.last == last && last.To == to && f.end == nil {
			return info, err
		}
	}
	return Info{}, cmp.Or(f.end, ErrRestless)
}

// awaitRenames returns once the renames that have begun in a folder are in the queue.
// The kernel queues their events while it holds the folder's lock, which a listing needs too.
func awaitRenames(path string) {
	if dir, err := Top().Open(path, true, &Info{Type: manifest.Dir}); err == nil {
		_, _ = unix.Getdents(dir.fd, make([]byte, 512))
		dir.Close()
	}
}
