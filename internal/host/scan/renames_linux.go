package scan

import "golang.org/x/sys/unix"

// RenameWatcher hears of the renames, creations, deletions and reads that this machine makes in some folders. It keeps no file system from being unmounted.
// The zero value is ready. It is not safe for concurrent use.
type RenameWatcher struct {
	// ByFolder forgoes the watches of whole file systems, as a process without root must.
	ByFolder bool

	disks   diskWatcher
	folders folderWatcher
	reads   readWatcher
}

// Watch adds a folder, which info describes, and returns the number that stands for it in a Link, or zero if it can't be watched.
// moved says that it is known to have had another path, as of the last Drain.
// Where folders are watched one by one, half of the allowance is kept for urgent ones.
func (w *RenameWatcher) Watch(dir *File, info *Info, urgent bool) (number uint64, moved bool) {
	if !w.ByFolder {
		if number := w.disks.watch(dir, info, urgent); number != 0 {
			if disk := w.disks.byDisk[info.Disk()]; disk.marks < maxMarks {
				w.reads.watch(dir, number)
			} else {
				w.reads.watchDisk(dir, disk.id)
			}
			return number, w.disks.moved[number]
		}
	}
	if number, moved = w.folders.watch(dir, urgent); number != 0 {
		w.reads.watch(dir, number)
	}
	return number, moved
}

// HeardEarlierRenames reports whether the renames in a watched folder were heard even before its own Watch.
func (*RenameWatcher) HeardEarlierRenames(folder uint64) bool { return isOfDisk(folder) }

// HearsAllIn reports whether only this host can rename files on a folder's disk, whose Kind must show renames.
func (*RenameWatcher) HearsAllIn(dir *File) bool {
	magic, err := dir.fileSystemType()
	switch magic {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, gfs2Magic, unix.OCFS2_SUPER_MAGIC:
		return false
	}
	return err == nil
}

// Drain visits the renames since the last call, up to about as many as the kernel keeps.
func (w *RenameWatcher) Drain(visit func(Rename)) {
	w.disks.drain(visit)
	w.folders.drain(visit)
	w.reads.drain()
}

// WasVacated reports whether a file or folder has left a name or was deleted there, as of the last Drain.
// One that another was renamed over has done neither. On a very busy host it may say so wrongly.
func (w *RenameWatcher) WasVacated(name Link) bool {
	return w.disks.vacated.MayHave(name) || w.folders.vacated.MayHave(name)
}

// WasCreated is like WasVacated, for a name under which something was made.
func (w *RenameWatcher) WasCreated(name Link) bool {
	return w.disks.created.MayHave(name) || w.folders.created.MayHave(name)
}

// WasUnlinked is like WasVacated, for a name under which something was deleted.
func (w *RenameWatcher) WasUnlinked(name Link) bool {
	return w.disks.deleted.MayHave(name) || w.folders.deleted.MayHave(name)
}

// WasRefilled is like WasVacated, for a name onto which a file was renamed that was made only after the one before was deleted.
func (w *RenameWatcher) WasRefilled(name Link) bool {
	return w.disks.refilled.MayHave(name) || w.folders.refilled.MayHave(name)
}

// HearsReadsIn reports whether MayHaveBeenRead can be false in a folder.
func (w *RenameWatcher) HearsReadsIn(folder uint64) bool { return w.reads.numberFor(folder) != 0 }

// MayHaveBeenRead is false if no other process of this machine was heard to close a file that it had opened under a name only to read it.
func (w *RenameWatcher) MayHaveBeenRead(name Link) bool {
	name.Folder = w.reads.numberFor(name.Folder)
	return name.Folder == 0 || w.reads.read.MayHave(name)
}

// FirstEndedUnread reports whether the file that had a name as the watch began is known to have been deleted or overwritten there, unread.
func (w *RenameWatcher) FirstEndedUnread(name Link) bool {
	name.Folder = w.reads.numberFor(name.Folder)
	return w.reads.unread[name.hash()]
}

// WasDeleted reports whether a watched folder is known to be deleted although its Handle may be out of sight.
func (w *RenameWatcher) WasDeleted(folder uint64) bool { return w.folders.gone[folder] }

// Overflows counts the times that the kernel has dropped events, as of the last Drain.
func (w *RenameWatcher) Overflows() int { return w.disks.overflows + w.folders.overflows }

// Close ends the watch.
func (w *RenameWatcher) Close() {
	w.disks.queue.close()
	w.folders.queue.close()
	for _, queue := range w.reads.queues {
		queue.close()
	}
}

// eventQueue is a descriptor of fanotify or inotify. A nil one has no events.
type eventQueue struct {
	fd  int
	buf [64 << 10]byte
}

// newQueue returns nil after an error.
func newQueue(fd int, err error) *eventQueue {
	if err != nil {
		return nil
	}
	return &eventQueue{fd: fd}
}

// read gives the waiting events to decode, which returns the size of the first.
func (q *eventQueue) read(decode func(events []byte) uint32) {
	const reads = 32
	for i := 0; i < reads && q != nil; i++ {
		n, err := retry(func() (int, error) { return unix.Read(q.fd, q.buf[:]) })
		if err != nil { // The queue is empty.
			return
		}
		for events := q.buf[:n]; len(events) > 0; {
			events = events[decode(events):]
		}
	}
}

func (q *eventQueue) close() {
	if q != nil {
		_ = unix.Close(q.fd)
	}
}
