//go:build linux

package backup_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
)

func (h *host) saveWithGap(gap record.Gap, dropped uint64) {
	h.Helper()
	if r := h.save(); r.Omitted.Load() != 1 || r.Dropped.Load() != dropped || r.Gaps() != string(gap) {
		h.Errorf("%d omitted, %d dropped and the gaps %q, after %v", r.Omitted.Load(), r.Dropped.Load(), r.Gaps(), h.events)
	}
}

func TestADiskThatIsMountedBelowAFrozenFolderIsNamedAndCarried(t *testing.T) {
	for name, under := range map[string]string{"empty": "mkdir live/db", "over old files": "put live/db/orders stale"} {
		withHost(t, name, func(h *host) {
			h.mountDisk("", "btrfs")
			h.sh("btrfs subvolume create live; put live/index page; " + under)
			h.mountDisk("live/db", "btrfs")
			h.mountNew("live/run", "tmpfs", "")
			h.sh("put live/db/orders all")
			h.options.Sources = []backup.Source{{Path: h.path("live")}}
			h.saveWith(0, 0)

			h.freeze("1")
			h.saveWithGap(record.GapMount, 0)
			h.expectFiles("live/db/orders=all live/index=page")

			h.sh("put live/db/orders more")
			h.options.Sources = append(h.options.Sources, backup.Source{Path: h.path("live/db")})
			h.saveWith(map[string]uint64{"over old files": 1}[name], 0) // The source takes the place of those.
			h.expectFiles("live/db/orders=more live/index=page")

			h.options.Sources = []backup.Source{{Path: h.path("1/db"), As: h.path("live/db"), MappedFrom: h.path("1")}, {Path: h.path("live/index")}}
			h.saveWithGap(record.GapMount, 0)

			h.sh("mkdir -p copies/of; cp -a live copies/of")
			h.options.Sources = []backup.Source{{Path: h.path("copies/of/live"), As: h.path("live"), MappedFrom: h.path("copies/of/live")}}
			h.saveWith(0, 0)

			h.freeze("2")
			h.must(h.options.Exclude.Patterns.Add("db", false))
			h.saveWith(0, 0)
			h.expectFiles("live/index=page")
		})
	}
}

func TestADiskThatAWildcardNoLongerFindsIsNamedAndCarried(t *testing.T) {
	h := newHost(t)
	h.options.Central, h.options.Wildcards = true, []string{h.path("*/data")}
	find := func() {
		paths, err := filepath.Glob(h.path("*/data"))
		h.must(err)
		h.options.Sources = nil
		for _, path := range paths {
			h.options.Sources = append(h.options.Sources, backup.Source{Path: path, Found: true})
		}
	}
	h.sh("put a/data/file 1")
	find()
	h.saveWith(0, 0)
	h.mountDisk("b", "btrfs")
	h.sh("put b/data/file 2; put c/data/file 3")
	find()
	h.saveWith(0, 0)

	h.sh("umount -l b; rm -r c")
	find()
	for range 3 {
		h.saveWithGap(record.GapDisk, 0)
		h.expectFiles("a/data/file=1 b/data/file=2")
	}

	h.mountDisk("b", "btrfs") // It is back, and the folder has been deleted.
	h.saveWith(0, 0)
	h.expectFiles("a/data/file=1")
}

func TestWhatAHookLeavesOutMakesItsSnapshotPartial(t *testing.T) {
	h := newHost(t)
	hook := func(script string) {
		h.options.Sources = []backup.Source{{As: "/dump", Stream: func(ctx context.Context) (io.ReadCloser, error) {
			return backup.Command(ctx, "", []string{"sh", "-c", "echo rows; " + script}, io.Discard, true)
		}}}
	}
	hook("")
	h.saveWith(0, 0)
	hook(`echo ledger >&"$MESHVAULT_LEFT_OUT_FD"`)
	h.saveWithGap(record.GapHook, 1)
	h.saveWithGap(record.GapHook, 0)
	hook(`echo shop >&"$MESHVAULT_LEFT_OUT_FD"`)
	h.saveWithGap(record.GapHook, 1)
}

