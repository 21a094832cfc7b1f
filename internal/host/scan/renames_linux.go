package scan

import (
	"bytes"
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

// RenameWatcher hears of every rename on some file systems. It is not safe for concurrent use.
type RenameWatcher struct {
	fd int
	// mounts has an open folder on each of them, by the first fsidSize bytes of their Handles.
	mounts map[Handle]int
}

// A Handle is the ID of a file system, and then a struct file_handle, as fanotify reports them.
const fsidSize, handleHeaderSize = 8, 8

// WatchRenames returns a watcher of no file systems. It needs root, and Linux 5.17.
func WatchRenames() (*RenameWatcher, error) {
	fd, err := unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_DFID_NAME_TARGET, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return &RenameWatcher{fd: fd, mounts: map[Handle]int{}}, nil
}

// Watch adds the file system of a folder, and returns the folder's Handle.
func (w *RenameWatcher) Watch(dir *File) (Handle, error) {
	var fs unix.Statfs_t
	handle, _, err := unix.NameToHandleAt(dir.fd, "", unix.AT_EMPTY_PATH)
	if err := errors.Join(err, unix.Fstatfs(dir.fd, &fs)); err != nil {
		return "", err
	}
	b, err := binary.Append(nil, binary.NativeEndian, [...]int32{fs.Fsid.Val[0], fs.Fsid.Val[1], int32(handle.Size()), handle.Type()})
	if err != nil {
		return "", err
	}
	h := Handle(append(b, handle.Bytes()...))
	if _, watched := w.mounts[h[:fsidSize]]; watched {
		return h, nil
	}
	if err := unix.FanotifyMark(w.fd, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, unix.FAN_MOVED_FROM|unix.FAN_ONDIR, dir.fd, ""); err != nil {
		return "", err
	}
	own, err := unix.FcntlInt(uintptr(dir.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		w.mounts[h[:fsidSize]] = own
	}
	return h, err
}

// Drain visits the renames since the last call, up to about as many as the kernel keeps.
func (w *RenameWatcher) Drain(visit func(Rename)) {
	const reads = 32
	buf := make([]byte, 64<<10)
	for range reads {
		n, err := retry(func() (int, error) { return unix.Read(w.fd, buf) })
		if err != nil { // The queue is empty.
			return
		}
		for events := buf[:n]; len(events) > 0; {
			size, header := binary.NativeEndian.Uint32(events), binary.NativeEndian.Uint16(events[6:])
			if r := decodeRename(events[header:size]); r.File != "" {
				visit(r)
			}
			events = events[size:]
		}
	}
}

// decodeRename reads the records that follow an event's header, each of which is a struct fanotify_event_info_fid.
func decodeRename(records []byte) (r Rename) {
	for len(records) > 0 {
		size := binary.NativeEndian.Uint16(records[2:])
		kind, body := records[0], records[4:size]
		end := fsidSize + handleHeaderSize + binary.NativeEndian.Uint32(body[fsidSize:])
		switch kind {
		case unix.FAN_EVENT_INFO_TYPE_FID:
			r.File = Handle(body[:end])
		case unix.FAN_EVENT_INFO_TYPE_DFID_NAME:
			name, _, _ := bytes.Cut(body[end:], []byte{0})
			r.From, r.Name = Handle(body[:end]), string(name)
		}
		records = records[size:]
	}
	return r
}

// Look describes a file on a watched file system, wherever it is now. It fails if the file has been deleted.
func (w *RenameWatcher) Look(file Handle) (Info, error) {
	mount, watched := w.mounts[file[:fsidSize]]
	if !watched {
		return Info{}, unix.EXDEV
	}
	b := []byte(file[fsidSize:])
	handle := unix.NewFileHandle(int32(binary.NativeEndian.Uint32(b[4:])), b[handleHeaderSize:])
	fd, err := unix.OpenByHandleAt(mount, handle, unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return Info{}, err
	}
	f := &File{fd: fd}
	defer f.Close()
	return f.Stat()
}

// Close ends the watch.
func (w *RenameWatcher) Close() {
	for _, fd := range w.mounts {
		_ = unix.Close(fd)
	}
	_ = unix.Close(w.fd)
}
