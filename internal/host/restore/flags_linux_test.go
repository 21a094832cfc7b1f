package restore

import (
	"os"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/host/chattr"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

func TestWhatIsRestoredDoesNotInheritNoDump(t *testing.T) {
	f := newFixture(t)
	f.must(os.Mkdir(f.opts.Target, 0o700))
	target, err := dirfs.Open(f.opts.Target)
	f.must(err)
	defer target.Close()
	if err := target.Self().ChangeFlags(chattr.NoDump, 0); err != nil {
		t.Skip("no flags here:", err)
	}
	f.restore(mt.Tree{"/file": mt.File("x"), "/folder": mt.Dir(), "/own": mt.File("y").With(func(e *manifest.Entry) { e.Flags = chattr.NoDump })})
	for name, want := range map[string]uint32{"file": 0, "folder": 0, "own": chattr.NoDump} {
		if got := target.Named(name).Flags() & chattr.NoDump; got != want {
			t.Errorf("%s has the flags %q", name, chattr.Letters(got))
		}
	}
}
