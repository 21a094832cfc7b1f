package statefile

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

const (
	// baseRun is how much of a base one write and one sync carry.
	baseRun = 16 << 20
	// Meanwhile up to mostParts of its parts are read, and framesAhead frames of each made.
	mostParts, framesAhead = 6, 48
	// A file is kept longer than its frames, by an eighth within these bounds. A write that
	// lengthens no file needs no commit of the file system's journal, and so costs a spindle one seek.
	leastAhead, mostAhead = 128 << 10, 1 << 20
	// A file is worn once its changes outweigh half of its base, on the disk or in a reader's memory, and are worth a new one.
	leastWorn, leastWornMemory = 64 << 10, 64 << 20
)

// Writer writes one file. It is of no use after an error, and no other process adds to its file, so no nonce is used twice.
// It keeps no file open, so that a disk can be unmounted.
type Writer struct {
	fs     vfs.FS
	path   string
	sealer sealer
	turn   Turn

	// pending is the frames that go at end. From there to size, the file has zeros.
	pending   []byte
	end, size int64
	// allocated is where the file's reserve ends.
	allocated int64
	// base is the length of the base, and changes the memory that the rest takes.
	base, changes int64
	published     bool
	// at is the state that the frames lead to, if they are to say so.
	at *Position
}

// Turn runs some writing when the disk has time for it. It may give up on work that goes on.
type Turn func(background bool, work func() error) error

// Create writes a base to a new file in dir, whose parent must exist. Readers pass the file over until the first Append.
// There must be a part of the rows, and the parts must ascend. It keeps no row beyond the next. at is the state of the rows. It is nil before format 5, whose frames name it.
func Create(fs vfs.FS, dir string, secret [32]byte, turn Turn, at *Position, parts ...iter.Seq2[[]byte, []byte]) (*Writer, error) {
	var id fileID
	_, _ = rand.Read(id[:]) // It never fails.
	w := &Writer{fs: fs, path: fs.PathJoin(dir, hex.EncodeToString(id[:8])+suffix), sealer: newSealer(secret, id), turn: turn, at: at}
	if err := w.addBase(parts); err != nil {
		return nil, err
	}
	w.base = w.end + int64(len(w.pending)) // The first Append writes the rest.
	return w, nil
}

// addBase reads several parts, compresses and writes at the same time, since a site's first commit waits for it.
func (w *Writer) addBase(parts []iter.Seq2[[]byte, []byte]) error {
	ctx, stop := context.WithCancel(context.Background())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	underWay := make(chan chan []byte, min(runtime.GOMAXPROCS(0), mostParts)-1)
	reading.Go(func() {
		defer close(underWay)
		for i, rows := range parts {
			frames := make(chan []byte, framesAhead)
			select {
			case underWay <- frames:
				reading.Go(func() { compressPart(ctx, rows, w.at, i == len(parts)-1, frames) })
			case <-ctx.Done():
				return
			}
		}
	})
	for frames := range underWay {
		for compressed := range frames {
			if len(w.pending) >= baseRun {
				if err := w.turn(true, func() error { return w.flush(0) }); err != nil {
					return err
				}
			}
			w.addCompressed(compressed)
		}
	}
	return nil
}

// compressPart sends the frames of one part of a base, and closes the channel.
func compressPart(ctx context.Context, rows iter.Seq2[[]byte, []byte], at *Position, last bool, frames chan<- []byte) {
	defer close(frames)
	f := &baseFrame{From: at}
	pass := func() bool {
		select {
		case frames <- f.compress():
			return true
		case <-ctx.Done():
			return false
		}
	}
	for key, value := range rows {
		if f.add(Row{Key: key, Value: value}); f.size >= frameRows && !pass() {
			return
		}
	}
	if f.EndsBase = last && at != nil; last || f.count > 0 {
		pass()
	}
}

// Path returns the file's name from the first Append on.
func (w *Writer) Path() string { return w.path }

// Worn reports whether a new file should take this one's place.
func (w *Writer) Worn() bool {
	return w.end-w.base > max(leastWorn, w.base/2) || w.changes > max(leastWornMemory, w.base/2)
}

// Append adds the changes that lead to the state of a stamp, and returns once they would survive a power cut.
func (w *Writer) Append(changes []Row, stamp Stamp) error {
	first, size, from := 0, 0, w.at
	if from != nil {
		w.at = new(stamp.Position())
	}
	for i, row := range changes {
		w.changes += int64(row.Size())
		if size += row.Size(); size >= frameRows {
			w.add(frame{Rows: changes[first : i+1], From: from})
			first, size, from = i+1, 0, nil
		}
	}
	w.add(frame{Rows: changes[first:], From: from, Stamp: &stamp})
	return w.turn(false, func() error {
		if err := w.flush(min(max(roundUp(w.end/8), leastAhead), mostAhead)); err != nil || w.published {
			return err
		}
		w.published = true
		return errors.Join(w.fs.Rename(w.path+draftSuffix, w.path), vfsutil.SyncDir(w.fs, w.fs.PathDir(w.path)))
	})
}

func (w *Writer) add(f frame) { w.addCompressed(f.compress()) }

func (w *Writer) addCompressed(f []byte) {
	w.pending = append(w.pending, w.sealer.seal(f, w.end+int64(len(w.pending)))...)
}

// flush writes the pending frames with one write and one sync. If they lengthen the file, so many zeros follow.
func (w *Writer) flush(ahead int64) error {
	f, err := w.open()
	if err != nil {
		return err
	}
	data, at := w.pending, w.end
	if w.pending, w.end = nil, w.end+int64(len(data)); w.end > w.size {
		had := max(w.size, w.allocated)
		if w.end <= had { // The zeros must not need more than the reserve has left.
			ahead = min(ahead, (had-w.end)/pageSize*pageSize)
		}
		data, w.size = append(data, make([]byte, ahead)...), w.end+ahead
		// A full disk must refuse all of the write, since a part of one looks like rot. Other errors only say that it can't allocate ahead.
		if err := allocate(f, had, w.size); errors.Is(err, syscall.ENOSPC) {
			return errors.Join(err, f.Close())
		}
	}
	_, err = f.WriteAt(data, at)
	return errors.Join(err, f.SyncData(), f.Close())
}

func (w *Writer) open() (vfs.File, error) {
	path, dir := w.path, w.fs.PathDir(w.path)
	if !w.published {
		path += draftSuffix
	}
	if w.size == 0 {
		if _, err := w.fs.Stat(w.fs.PathDir(dir)); err != nil { // This may be the empty mount point of a disk.
			return nil, err
		}
		if err := vfsutil.MakeDir(w.fs, dir); err != nil {
			return nil, err
		}
	} else if info, err := w.fs.Stat(path); err != nil {
		return nil, err
	} else if info.Size() != w.size {
		return nil, fmt.Errorf("something else has changed %s", path)
	}
	return w.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// IsDraft reports whether a file is one that has had no Append.
func IsDraft(path string) bool { return strings.HasSuffix(path, draftSuffix) }
