package scan

import (
	"errors"
	"io"
	"os"
)

const relistBatch = 1024

// EachName visits the names that the folder f has now, in any order.
func (f *File) EachName(visit func(name string)) error {
	return relist(f, (*os.File).Readdirnames, func(name string) bool {
		visit(name)
		return true
	})
}

// EachEntry is EachName, for as long as visit returns true. It may skip what is listed but can't be found.
func (f *File) EachEntry(visit func(name string, isFolder bool) bool) error {
	return relist(f, (*os.File).ReadDir, func(e os.DirEntry) bool { return visit(e.Name(), e.IsDir()) })
}

func relist[T any](f *File, read func(*os.File, int) ([]T, error), visit func(T) bool) error {
	dir, err := f.reopen()
	if err != nil {
		return err
	}
	defer dir.Close()
	for err == nil {
		var batch []T
		batch, err = read(dir, relistBatch)
		for _, entry := range batch {
			if !visit(entry) {
				return nil
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
