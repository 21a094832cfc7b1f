package statefile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// File is one file, on this machine or another.
type File struct {
	Path string
	// With calls read with the file's contents.
	With func(read func(*io.SectionReader) error) error
}

// FileAt returns the file at a path.
func FileAt(fs vfs.FS, path string) File {
	return File{path, func(read func(*io.SectionReader) error) error {
		f, err := fs.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		info, err := f.Stat()
		if err != nil {
			return err
		}
		return read(io.NewSectionReader(f, 0, info.Size()))
	}}
}

// FilesIn returns the files in some folders, but for drafts. With an error, it returns those that it could list.
func FilesIn(fs vfs.FS, dirs []string) (files []File, unlisted error) {
	for _, dir := range dirs {
		names, err := fs.List(dir)
		unlisted = errors.Join(unlisted, err)
		for _, name := range slices.Sorted(slices.Values(names)) {
			if strings.HasSuffix(name, suffix) {
				files = append(files, FileAt(fs, fs.PathJoin(dir, name)))
			}
		}
	}
	return files, unlisted
}

func (f File) reading(read func(*io.SectionReader) error) error {
	if err := f.With(read); err != nil {
		return fmt.Errorf("%s: %w", f.Path, err)
	}
	return nil
}

// End is what the end of a file says. The rest of the file may be damaged.
type End struct {
	File
	// Stamp is the last one that can be read.
	Stamp
	// Torn says that something follows it. That is a write which was cut short, or one which has rotted since.
	Torn bool

	sealer sealer
	// length is where the stamp's frame ends.
	length int64
}

// ReadEnd looks back from a file's end. It fails with ErrDamaged if it can read all of the file, and finds no stamp.
func ReadEnd(ctx context.Context, f File, secret [32]byte) (*End, error) {
	e := &End{File: f}
	return e, f.reading(func(file *io.SectionReader) (unread error) {
		page, zeros := make([]byte, pageSize), make([]byte, pageSize)
		for at := roundUp(file.Size()) - pageSize; at > 0 && ctx.Err() == nil; at -= pageSize {
			n, err := file.ReadAt(page, at)
			if err != nil && !errors.Is(err, io.EOF) {
				unread = err
			} else if bytes.Equal(page[:n], zeros[:n]) {
				continue
			} else if id, _, err := readHeader(file, at); err == nil {
				e.sealer = newSealer(secret, id)
				if f, next, err := e.sealer.open(file, at); err == nil && f.Stamp != nil {
					// Rot further on is in the zeros that a writer keeps ahead.
					n, err := file.ReadAt(page, next)
					e.Stamp, e.length, e.Torn = *f.Stamp, next, e.Torn || err != nil && !errors.Is(err, io.EOF) || !bytes.Equal(page[:n], zeros[:n])
					return nil
				}
				e.Torn = true
			}
		}
		return cmp.Or(ctx.Err(), unread, ErrDamaged)
	})
}
