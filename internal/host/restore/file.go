package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/chattr"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

var (
	errMeddled = errors.New("another program changed it during the restore")
	errRival   = errors.New("another restore is writing it; run this one again when that has ended")
)

// compare returns the chunks of p that neither the temporary file nor the old
// one has at their offset, with the data of those that the old one has at another. An old file that can't be read simply has none.
func (w *worker) compare(ctx context.Context, p piece) (lacking []patch) {
	it := p.item
	var temp, old *os.File
	if it.resumed {
		temp, _ = it.in.dir.OpenFile(it.temp, os.O_RDONLY)
		defer temp.Close()
	}
	if it.exists && it.old.Type == manifest.File {
		old = w.openOld(it)
		defer old.Close()
	}
	var reusable []span
	differs, offset := false, p.start
	for _, x := range p.extents {
		at := manifest.Span{Offset: offset, Extent: x}
		offset += x.Size
		switch {
		case x.Hole():
			differs = differs || it.old.Size != it.Size || !w.zeros(old, at)
		case w.holds(temp, at):
		case w.holds(old, at):
			reusable = appendSpan(reusable, span{at.Offset, offset})
		default:
			differs = true
			lacking = append(lacking, patch{Span: at})
		}
	}
	if old != nil && !w.verifying {
		w.findShifted(ctx, it, old, lacking)
	}
	it.mu.Lock()
	defer it.mu.Unlock()
	it.differs = it.differs || differs
	it.reusable = append(it.reusable, reusable...)
	return lacking
}

// openOld returns nil if the file can't be read. To verify one that its owner may not read, it allows that for a moment.
func (r *restorer) openOld(it *item) *os.File {
	if n := it.in.dir.Named(it.Name); r.verifying && it.old.Mode&0o400 == 0 && !r.owners.root {
		it.mu.Lock()
		defer it.mu.Unlock()
		if n.Chmod(it.old.Mode|0o400) == nil {
			defer func() { _ = n.Chmod(it.old.Mode) }()
		}
	}
	old, _ := it.in.dir.OpenFile(it.Name, os.O_RDONLY)
	return old
}

func appendSpan(spans []span, s span) []span {
	if n := len(spans); n > 0 && spans[n-1].end == s.start {
		spans[n-1].end = s.end
		return spans
	}
	return append(spans, s)
}

// read returns size bytes of f, or nil if it doesn't have them.
func (w *worker) read(f *os.File, offset, size uint64) []byte {
	if f == nil {
		return nil
	}
	w.buf = slices.Grow(w.buf[:0], int(size))[:size]
	if _, err := f.ReadAt(w.buf, int64(offset)); err != nil {
		return nil
	}
	return w.buf
}

func (w *worker) holds(f *os.File, at manifest.Span) bool {
	data := w.read(f, at.Offset, at.Size)
	return data != nil && chunk.Sum(data) == at.Name
}

// zeros reports whether f has only zeros in a stretch. It doesn't read holes.
func (w *worker) zeros(f *os.File, at manifest.Span) bool {
	if f == nil {
		return false
	}
	for offset, end := at.Offset, at.Offset+at.Size; ; {
		if offset = uint64(dirfs.NextData(f, int64(offset))); offset >= end {
			return true
		}
		data := w.read(f, offset, min(end-offset, 64<<10))
		if data == nil || slices.Max(data) != 0 {
			return false
		}
		offset += uint64(len(data))
	}
}

