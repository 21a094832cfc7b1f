package shard

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (n *node) startAfresh() {
	n.t.Helper()
	files := n.config.FS
	check(n.t, errors.Join(n.Close(), files.MkdirAll("/data/aside", 0o700)))
	check(n.t, SetAside(files, "/data", "/data/aside", func(name string) error {
		if err := files.Rename("/data/"+name, "/data/aside/"+name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}))
	n.open()
	n.touched()
}

func TestANodeThatStartsAfreshKeepsTheDisksThatWereAdded(t *testing.T) {
	n := start(t, vfs.NewMem())
	check(t, n.AddDisk("/disks/a"))
	n.startAfresh()
	expect(t, "the added disk", n.stateOf("/disks/a"), Working)
	expect(t, "the first disk", n.stateOf("/data/shards"), Working)
}

func TestANodeThatStartsAfreshDoesNotGoBackToItsFirstDisk(t *testing.T) {
	n := start(t, vfs.NewMem())
	check(t, errors.Join(n.AddDisk("/disks/a"), n.RemoveDisk("/data/shards")))
	n.put(10_000)
	check(t, n.settle())
	n.startAfresh()
	n.expectAll()
	expect(t, "the first disk", n.stateOf("/data/shards"), "")
}

func TestANodeThatStartsAfreshGoesOnRemovingADisk(t *testing.T) {
	for _, given := range [][]string{{"/disks/a", "/disks/b"}, {"/disks/b"}} {
		n, files := filled(t)
		check(t, errors.Join(n.RemoveDisk("/disks/a"), files.Rename("/disks/a", "/away")))
		n.config.Disks = given
		n.startAfresh()
		expect(t, "the disk while it is away", n.stateOf("/disks/a"), Missing)
		check(t, files.Rename("/away", "/disks/a"))
		n.touched()
		expect(t, "the disk", n.stateOf("/disks/a"), Draining)
		check(t, errors.Join(n.settle(), files.RemoveAll("/disks/a")))
		n.touched()
		n.expectAll()
		expect(t, "the disks", len(n.diskList()), len(given))
	}
}

func TestANodeThatStartsAfreshForgetsARemovedDiskOnceNoPackNeedsIt(t *testing.T) {
	n, files := filled(t)
	check(t, errors.Join(n.RemoveDisk("/disks/a"), files.RemoveAll("/disks/a")))
	n.config.Disks = []string{"/disks/b"}
	n.startAfresh()
	n.NoteNeed(false)
	n.touched()
	expect(t, "the disk", n.stateOf("/disks/a"), "")
}
