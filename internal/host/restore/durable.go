package restore

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// fewFiles is how many a batch syncs one by one. A flush would also wait for all that other programs have written.
const fewFiles = 8

// fewFolders is how many a restore syncs one by one, for the same reason.
const fewFolders = 16

// fileSystem is one that the restore writes to. A file takes its name only when its content is on
// the disk, and the restore ends only when the names are. See journal/durable-restores.md.
type fileSystem struct {
	// dir is the first folder that was opened in it, so its Flush reports every failed write since.
	dir  *dirfs.Dir
	path *manifest.Path
	// flushesAll says that one flush covers every file. Otherwise each file and folder is synced by itself.
	flushesAll bool

	folders atomic.Int64 // finished so far
	// dirty says that something has changed that was not synced by itself.
	dirty atomic.Bool

	begun atomic.Uint64 // flushes so far
	mu    sync.Mutex
	// err stays, because the system reports a failed write once, and does not say whose it was.
	err error
}

// flush returns when all that was written before the call is on the disk. Callers that wait together share one flush.
func (s *fileSystem) flush() error {
	before := s.begun.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil && s.begun.CompareAndSwap(before, before+1) {
		s.err = notOnDisk(s.dir.Flush())
	}
	return s.err
}

// syncFolder puts a finished folder on the disk, or leaves that to the last flush.
func (s *fileSystem) syncFolder(dir *dirfs.Dir) error {
	if s.folders.Add(1) > fewFolders {
		s.dirty.Store(true)
	}
	if s.flushesAll && s.dirty.Load() {
		return nil
	}
	return notOnDisk(dir.Sync())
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
	f.on = &fileSystem{dir: dir, path: f.path, flushesAll: dir.FlushesAll()}
	r.fileSystems[info.ID.Device] = f.on
	return nil
}

// flushAll is a restore's last step.
func (r *restorer) flushAll() {
	for _, s := range r.fileSystems {
		if s.dirty.Load() || r.Delete || !s.flushesAll {
			if err := s.flush(); err != nil {
				r.report(s.path, manifest.Dir, Failed, err)
			}
		}
		s.dir.Close()
	}
}

// syncedWhole reports whether a placed item lacks only the sync of its folder. Flags, and the link
// count of a file that had no name, change after the file's sync.
func (it *item) syncedWhole(action Action) bool {
	return action != Failed && it.complete && !it.unnamed && it.Flags|it.lifted|it.in.heritage == 0
}

// flushComplete puts the complete files among some items on the disk.
func flushComplete(items []openItem) {
	var last *fileSystem
	var err error
	for _, it := range items {
		if !it.complete {
			continue
		}
		if it.in.on != last {
			last, err = it.in.on, it.in.on.flush()
		}
		it.unsynced = err
	}
}
