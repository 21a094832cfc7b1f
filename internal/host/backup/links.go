package backup

import (
	"maps"
	"sync"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

const (
	// A file of less than leastShared bytes costs no more to read again than to remember.
	leastShared = 4 << 10
	// maxShared bounds the files that wait for further names, to some 25 MB.
	maxShared = 1 << 16
)

// linkTable lets the names of a hard-linked file share one reading of it.
type linkTable struct {
	mu    sync.Mutex
	files map[fileKey]*sharedFile
	// least is the size that a file must have. It doubles whenever the table is full.
	least int64
}

type fileKey struct{ device, id uint64 }

func keyOf(info *scan.Info) fileKey { return fileKey{info.Device, info.ID()} }

// sharedFile is what the first name of a file has read.
type sharedFile struct {
	size int64
	// unseen counts the names that are yet to come. The table's mutex guards it.
	unseen uint32

	// The rest may be read once done is closed.
	done          chan struct{}
	read, changed bool
	version       uint64
	content       manifest.Content
	flags         uint32
	stamp         uint64
}

// join returns the file's record, or nil, and whether it is new and the caller's to fill.
func (l *linkTable) join(info *scan.Info) (file *sharedFile, first bool) {
	if info.Type != manifest.File || info.Links < 2 || info.Size < leastShared {
		return nil, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	key := keyOf(info)
	if file = l.files[key]; file != nil {
		file.unseen--
		if file.unseen == 0 {
			delete(l.files, key)
		}
		return file, false
	}
	for len(l.files) >= maxShared {
		l.least = 2 * max(l.least, leastShared)
		maps.DeleteFunc(l.files, func(_ fileKey, f *sharedFile) bool { return f.size < l.least })
	}
	if info.Size < l.least {
		return nil, false
	}
	if l.files == nil {
		l.files = map[fileKey]*sharedFile{}
	}
	file = &sharedFile{size: info.Size, unseen: info.Links - 1, done: make(chan struct{})}
	l.files[key] = file
	return file, true
}

// readOnce is readFile, unless another name of the same file has been read.
func (t *task) readOnce(at *target) error {
	at.wasRead = true
	file, first := t.linked.join(&at.info)
	if file == nil {
		return t.readFile(at)
	}
	if first {
		defer close(file.done)
		err := t.readFile(at)
		file.version, file.read, file.changed = at.info.Version(), err == nil, at.out.Changed
		file.content, file.flags, file.stamp = at.out.Content, at.out.Flags, at.out.stamp
		return err
	}
	<-file.done
	// A file that keeps changing would otherwise be read once for each name.
	if !file.read || at.follow || !file.changed && file.version != at.info.Version() {
		return t.readFile(at)
	}
	attrs, err := at.dir.XattrsOf(at.name)
	if err != nil {
		return t.readFile(at)
	}
	t.describe(at)
	at.out.Xattrs, at.out.stamp = attrs, file.stamp
	at.out.Content, at.out.Flags, at.out.Changed = file.content, file.flags, file.changed
	t.reportRead(at)
	if file.changed {
		t.report(Changed, t.path, at.out.Name, "")
	}
	return nil
}
