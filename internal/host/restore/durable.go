package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// A flush of the whole file system is cheaper than many syncs, but also waits for all that other programs have written.
const (
	// So a restore syncs its first fewEntries one by one, and after those any batch of up to fewFiles.
	fewEntries, fewFiles = 5000, 8
	// After a flush that has outlasted slowFlush it does so again, for flushPause times as long.
	slowFlush, flushPause = time.Second, 8
	// Up to mostSyncs run at once, and so share the commits of a journal and the emptying of a disk's cache.
	mostSyncs = 128
)

// flusher is a *dirfs.Dir.
type flusher interface {
	Flush() error
	SyncInodes() (done bool, err error)
	Close()
}

// fileSystem is one that the restore writes to. A file takes its name only when its content is on
// the disk, and the restore ends only when the names are. See journal/durable-restores.md.
type fileSystem struct {
	// dir is the first folder that was opened in it, so its Flush reports every failed write since.
	dir  flusher
	path *manifest.Path
	// flushesAll says that one flush covers every file. Otherwise each file and folder is synced by itself.
	flushesAll bool
	// quickUnnamed says that a new file is quicker without a temporary name.
	quickUnnamed bool

	entries atomic.Int64 // finished so far
	// dirty says that the restore must end with a flush.
	dirty atomic.Bool
	// hasSpecial says that it has made a symlink or special file. An overlay makes one for a deletion.
	hasSpecial atomic.Bool
	syncs      errgroup.Group

	begun atomic.Uint64 // flushes so far
	mu    sync.Mutex
	// err stays, because the system reports a failed write once, and does not say whose it was.
	err error
	// pausedUntil is when a batch may next begin a flush.
	pausedUntil time.Time
}

// flush returns when all that was written before the call is on the disk. The caller holds s.mu, or is alone.
func (s *fileSystem) flush() error {
	if s.err == nil {
		s.begun.Add(1)
		began := time.Now()
		s.err = notOnDisk(s.dir.Flush())
		if took := time.Since(began); took > slowFlush {
			s.pausedUntil = time.Now().Add(flushPause * took)
		}
	}
	return s.err
}

// shareFlush is flush unless flushes are paused. Callers that wait together share one.
func (s *fileSystem) shareFlush() (paused bool, err error) {
	before := s.begun.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.err != nil || s.begun.Load() != before:
		return false, s.err
	case time.Now().Before(s.pausedUntil):
		return true, nil
	}
	return false, s.flush()
}

// count notes a finished entry, and reports whether the last flush will cover it.
func (s *fileSystem) count() (covered bool) {
	if s.entries.Add(1) > fewEntries {
		s.dirty.Store(true)
	}
	return s.dirty.Load()
}

// prefersUnnamed reports whether small files should begin without a name. Until a last flush is due, each would need a second sync for its link count.
func (s *fileSystem) prefersUnnamed() bool { return s.quickUnnamed && s.dirty.Load() }

// syncFolder has a finished folder reach the disk before the restore ends.
func (s *fileSystem) syncFolder(dir *dirfs.Dir) error {
	if !s.flushesAll {
		return notOnDisk(dir.Sync())
	} else if s.count() {
		return nil
	}
	own, err := dir.Dup()
	if err == nil {
		s.syncs.Go(func() error { defer own.Close(); return own.Sync() })
	}
	return err
}

// syncItem does the same for a placed item. The sync of its folder covers its name.
func (s *fileSystem) syncItem(it *item, action Action) {
	switch {
	case s.count():
	case it.Flags|it.lifted != 0: // Some locks are set only at the end.
		s.dirty.Store(true)
	case action == Failed || action == Kept || it.syncedWhole():
	case it.Type == manifest.File:
		if f, err := it.in.dir.OpenFile(it.Name, os.O_RDONLY); err == nil {
			s.syncs.Go(func() error { defer f.Close(); return dirfs.SyncFile(f) })
		} else {
			s.dirty.Store(true)
		}
	case action != Unchanged:
		s.hasSpecial.Store(true)
	default: // It can't be opened, so only a flush covers new metadata.
		if now, err := it.in.dir.Lstat(it.Name); err != nil || now != it.old {
			s.dirty.Store(true)
		}
	}
}

