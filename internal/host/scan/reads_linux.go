package scan

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// readWatcher hears which files other processes have had open for reading, through fanotify, which any user may do since Linux 5.13.
// It has queues of its own, so that reads can't crowd out renames.
type readWatcher struct {
	// queues has one for each btrfs subvolume, which the kernel lets share none, and one for all other file systems under the zero fsid.
	queues map[fsid]*eventQueue
	// folders has the folderNumber for each number in a Link. wholeDisks has the file systems whose every folder is heard.
	folders    map[uint64]uint64
	wholeDisks map[fsid]bool
	read, left LinkSet
	// unread has the hashes of up to maxFollowed names whose first file was deleted or overwritten before anybody had read or renamed it, or as in noteOverwrite.
	unread map[uint64]bool
	// lingering has those of unread under which nothing was opened since. What is closed there is still the first file.
	lingering map[uint64]bool
	// open has the hashes of the names that this process has open, and says of each whether another has closed it since.
	open       map[uint64]bool
	overflowed bool
	// readBy has a name, with a process's number added to its folder's, if that has read it.
	readBy LinkSet
	// deleters has, by the hashes of up to maxFollowed names that were read, the process that first deleted a file there, or zero.
	deleters map[uint64]uint32
}

// readEvents include those that end a file's time under a name, since only one queue shows what came first.
const readEvents = unix.FAN_OPEN | unix.FAN_CLOSE_NOWRITE | unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_MOVE

// maxSubvolumes bounds those whose reads are heard, since a user gets only 128 queues.
const maxSubvolumes = 16

// queueFor returns the queue for the file system of dir, or nil.
func (w *readWatcher) queueFor(dir *File) (*eventQueue, fsid) {
	if w.queues == nil {
		w.queues, w.folders, w.wholeDisks = map[fsid]*eventQueue{}, map[uint64]uint64{}, map[fsid]bool{}
		w.unread, w.lingering, w.open, w.deleters = map[uint64]bool{}, map[uint64]bool{}, map[uint64]bool{}, map[uint64]uint32{}
	}
	var fs unix.Statfs_t
	if unix.Fstatfs(dir.fd, &fs) != nil {
		return nil, fsid{}
	}
	var key fsid
	if uint32(fs.Type) == unix.BTRFS_SUPER_MAGIC {
		key = fsidOf(&fs)
		if w.queues[key] == nil && len(w.queues) >= maxSubvolumes && inBtrfsTopLevel(dir) {
			key = fsid{}
		}
	}
	if _, tried := w.queues[key]; !tried && (key == fsid{} || len(w.queues) < maxSubvolumes) {
		w.queues[key] = newQueue(unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_DFID_NAME, unix.O_RDONLY))
	}
	return w.queues[key], fsidOf(&fs)
}

// inBtrfsTopLevel reports whether dir is outside all subvolumes, and so can share a queue. A handle's second number is its tree's.
func inBtrfsTopLevel(dir *File) bool {
	const topLevel = 5
	handle, _, err := unix.NameToHandleAt(dir.fd, "", unix.AT_EMPTY_PATH)
	return err == nil && handle.Size() >= 16 && binary.NativeEndian.Uint64(handle.Bytes()[8:]) == topLevel
}

// watch adds a folder, which has a number in a Link.
func (w *readWatcher) watch(dir *File, number uint64) {
	queue, id := w.queueFor(dir)
	if queue == nil {
		return
	}
	own := numberOf(dir, id)
	if own != 0 && unix.FanotifyMark(queue.fd, unix.FAN_MARK_ADD, readEvents|unix.FAN_EVENT_ON_CHILD, dir.fd, "") == nil {
		w.folders[number] = own
	}
}

// watchDisk adds the whole file system of dir.
func (w *readWatcher) watchDisk(dir *File, id fsid) {
	if w.wholeDisks[id] {
		return
	}
	if queue, _ := w.queueFor(dir); queue != nil {
		w.wholeDisks[id] = unix.FanotifyMark(queue.fd, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, readEvents, dir.fd, "") == nil
	}
}

