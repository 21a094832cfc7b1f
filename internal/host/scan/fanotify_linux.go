package scan

import (
	"bytes"
	"encoding/binary"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// diskWatcher hears of every rename on some file systems, and of the creations and deletions in their watched folders, through fanotify.
// It needs root, Linux 5.17, and a file system that has file handles.
type diskWatcher struct {
	queue *eventQueue
	// byDisk has an element for each Info.Disk that was tried, which is nil if that can't be watched.
	byDisk map[uint64]*watchedDisk
	byID   map[fsid]*watchedDisk
	// moved has the numbers of up to maxFollowed folders that were renamed.
	moved map[uint64]bool
	nameLog
	overflows int
}

// maxMarks is how many folders of a disk are watched for creations and deletions one by one, which keeps them in the kernel's memory.
// With more, those of the whole disk are heard.
const maxMarks = 1 << 12

// fanotify names a file by its file system's ID and then a struct file_handle.
const fsidSize, handleHeaderSize = 8, 8

type fsid [fsidSize]byte

type watchedDisk struct {
	id     fsid
	device uint64
	// doors are closed folders whose paths may still lead to the file system: the first that was watched, and the latest urgent one.
	doors [2]*File
	marks int
}

func (w *diskWatcher) watch(dir *File, info *Info, urgent bool) uint64 {
	if w.byDisk == nil {
		w.queue = newQueue(unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_DFID_NAME_TARGET, unix.O_RDONLY))
		w.byDisk, w.byID, w.moved = map[uint64]*watchedDisk{}, map[fsid]*watchedDisk{}, map[uint64]bool{}
	}
	disk, tried := w.byDisk[info.Disk()]
	if !tried {
		disk = w.mark(dir, info)
		w.byDisk[info.Disk()] = disk
	}
	if disk == nil {
		return 0
	}
	number := numberOf(dir, disk.id)
	if number == 0 {
		return 0
	}
	w.markNames(dir, disk)
	if urgent {
		disk.doors[1] = dir
	}
	return number
}

// numberOf returns the folderNumber of a folder on a file system, or zero.
func numberOf(dir *File, disk fsid) uint64 {
	handle, _, err := unix.NameToHandleAt(dir.fd, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return 0
	}
	return folderNumber(append(appendPair(disk[:], int32(handle.Size()), handle.Type()), handle.Bytes()...))
}

func fsidOf(fs *unix.Statfs_t) fsid { return fsid(appendPair(nil, fs.Fsid.Val[0], fs.Fsid.Val[1])) }

// mark watches the file system of dir, or returns nil.
func (w *diskWatcher) mark(dir *File, info *Info) *watchedDisk {
	var fs unix.Statfs_t
	if w.queue == nil || unix.Fstatfs(dir.fd, &fs) != nil ||
		unix.FanotifyMark(w.queue.fd, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, unix.FAN_RENAME|unix.FAN_ONDIR, dir.fd, "") != nil {
		return nil
	}
	disk := &watchedDisk{id: fsidOf(&fs), device: info.Device, doors: [2]*File{dir, dir}}
	if w.byID[disk.id] == nil { // Another mount may show it already.
		w.byID[disk.id] = disk
	}
	return w.byID[disk.id]
}

func (w *diskWatcher) markNames(dir *File, disk *watchedDisk) {
	const events = unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_ONDIR
	if disk.marks == maxMarks {
		return
	}
	if disk.marks++; disk.marks == maxMarks || unix.FanotifyMark(w.queue.fd, unix.FAN_MARK_ADD, events, dir.fd, "") != nil {
		disk.marks = maxMarks
		_ = unix.FanotifyMark(w.queue.fd, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, events, dir.fd, "") // It only widens the mark for renames.
	}
}

func appendPair(b []byte, first, second int32) []byte {
	return binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(b, uint32(first)), uint32(second))
}

