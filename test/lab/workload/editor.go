package workload

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// Hosts have the modes that a usual umask gives.
const (
	fileMode    = 0o644
	programMode = 0o755
	folderMode  = 0o755
)

// An editor changes files for one task, and notes what it changed.
type editor struct {
	rng     *rand.Rand
	site    int
	attic   string // this task's folder for old versions
	kept    int
	changes []Change
	buffer  *bufio.Writer
}

// write creates or overwrites a file whose earlier version, if it had one, is at old.
func (e *editor) write(path, old string, fill func(*bufio.Writer) error) error {
	e.changed(path, old)
	return e.fill(path, os.O_TRUNC, fill)
}

// writeBytes is write for content that is at hand.
func (e *editor) writeBytes(path, old string, content []byte) error {
	return e.write(path, old, func(w *bufio.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

// extend appends to a file.
func (e *editor) extend(path string, fill func(*bufio.Writer) error) error {
	old, err := e.keepCopy(path)
	if err != nil {
		return err
	}
	e.changed(path, old)
	return e.fill(path, os.O_APPEND, fill)
}

func (e *editor) changed(path, old string) { e.changes = append(e.changes, Change{e.site, path, old}) }

func (e *editor) fill(path string, flag int, fill func(*bufio.Writer) error) error {
	f, err := create(path, flag)
	if err != nil {
		return err
	}
	if e.buffer == nil {
		e.buffer = bufio.NewWriterSize(nil, 64<<10)
	}
	e.buffer.Reset(f)
	return errors.Join(fill(e.buffer), e.buffer.Flush(), f.Close())
}

// keepCopy copies a file to the attic before it is changed in place.
func (e *editor) keepCopy(path string) (old string, err error) {
	old = e.atticPath()
	return old, copyFile(path, old)
}

// retire moves a file to the attic.
func (e *editor) retire(path string) (old string, err error) {
	old = e.atticPath()
	return old, move(path, old)
}

func (e *editor) atticPath() string {
	e.kept++
	return filepath.Join(e.attic, fmt.Sprint(e.kept))
}

// create opens a file for writing, and makes its folder if need be.
func create(path string, flag int) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, fileMode)
	if !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	if err := os.MkdirAll(filepath.Dir(path), folderMode); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, fileMode)
}

func move(from, to string) error {
	if err := os.MkdirAll(filepath.Dir(to), folderMode); err != nil {
		return err
	}
	return os.Rename(from, to)
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := create(to, os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}
