package console

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// A pipe or a proxy may hide that the connection broke, and tar accepts an archive that ends between two entries.
func TestAnArchiveThatIsCutShortDoesNotPassForWhole(t *testing.T) {
	tree, store := mt.Tree{}, chunk.Map{}
	content := func(i int) string { return strings.Repeat(fmt.Sprintf("%08d", i), 128<<10) }
	for i := range 64 {
		tree[fmt.Sprintf("/%02d", i)] = mt.File(content(i))
	}
	folder := place{entry: manifest.Root(tree.Build(store))}
	for _, lost := range []int{63, 50, 0} {
		delete(store, chunk.Sum([]byte(content(lost))))
		var sent bytes.Buffer
		if folder.writeFolder(t.Context(), &sent, store) == nil {
			t.Fatal("a lost chunk gives no error")
		}
		var err error
		entries := -1
		for r := tar.NewReader(&sent); err == nil; entries++ {
			_, err = r.Next()
		}
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("without file %d, the archive ends with %v after %d entries", lost, err, entries)
		}
	}
}