// syncedWhole reports whether a placed file lacks only the sync of its folder. Inherited flags, and the link
// count of a file that had no name, change after the file's sync.
func (it *item) syncedWhole() bool {
	return it.complete && !it.unnamed && it.in.heritage == 0
}

func notOnDisk(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("not all that was written has reached the disk: %w", err)
}

// beginWriting finds the file system of a folder that was just opened, and shows other restores that the folder is in use.
func (r *restorer) beginWriting(f *folder) error {
	if r.DryRun {
		return nil
	}
	info, err := f.dir.Self().Stat()
	if err != nil {
		return err
	}
	f.dir.Announce(r.ticket)
	if f.id, f.on = info.ID, r.fileSystems[info.ID.Device]; f.on != nil {
		return nil
	}
	dir, err := f.dir.Dup()
	if err != nil {
		return err
	}
	f.on = &fileSystem{dir: dir, path: f.path, flushesAll: dir.FlushesAll(), quickUnnamed: dir.IsQuickUnnamed()}
	f.on.dirty.Store(!f.on.flushesAll)
	f.on.syncs.SetLimit(max(1, min(mostSyncs, dirfs.MaxOpen()/16)))
	r.fileSystems[info.ID.Device] = f.on
	return nil
}

// MakeFolder is os.MkdirAll, and returns once the folders that it has made are on the disk.
func MakeFolder(path string, mode fs.FileMode) error {
	var above []string
	for at := filepath.Clean(path); at != filepath.Dir(at); at = filepath.Dir(at) {
		if _, err := os.Stat(at); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		above = append(above, filepath.Dir(at))
	}
	err := os.MkdirAll(path, mode)
	for i := 0; i < len(above) && err == nil; i++ {
		if err = withFolder(above[i], (*dirfs.Dir).Sync); errors.Is(err, fs.ErrPermission) { // A user may write in a folder and not read it.
			return withFolder(path, (*dirfs.Dir).Flush)
		}
	}
	return err
}

func withFolder(path string, sync func(*dirfs.Dir) error) error {
	dir, err := dirfs.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return notOnDisk(sync(dir))
}

// syncPruned has the deletions in a folder reach the disk before the restore ends. With a filter, nothing else may visit that folder.
func (r *restorer) syncPruned(dir *dirfs.Dir, path *manifest.Path) {
	f := &folder{dir: dir, path: path}
	err := r.beginWriting(f)
	if f.on != nil {
		f.on.hasSpecial.Store(true)
		err = f.on.syncFolder(dir)
	}
	if err != nil {
		r.report(path, manifest.Dir, Failed, err)
	}
}

// flushAll is a restore's last step.
func (r *restorer) flushAll() {
	for _, s := range r.fileSystems {
		err := notOnDisk(s.syncs.Wait())
		if s.hasSpecial.Load() && !s.dirty.Load() {
			done, failed := s.dir.SyncInodes()
			s.dirty.Store(!done)
			err = cmp.Or(err, notOnDisk(failed))
		}
		if s.dirty.Load() {
			err = cmp.Or(s.flush(), err)
		}
		if err != nil {
			r.report(s.path, manifest.Dir, Failed, err)
		}
		s.dir.Close()
	}
}

// flushComplete puts the complete files among some items on the disk.
func flushComplete(items []openItem) {
	complete := map[*fileSystem][]openItem{}
	for _, it := range items {
		if it.complete {
			complete[it.in.on] = append(complete[it.in.on], it)
		}
	}
	for s, files := range complete {
		s.syncFiles(files)
	}
}

func (s *fileSystem) syncFiles(files []openItem) {
	if s.entries.Load() > fewEntries {
		if paused, err := s.shareFlush(); !paused {
			for _, it := range files {
				it.unsynced = err
			}
			return
		}
	}
	for _, it := range files {
		dirfs.StartSync(it.file, 0, int64(it.Size))
	}
	var synced sync.WaitGroup
	synced.Add(len(files))
	for _, it := range files {
		s.syncs.Go(func() error {
			defer synced.Done()
			it.unsynced = notOnDisk(dirfs.SyncFile(it.file))
			return nil
		})
	}
	synced.Wait()
}
