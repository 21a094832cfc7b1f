//go:build unix

package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestKeptHardLinksAreVerifiedByTheirContent(t *testing.T) {
	linked := mt.File("saved").With(func(e *manifest.Entry) { e.Link, e.Links = 7, 3 })
	for _, policy := range []Overwrite{Never, IfNewer} {
		f := newFixture(t)
		f.restore(mt.Tree{"/a": linked, "/b": linked, "/c": linked, "/single": mt.File("saved")})
		f.must(os.Remove(f.path("a")))
		f.must(os.Link(f.path("single"), filepath.Join(t.TempDir(), "added")))
		f.opts.Overwrite = policy
		f.run()
		_, err := f.pass(t.Context(), Verify)
		f.must(err)
		f.expect(Failed)

		saved := f.stat("b").ModTime()
		f.must(os.WriteFile(f.path("b"), []byte("wrong"), 0o600))
		f.must(os.Chtimes(f.path("b"), saved, saved))
		_, err = f.pass(t.Context(), Verify)
		f.must(err)
		f.expect(Failed, "/b", "/c")
	}
}

func TestVerifyPassesAFileWithMoreNamesThanItHadLinks(t *testing.T) {
	moved := mt.File("mail").With(func(e *manifest.Entry) { e.Link, e.Links = 7, 2 })
	for _, policy := range []Overwrite{Always, IfChanged, IfNewer, Never} {
		f := newFixture(t)
		f.opts.Overwrite = policy
		for round := range 2 {
			if sum := f.restore(mt.Tree{"/alice/cur": moved, "/alice/new": moved, "/bob/new": moved}); round > 0 && sum.FetchedBytes > 0 {
				t.Errorf("%s fetched what the target has", policy)
			}
			_, err := f.pass(t.Context(), Verify)
			f.must(err)
			f.expect(Failed)
		}
	}
}
