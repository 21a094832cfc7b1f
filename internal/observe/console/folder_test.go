package console

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func tarAccepts(t *testing.T, archive []byte) bool {
	file := filepath.Join(t.TempDir(), "download")
	if err := os.WriteFile(file, archive, 0o600); err != nil {
		t.Fatal(err)
	}
	return exec.CommandContext(t.Context(), "tar", "-tf", file).Run() == nil
}

// A pipe or a proxy may hide that the connection broke, which it can after any byte.
func TestTarRefusesEveryPartOfADownload(t *testing.T) {
	store := chunk.Map{}
	folder := place{entry: manifest.Root(mt.Tree{"/a": mt.File("text"), "/b/c": mt.File("more")}.Build(store))}
	var sent bytes.Buffer
	if err := folder.writeFolder(t.Context(), &sent, store); err != nil || !tarAccepts(t, sent.Bytes()) {
		t.Fatalf("tar refuses the whole: %v", err)
	}
	for n := 1; n < sent.Len(); n++ {
		if tarAccepts(t, sent.Bytes()[:n]) {
			t.Fatalf("tar accepts the first %d of %d bytes", n, sent.Len())
		}
	}
}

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
		if tarAccepts(t, sent.Bytes()) {
			t.Errorf("tar accepts the archive without file %d", lost)
		}
	}
}