// folderNumber is never zero, nor a number that inotify gives.
func folderNumber(handle []byte) uint64 { return xxhash.Sum64(handle) | 1<<63 }

func isOfDisk(folder uint64) bool { return folder>>63 != 0 }

func (w *diskWatcher) drain(visit func(Rename)) {
	w.queue.read(func(events []byte) uint32 {
		size, header := binary.NativeEndian.Uint32(events), binary.NativeEndian.Uint16(events[6:])
		mask := binary.NativeEndian.Uint64(events[8:]) // The kernel may merge several events into one.
		if mask&unix.FAN_Q_OVERFLOW != 0 {
			w.overflows++
		}
		r := w.decode(events[header:size], mask)
		if mask&unix.FAN_CREATE != 0 {
			w.noteCreation(r.From)
		}
		if mask&unix.FAN_DELETE != 0 {
			w.noteDeletion(r.From)
		}
		if mask&unix.FAN_RENAME != 0 {
			w.vacated.Add(r.From)
			w.noteArrival(r.From, r.To)
		}
		if r.File != nil {
			visit(r)
		}
		return size
	})
}

// nextRecord splits a struct fanotify_event_info_fid off the records that follow an event's header. handle begins with the fsid.
func nextRecord(records []byte) (kind byte, handle, name, rest []byte) {
	size := binary.NativeEndian.Uint16(records[2:])
	body := records[4:size]
	end := fsidSize + handleHeaderSize + binary.NativeEndian.Uint32(body[fsidSize:])
	name, _, _ = bytes.Cut(body[end:], []byte{0})
	return records[0], body[:end], name, records[size:]
}

// decode reads an event's records. What is no rename has only a From.
func (w *diskWatcher) decode(records []byte, mask uint64) (r Rename) {
	for len(records) > 0 {
		kind, handle, name, rest := nextRecord(records)
		switch disk := w.byID[fsid(handle)]; {
		case disk == nil:
		case kind == unix.FAN_EVENT_INFO_TYPE_FID && mask&unix.FAN_RENAME != 0:
			r.File = fileHandle{disk, string(handle[fsidSize:])}
			if mask&unix.FAN_ONDIR != 0 && len(w.moved) < maxFollowed {
				w.moved[folderNumber(handle)] = true
			}
		case kind == unix.FAN_EVENT_INFO_TYPE_OLD_DFID_NAME, kind == unix.FAN_EVENT_INFO_TYPE_DFID_NAME:
			r.From = Link{folderNumber(handle), string(name)}
		case kind == unix.FAN_EVENT_INFO_TYPE_NEW_DFID_NAME:
			r.To = Link{folderNumber(handle), string(name)}
		}
		records = rest
	}
	return r
}

// fileHandle is a Handle that holds a struct file_handle.
type fileHandle struct {
	disk  *watchedDisk
	bytes string
}

func (h fileHandle) Look() (Info, error) {
	door := h.disk.enter()
	if door == nil {
		return Info{}, unix.EXDEV
	}
	defer door.Close()
	b := []byte(h.bytes)
	handle := unix.NewFileHandle(int32(binary.NativeEndian.Uint32(b[4:])), b[handleHeaderSize:])
	fd, err := unix.OpenByHandleAt(door.fd, handle, unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return Info{}, err
	}
	f := &File{fd: fd}
	defer f.Close()
	info, err := f.Stat()
	if err == nil && info.Links == 0 { // Some process still has it open.
		err = unix.ENOENT
	}
	return info, err
}

// enter opens a folder on the file system, or returns nil. If a door has moved, a folder above it may do.
func (d *watchedDisk) enter() *File {
	for _, door := range d.doors {
		for path, below := door.Path(), ""; path != below; path, below = filepath.Dir(path), path {
			info := Info{Type: manifest.Dir}
			if dir, err := Top().Open(path, true, &info); err == nil && info.Device == d.device {
				return dir
			} else if err == nil {
				dir.Close()
				break
			}
		}
	}
	return nil
}