// numberFor returns the folderNumber of a folder in a Link, or zero if its reads are not heard.
func (w *readWatcher) numberFor(folder uint64) uint64 {
	if own := w.folders[folder]; own != 0 || !isOfDisk(folder) {
		return own
	}
	for _, heard := range w.wholeDisks {
		if heard {
			return folder
		}
	}
	return 0
}

func (w *readWatcher) drain() {
	for _, queue := range w.queues {
		w.drainQueue(queue)
	}
}

func (w *readWatcher) drainQueue(queue *eventQueue) {
	self := uint32(os.Getpid())
	queue.read(func(events []byte) uint32 {
		size, header := binary.NativeEndian.Uint32(events), binary.NativeEndian.Uint16(events[6:])
		mask, process := binary.NativeEndian.Uint64(events[8:]), binary.NativeEndian.Uint32(events[20:])
		if mask&unix.FAN_Q_OVERFLOW != 0 {
			w.overflowed = true
		} else if size > uint32(header) {
			_, handle, name, _ := nextRecord(events[header:size])
			w.add(Link{folderNumber(handle), string(name)}, mask, process == self)
			w.noteOverwrite(Link{folderNumber(handle), string(name)}, mask, process)
		}
		return size
	})
}

// add takes in the events at a name that the kernel has merged into a mask.
func (w *readWatcher) add(name Link, mask uint64, own bool) {
	if mask&unix.FAN_OPEN != 0 {
		delete(w.lingering, name.hash())
	}
	switch {
	case w.isOthersRead(name.hash(), mask, own):
		if w.read.Add(name); w.lingering[name.hash()] {
			delete(w.unread, name.hash())
			delete(w.lingering, name.hash())
		}
	case mask&unix.FAN_MOVED_FROM != 0:
		w.left.Add(name)
	case mask&(unix.FAN_DELETE|unix.FAN_MOVED_TO) == 0:
	case !w.overflowed && !w.read.MayHave(name) && !w.left.MayHave(name) && len(w.unread) < maxFollowed:
		if !w.unread[name.hash()] {
			w.unread[name.hash()], w.lingering[name.hash()] = true, true
		}
	}
}

// isOthersRead reports whether events show that another process has read a file.
// A child that this one starts inherits its open files for a moment, and may be the last to close one.
func (w *readWatcher) isOthersRead(name, mask uint64, own bool) bool {
	opens, closes := mask&unix.FAN_OPEN != 0, mask&unix.FAN_CLOSE_NOWRITE != 0
	closedByOther, isOpen := w.open[name]
	switch {
	case own && closes:
		if delete(w.open, name); closedByOther { // That was no child, since only the last close is heard.
			delete(w.unread, name)
		}
		return closedByOther
	case own && opens && len(w.open) < maxFollowed:
		w.open[name] = false
	case opens && !closedByOther:
		delete(w.open, name)
	case closes && isOpen && !closedByOther:
		w.open[name] = true
		return false
	}
	return closes
}

// noteOverwrite counts a file as unread if a process that has not read it deletes it and makes the next, as tar and a move from another disk do.
// Without root, process is zero.
func (w *readWatcher) noteOverwrite(name Link, mask uint64, process uint32) {
	if process == 0 || w.overflowed || len(w.deleters) >= maxFollowed {
		return
	}
	key, reading := name.hash(), Link{name.Folder + uint64(process), name.Name}
	if mask&unix.FAN_CLOSE_NOWRITE != 0 {
		w.readBy.Add(reading)
	}
	deleter, known := w.deleters[key]
	if !known && mask&unix.FAN_DELETE != 0 && w.read.MayHave(name) {
		if !w.readBy.MayHave(reading) && !w.left.MayHave(name) {
			deleter = process
		}
		w.deleters[key] = deleter
	}
	if deleter == process && mask&unix.FAN_CREATE != 0 && len(w.unread) < maxFollowed {
		w.unread[key] = true
	}
}
