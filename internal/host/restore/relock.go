package restore

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/chattr"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// replacedFiles holds the files that were unlocked so that one of their names could be replaced. The
// other names get the lock back, but as late as can be, since the restore may replace those too.
type replacedFiles struct {
	// mu also keeps a file from being locked while one of its names is replaced.
	mu    sync.Mutex
	files []*unlockedFile
}

type unlockedFile struct {
	path   *manifest.Path
	file   *os.File
	node   dirfs.Node
	lifted uint32
}

// holdUnlocked opens the file in the item's place, if that was unlocked and has other names that are to keep the lock.
func (r *restorer) holdUnlocked(it *item) *unlockedFile {
	if it.lifted == 0 || it.old.Links < 2 || len(r.Parted[it.Link]) > 0 || slices.Contains(r.UnlockedLinks, it.Link) {
		return nil
	}
	file, err := it.in.dir.OpenFile(it.Name, os.O_RDONLY)
	if err != nil {
		r.reportUnlocked(it.path, err)
		return nil
	}
	return &unlockedFile{it.path, file, it.in.dir.Opened(file), it.lifted}
}

// replace renames the item's temporary file over whatever is in its place.
func (r *restorer) replace(it *item) error {
	dir := it.in.dir
	if !it.exists || it.old.Type != manifest.File || it.Flags&chattr.Locks == 0 {
		return dir.Rename(it.temp, it.Name)
	}
	r.replaced.mu.Lock()
	defer r.replaced.mu.Unlock()
	// Since it was examined, the old file may have been locked again for another of its names.
	it.lifted |= r.liftLocks(dir.Named(it.Name), it.Entry)
	old := r.holdUnlocked(it)
	err := dir.Rename(it.temp, it.Name)
	if old != nil {
		r.replaced.files = append(r.replaced.files, old)
	}
	if len(r.replaced.files) > dirfs.MaxOpen()/8 {
		r.relockReplaced()
	}
	return err
}

// relockReplaced needs r.replaced.mu while there are workers.
func (r *restorer) relockReplaced() {
	for _, old := range r.replaced.files {
		if info, err := old.node.Stat(); err != nil || info.Links > 0 {
			r.reportUnlocked(old.path, setFlags(old.node, old.lifted))
		}
		_ = old.file.Close()
	}
	r.replaced.files = nil
}

func (r *restorer) reportUnlocked(path *manifest.Path, err error) {
	if err != nil {
		r.report(path, manifest.File, Inexact, fmt.Errorf("the other names of the file that was here may have lost their lock: %w", err))
	}
}