func TestACentralJobsPathThatIsASymlinkMakesItPartial(t *testing.T) {
	h := newHost(t)
	h.sh("put data/file 1; ln -s data srv")
	h.options.Central, h.options.Sources = true, []backup.Source{{Path: h.path("srv")}}
	h.saveWithGap(record.GapLink, 0)
	h.options.Sources = []backup.Source{{Path: h.path("srv")}, {Path: h.path("data")}}
	h.saveWith(0, 0)
	h.options.Sources = []backup.Source{{Path: h.path("srv"), Found: true}}
	h.saveWith(0, 0)
}

func TestACopyThatIsMountedBelowItsOwnLiveFolderLacksNothing(t *testing.T) {
	h := newHost(t)
	h.mountDisk("", "btrfs")
	h.sh("mkdir -p live/nightly; put live/index page")
	h.mountDisk("live/nightly", "btrfs")
	h.sh("mkdir live/nightly/nightly; put live/nightly/index page")
	h.options.Sources = []backup.Source{{Path: h.path("live/nightly"), As: h.path("live"), MappedFrom: h.path("live/nightly")}}
	h.saveWith(0, 0)
	h.expectFiles("live/index=page")
}

// findByWildcard makes the sources those that a pattern matches now, stored under to if they are read under from.
func (h *host) findByWildcard(pattern, from, to string) {
	h.options.Central, h.options.Wildcards, h.options.Sources = true, []string{h.path(pattern)}, nil
	paths, err := filepath.Glob(h.path(pattern))
	h.must(err)
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			continue
		}
		source := backup.Source{Path: path, Found: true, Follow: true}
		if from != "" {
			source.As, source.MappedFrom = strings.Replace(path, h.path(from), h.path(to), 1), h.path(from)
		}
		h.options.Sources = append(h.options.Sources, source)
	}
}

func TestAWildcardMissesNoDiskBehindALinkOrAMapping(t *testing.T) {
	for name, c := range map[string]struct{ pattern, from, to, files string }{
		"link":    {"srv/*", "", "", "srv/a/file=1 srv/b/file=2"},
		"mapping": {"mnt/*/data", "mnt", "stored", "stored/a/data/file=1 stored/b/data/file=2"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.sh("put mnt/a/data/file 1; mkdir srv; ln -s ../mnt/a/data srv/a; ln -s ../mnt/b/data srv/b")
			h.mountDisk("mnt/b", "btrfs")
			h.sh("put mnt/b/data/file 2; put mnt/c/data/file 3; ln -s ../mnt/c/data srv/c")
			h.findByWildcard(c.pattern, c.from, c.to)
			h.saveWith(0, 0)

			h.sh("umount -l mnt/b; rm -r mnt/c")
			h.findByWildcard(c.pattern, c.from, c.to)
			for range 3 {
				h.saveWithGap(record.GapDisk, 0)
				h.expectFiles(c.files)
			}

			h.mountDisk("mnt/b", "btrfs")
			if c.from == "" { // A link that leads nowhere does not tell that its disk is back.
				h.must(h.options.Exclude.Patterns.Add("b", false))
			}
			h.saveWith(0, 0)
			h.expectFiles(strings.Fields(c.files)[0])
		})
	}
}

func TestAWildcardInAMappedCopyNamesALiveDiskThatItLacks(t *testing.T) {
	h := newHost(t)
	h.sh("put copy/a/data/file 1; put live/a/data/file 1; mkdir copy/b")
	h.mountDisk("live/b", "btrfs")
	h.findByWildcard("copy/*/data", "copy", "live")
	h.saveWith(0, 0)
	h.sh("put live/b/data/file 2")
	h.saveWithGap(record.GapMount, 0)
}
