package scan

import (
	"errors"
	"io"
)

const relistBatch = 1024

// EachName visits the names that the folder f has now, in any order.
func (f *File) EachName(visit func(name string)) error {
	dir, err := f.reopen()
	if err != nil {
		return err
	}
	defer dir.Close()
	for err == nil {
		var batch []string
		batch, err = dir.Readdirnames(relistBatch)
		for _, name := range batch {
			visit(name)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
