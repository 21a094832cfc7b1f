//go:build unix

package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestNoKeyIsRestoredAsAPath(t *testing.T) {
	f, objects := newFixture(t), map[string]string{}
	outside := filepath.Dir(f.opts.Target)
	for _, key := range []string{"", ".", "..", "../beside", "a", "a/", "a/b", "a//b", "a\x00", "/"} {
		objects[key] = "the object " + key
	}
	f.opts.Entry = manifest.Root(mt.KeyList(f.store, objects))
	f.run()
	for key, want := range objects {
		if got, err := os.ReadFile(f.path(manifest.KeyName(key, "1"))); string(got) != want {
			t.Errorf("%q holds %q, %v", key, got, err)
		}
	}
	beside, _ := os.ReadDir(outside)
	if inside, _ := os.ReadDir(f.opts.Target); len(beside) != 1 || len(inside) != len(objects) {
		t.Errorf("the target holds %v, and its folder %v", inside, beside)
	}
}
