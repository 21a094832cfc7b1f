//go:build linux

package e2e

import (
	"strings"
	"testing"
)

func TestDisksGoToTheSiteOnTheirLabel(t *testing.T) {
	w := start(t, 2, 3)
	a, b, forA, forB := w.Sites[0], w.Sites[1], t.TempDir(), t.TempDir()
	w.backup(a, "--wait-for", "all")
	w.export(forB, "--all")
	w.run(b, "seed", "export", "--for", a.Name, "--to", forA)
	if out, _ := w.say(0, "seed", "import", forB); !strings.Contains(out, b.Name) {
		t.Errorf("of a disk for %s: %s", b.Name, out)
	}
	if out, _ := w.say(1, "seed", "import", t.TempDir(), forB); !strings.Contains(out, b.Name) {
		t.Errorf("beside a disk without a label: %s", out)
	}
	if _, said := w.say(1, "seed", "import", forA, forB); !strings.Contains(said, "--site") {
		t.Errorf("of disks for two sites: %s", said)
	}
	if out, _ := w.say(0, "seed", "import", forA, forB, "--site", a.Name); !strings.Contains(out, a.Name) {
		t.Errorf("with --site: %s", out)
	}
}
