package scan

import "golang.org/x/sys/unix"

// RenameWatcher hears of the renames, creations and deletions that this machine makes in some folders. It keeps no file system from being unmounted.
// The zero value is ready. It is not safe for concurrent use.
type RenameWatcher struct {
	// ByFolder forgoes the watches of whole file systems, as a process without root must.
	ByFolder bool

	disks   diskWatcher
	folders folderWatcher
}

// Watch adds a folder, which info describes, and returns the number that stands for it in a Link, or zero if it can't be watched.
// moved says that it is known to have had another path, as of the last Drain.
// Where folders are watched one by one, half of the allowance is kept for urgent ones.
func (w *RenameWatcher) Watch(dir *File, info *Info, urgent bool) (number uint64, moved bool) {
	if !w.ByFolder {
		if number := w.disks.watch(dir, info, urgent); number != 0 {
			return number, w.disks.moved[number]
		}
	}
	return w.folders.watch(dir, urgent)
}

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
}

// WasVacated reports whether a file or folder has left a name or was deleted there, as of the last Drain.
// One that another was renamed over has done neither. On a very busy host it may say so wrongly.
func (w *RenameWatcher) WasVacated(name Link) bool {
	return w.disks.vacated.mayHave(name) || w.folders.vacated.mayHave(name)
}

// WasCreated is like WasVacated, for a name under which something was made.
func (w *RenameWatcher) WasCreated(name Link) bool {
	return w.disks.created.mayHave(name) || w.folders.created.mayHave(name)
}

// WasDeleted reports whether a watched folder is known to be deleted although its Handle may be out of sight.
func (w *RenameWatcher) WasDeleted(folder uint64) bool { return w.folders.deleted[folder] }

// Overflows counts the times that the kernel has dropped events, as of the last Drain.
func (w *RenameWatcher) Overflows() int { return w.disks.overflows + w.folders.overflows }

// Close ends the watch.
func (w *RenameWatcher) Close() {
	w.disks.queue.close()
	w.folders.queue.close()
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
