package browse

import (
	"archive/tar"
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestNoKeyIsAPathInAnArchive(t *testing.T) {
	store, objects := chunk.Map{}, map[string]string{}
	for _, key := range []string{"", ".", "..", "../beside", "/", "a/b", "a\x00", strings.Repeat("/", manifest.MaxKey)} {
		objects[key] = "text"
	}
	var out bytes.Buffer
	if err := (Archive{Source: store, Path: "/", Entry: manifest.Root(mt.KeyList(store, objects))}).WriteTar(t.Context(), &out); err != nil {
		t.Fatal(err)
	}
	archive := tar.NewReader(&out)
	for range objects {
		if h, err := archive.Next(); err != nil || !filepath.IsLocal(h.Name) || strings.Contains(h.Name, "/") || h.Size != 4 {
			t.Errorf("the archive has %+v: %v", h, err)
		}
	}
}
