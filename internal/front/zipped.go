package front

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// maxZipped is how many new gzip files are opened.
	maxZipped = 256
	// zippedHead is how much of one must agree with the old file.
	zippedHead = 4 << 10
)

// contentOf returns a name for a file's content, which must have a chunk.
func contentOf(file *manifest.Entry) chunk.Name {
	if file.Tree.IsZero() {
		return file.Extents[0].Name
	}
	return file.Tree
}

// zipped returns the contentOf each file of old that root has in gzip form instead, as
// after logs have rotated. By its chunks alone, that would look like text turned to noise.
func (f *front) zipped(ctx context.Context, old, root chunk.Name) (map[chunk.Name]bool, error) {
	found, opened := map[chunk.Name]bool{}, 0
	err := f.diffChunks(ctx, old, root, func(item manifest.Item) error {
		if item.Offset > 0 || len(item.File.Old) == 0 || !strings.HasSuffix(item.File.Name, ".gz") {
			return nil
		}
		if opened++; opened > maxZipped {
			return errEnough
		}
		first, err := readChunks(ctx, f.Store, []chunk.Name{item.Name})
		if err != nil {
			return err
		}
		unzipped := unzipHead(first[0].Data)
		for _, file := range item.File.Old {
			head, err := f.head(ctx, file)
			if err != nil {
				return err
			}
			if len(head) > 0 && bytes.HasPrefix(unzipped, head) {
				found[contentOf(file)] = true
			}
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return found, err
}

// unzipHead returns as much of the beginning of a gzip file as can be had from its first chunk.
func unzipHead(data []byte) []byte {
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil
	}
	head, _ := io.ReadAll(io.LimitReader(r, zippedHead))
	return head
}

// head returns the beginning of a file, or nothing if that is a hole.
func (f *front) head(ctx context.Context, file *manifest.Entry) ([]byte, error) {
	for span, err := range manifest.Extents(ctx, f.Store.Nodes(), file, 0, 1) {
		if err != nil || span.Hole() {
			return nil, err
		}
		first, err := readChunks(ctx, f.Store, []chunk.Name{span.Name})
		if err != nil {
			return nil, err
		}
		return first[0].Data[:min(len(first[0].Data), zippedHead)], nil
	}
	return nil, nil
}
