//go:build linux

package backup_test

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/host/backup"
)

// freeze makes a read-only snapshot of the subvolume "live" the source that stands for it.
func (h *host) freeze(name string) {
	h.sh("btrfs subvolume snapshot -r live " + name)
	h.options.Sources = []backup.Source{{Path: h.path(name), As: h.path("live"), MappedFrom: h.path(name)}}
}

func TestASubvolumeThatAFileSystemSnapshotLeavesOutIsNamedAndCarried(t *testing.T) {
	h := newHost(t)
	h.mountDisk("", "btrfs")
	h.sh("btrfs subvolume create live; btrfs subvolume create live/inner; put live/inner/ledger sums; put live/index page")
	h.options.Sources = []backup.Source{{Path: h.path("live")}}
	h.saveWith(0, 0)

	h.freeze("1")
	if s := h.save().Snapshot.Snapshot; s.Busy || s.Omitted != 1 || !h.reported(backup.Omitted, "live/inner") || h.entry("live/inner").Carried == nil {
		t.Errorf("the snapshot is %+v, after %v", s, h.events)
	}
	h.expectFiles("live/index=page live/inner/ledger=sums")

	h.sh("put live/inner/ledger more; btrfs subvolume snapshot -r live/inner 1-inner")
	h.options.Sources = append(h.options.Sources, backup.Source{Path: h.path("1-inner"), As: h.path("live/inner"), MappedFrom: h.path("1-inner")})
	h.saveWith(0, 0)
	h.expectFiles("live/index=page live/inner/ledger=more")

	h.freeze("2")
	h.must(h.options.Exclude.Patterns.Add("inner", false))
	h.saveWith(0, 0)
	h.expectFiles("live/index=page")
}

func TestHardLinksKeepTheirNumbersFromOneFileSystemSnapshotToTheNext(t *testing.T) {
	h := newHost(t)
	h.mountDisk("", "btrfs")
	h.sh("btrfs subvolume create live; put live/d/a text; ln live/d/a live/b")
	var links [2]uint64
	for night := range links {
		h.freeze(fmt.Sprint(night))
		h.saveWith(0, 0)
		if links[night] = h.entry("live/b").Link; links[night] == 0 || links[night] != h.entry("live/d/a").Link || links[night] != links[0] {
			t.Errorf("the links have the numbers %d and %d", links, h.entry("live/d/a").Link)
		}
	}

	// Two file system snapshots have the same inodes, and yet other files.
	h.options.Sources = []backup.Source{{Path: h.dir}}
	h.saveWith(0, 0)
	if a, b := h.entry("0/b").Link, h.entry("1/b").Link; a == b {
		t.Errorf("the files of two subvolumes are linked, as %d", a)
	}
}