// openTemp opens the temporary file, which the first caller makes.
func (it *item) openTemp() (*os.File, error) {
	it.mu.Lock()
	defer it.mu.Unlock()
	dir := it.in.dir
	if it.begun {
		return reopen(dir, it.temp, os.O_WRONLY, func(now dirfs.Info) bool { return now.ID == it.tempID })
	}
	// With one write at most, nobody opens the file again.
	oneWrite := it.Size == 0 || len(it.Extents) == 1 && !it.Extents[0].Hole()
	if oneWrite && (it.crowded || it.in.on.prefersUnnamed()) && !it.exists && it.Flags == 0 {
		// Making a name and renaming it would lock the folder twice, and for longer.
		if f := dir.CreateUnnamed(); f != nil {
			it.unnamed = true
			return f, nil
		}
	}
	f, err := dir.OpenFile(it.temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	it.begun = true
	if early := it.Flags &^ chattr.Locks; early != 0 {
		_ = setFlags(dir.Opened(f), early) // Some take only on an empty file. They are checked at the end.
	}
	if oneWrite {
		return f, nil
	}
	info, err := dir.Opened(f).Stat()
	it.tempID = info.ID
	if info.Mode&0o600 != 0o600 {
		_ = dir.Opened(f).Chmod(0o600) // A default ACL took that away. If this fails, so does opening it again.
	}
	if err == nil {
		err = f.Truncate(int64(it.Size))
	}
	if err != nil {
		_ = f.Close()
		return nil, err
	}
	return f, nil
}

// reopen opens a name that was looked at before, if it is still the same.
func reopen(dir *dirfs.Dir, name string, flags int, same func(dirfs.Info) bool) (*os.File, error) {
	f, err := dir.OpenFile(name, flags)
	if err != nil {
		return nil, err
	}
	if now, err := dir.Opened(f).Stat(); err != nil || !same(now) {
		_ = f.Close()
		return nil, errMeddled
	}
	return f, nil
}

// close closes the temporary file, which is when some file systems report a failed write.
func (it *item) close(f *os.File) {
	if err := f.Close(); err != nil {
		it.fail(err)
	}
}

// write puts chunks into the temporary file, and returns it if it had to open it.
func (r *restorer) write(it *item, patches []patch) (f *os.File) {
	if r.DryRun {
		return nil
	}
	it.writing.Lock()
	defer it.writing.Unlock()
	for _, p := range patches {
		var err error
		if uint64(len(p.data)) != p.Size {
			it.fail(fmt.Errorf("at byte %d: %w", p.Offset, &manifest.MissingError{Name: p.Name}))
			continue
		}
		if f == nil {
			f, err = it.openTemp()
		}
		if err == nil {
			_, err = f.WriteAt(p.data, int64(p.Offset))
		}
		if err != nil {
			it.fail(err)
			if dirfs.IsFull(err) {
				r.conclude(it.path, it.Type, Failed, err)
			}
			break
		}
	}
	return f
}

// isLarge reports whether an item is more than the workers hold at once.
func (it *item) isLarge() bool { return it.Size > fetchers*batchBytes }

// isNewFile reports whether an item whose pieces are all done puts a new file in its place.
func (it *item) isNewFile() bool {
	return it.Type == manifest.File && it.link == nil && it.differs && !it.kept && it.err == nil
}

// completeTemp gives the temporary file what it takes from the old one, and its metadata.
// It returns the file open, which f may be already.
func (r *restorer) completeTemp(it *item, f *os.File) *os.File {
	var err error
	if f == nil {
		f, err = it.openTemp()
	}
	if err == nil {
		err = it.copyReusable(f)
	}
	if err != nil {
		it.fail(err)
		return f
	}
	// A file that has its metadata can't be resumed, so a large one does its long wait for the disk first.
	if it.isLarge() {
		if it.unsynced = notOnDisk(dirfs.SyncFile(f)); it.unsynced != nil {
			return f
		}
	}
	it.complete, it.inexact = true, r.setMetadata(it.in.dir.Opened(f), it.Entry)
	return f
}

// placeFile puts the metadata of the old file right, or gives its name to f, which is complete and on the disk.
func (r *restorer) placeFile(it *item, f *os.File) (Action, error) {
	dir := it.in.dir
	switch {
	case !it.differs && r.DryRun:
		r.foretellMetadata(it.path, dir.Named(it.Name), it.Entry)
		return Unchanged, nil
	case !it.differs:
		return Unchanged, r.setMetadata(dir.Named(it.Name), it.Entry)
	case r.DryRun:
		return created(it.exists), r.foretellDetach(dir, it.Name, it.old)
	}
	var err error
	if it.unnamed {
		err = r.nameFile(it, f)
	} else {
		err = r.installFile(it, f)
	}
	if err != nil {
		return Failed, err
	}
	return created(it.exists), it.inexact
}

// nameFile gives f its first name, and closes it. If another program has taken the name meanwhile, f replaces that file as any other would.
func (r *restorer) nameFile(it *item, f *os.File) error {
	err := it.in.dir.Adopt(f, it.Name)
	if errors.Is(err, os.ErrExist) && it.in.dir.Adopt(f, it.temp) == nil {
		return r.installFile(it, f)
	}
	return cmp.Or(err, f.Close())
}

// installFile closes f and installs it. A restore that can't see this one's
// ticket, as from another machine, may have put a file of its own under the temporary name.
func (r *restorer) installFile(it *item, f *os.File) error {
	dir := it.in.dir
	pin := dir.Pin(it.temp)
	defer pin.Close()
	if err := cmp.Or(checkNamed(dir, it.temp, f), f.Close()); err != nil {
		return err
	}
	if err := r.install(it); err != nil || pin == nil {
		return err
	}
	if err := checkNamed(dir, it.Name, pin); errors.Is(err, errMeddled) {
		return err
	}
	return nil // A program that watches the folder may have taken the file already.
}

// checkNamed fails unless name stands for the open file.
func checkNamed(dir *dirfs.Dir, name string, f *os.File) error {
	named, err := dir.Lstat(name)
	if err != nil {
		return err
	}
	open, err := dir.Opened(f).Stat()
	if err == nil && open.ID != named.ID {
		return errMeddled
	}
	return err
}

// copyReusable copies from the old file, which shares blocks where the file system can.
func (it *item) copyReusable(to *os.File) error {
	if len(it.reusable) == 0 {
		return nil
	}
	// Replacing another name of the file moves its change time too.
	unchanged := func(now dirfs.Info) bool {
		return now.ID == it.old.ID && now.Size == it.old.Size && now.ModTime == it.old.ModTime &&
			(now.ChangeTime == it.old.ChangeTime || it.old.Links > 1)
	}
	from, err := reopen(it.in.dir, it.Name, os.O_RDONLY, unchanged)
	if err != nil {
		return err
	}
	defer from.Close()
	for _, s := range it.reusable {
		for _, f := range []*os.File{from, to} {
			if _, err := f.Seek(int64(s.start), io.SeekStart); err != nil {
				return err
			}
		}
		if _, err := io.CopyN(to, from, int64(s.end-s.start)); err != nil {
			return err
		}
	}
	if now, err := it.in.dir.Opened(from).Stat(); err != nil || !unchanged(now) {
		return errMeddled
	}
	return nil
}
