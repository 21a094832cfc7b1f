//go:build linux

package backup_test

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/restore"
)

// backUpAsRoot makes the host's folder the source that stands for "/". Events still have paths in the folder.
func (h *host) backUpAsRoot() {
	h.options.Sources = []backup.Source{{Path: h.dir, As: "/"}}
	record := h.options.Notify
	h.options.Notify = func(e backup.Event) { e.Path = h.dir + e.Path; record(e) }
}

func TestARestoredSystemGetsTheMetadataOfItsRoot(t *testing.T) {
	for name, c := range map[string]struct {
		change string
		mode   os.FileMode
	}{
		"at rest":                 {"true", 0o755},
		"a new first entry":       {"put a new", 0o755},
		"a file is displaced":     {"put tmp second; mv tmp m/trigger", 0o755},
		"closed, and then filled": {"chmod 750 .; put a secret", 0o750},
	} {
		withHost(t, name, func(h *host) {
			h.sh("chmod 755 .; put n first")
			h.must(unix.Setxattr(h.dir, "user.label", []byte("top"), 0))
			h.midway(c.change)
			h.backUpAsRoot()
			h.saveWith(0, 0)

			target, label := h.TempDir(), make([]byte, 3)
			h.must(os.Chmod(target, 0o700))
			h.must(restore.Run(h.Context(), h.site.chunks, restore.Options{Entry: manifest.Root(h.root), Path: "/", Target: target}, new(restore.Tally)))
			info, err := os.Stat(target)
			h.must(err)
			if _, err := unix.Getxattr(target, "user.label", label); err != nil || info.Mode().Perm() != c.mode || !slices.Equal(label, []byte("top")) {
				h.Errorf("the target has mode %v and the label %q (%v)", info.Mode(), label, err)
			}
		})
	}
}

func TestARootThatOnlyLeadsToSourcesHasNoMetadata(t *testing.T) {
	h := newHost(t)
	h.write("file")
	h.backup()
	if root, err := manifest.DescribeRoot(t.Context(), h.site.chunks, manifest.Root(h.root)); err != nil || !root.IsMadeUp() {
		t.Errorf("the root is %+v: %v", root, err)
	}
}
