package restore

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestWithoutMarksDeleteEntersOnlyADiskThatIsATrustedSource(t *testing.T) {
	f, disk := newFixture(t), t.TempDir()
	if err := unix.Mount("tmpfs", disk, "tmpfs", 0, "size=1m"); err != nil {
		t.Skip("a file system needs privileges:", err)
	}
	defer func() { f.must(unix.Unmount(disk, unix.MNT_DETACH)) }()
	home := filepath.Join(disk, "ann")
	f.opts.Path, f.opts.Target, f.opts.Delete = home, home, true
	f.must(os.Mkdir(home, 0o755))
	for _, source := range []string{"/", home, disk} {
		f.must(os.WriteFile(f.path("thesis"), nil, 0o644))
		f.opts.Sources = []string{source}
		f.opts.TrustMounts = false
		var failures []string
		if source == disk { // Only trust is lacking.
			failures = []string{""}
		}
		if sum := f.restore(mt.Tree{home + "/README": mt.File("stray")}, failures...); sum.Deleted > 0 || len(f.outcomes[Noted])+len(failures) == 0 {
			t.Errorf("with the source %s, and mounts not trusted: %v", source, f.outcomes)
		}
		f.opts.TrustMounts = true
		sum := f.run()
		if named := source == disk; (sum.Deleted == 1) != named || (len(f.outcomes[Noted]) == 0) != named {
			t.Errorf("with the source %s: %v", source, f.outcomes)
		}
	}
}
