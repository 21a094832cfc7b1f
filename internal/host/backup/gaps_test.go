//go:build linux

package backup_test

import (
	"context"
	"io"
	"path/filepath"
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
