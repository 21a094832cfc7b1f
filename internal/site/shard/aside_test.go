package shard

import (
	"errors"
	"io/fs"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func (n *node) aside() string { return n.config.Dir + "/" + AsidePrefix + "1" }

func (n *node) startAfresh() {
	n.t.Helper()
	check(n.t, n.Close())
	n.setAside()
}

// setAside starts a closed node afresh.
func (n *node) setAside() {
	n.t.Helper()
	files, dir := n.config.FS, n.config.Dir
	check(n.t, files.MkdirAll(n.aside(), 0o700))
	check(n.t, SetAside(files, dir, n.aside(), func(name string) error {
		if err := files.Rename(dir+"/"+name, n.aside()+"/"+name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}))
	n.open()
	n.touched()
}

func TestANodeThatStartsAfreshKeepsTheDisksThatWereAdded(t *testing.T) {
	n := start(t, vfs.NewMem())
	check(t, n.Registry.AddDisk("/disks/a"))
	n.startAfresh()
	expect(t, "the added disk", n.stateOf("/disks/a"), Working)
	expect(t, "the first disk", n.stateOf("/data/shards"), Working)
}

func TestANodeThatStartsAfreshInAMovedDataFolderHasItsFirstDisk(t *testing.T) {
	n := start(t, vfs.NewMem())
	n.put(10_000)
	check(t, errors.Join(n.Close(), n.config.FS.Rename("/data", "/moved")))
	n.config.Dir = "/moved"
	n.setAside()
	expect(t, "the first disk", n.stateOf("/moved/shards"), Working)
	expect(t, "the disks", len(n.disks.all()), 1)
	expect(t, "bytes that wait for a disk", n.flash.disk.live.Load(), 0)
	n.expectAll()
}

func TestANodeThatStartsAfreshDoesNotGoBackToItsFirstDisk(t *testing.T) {
	n := start(t, vfs.NewMem())
	check(t, errors.Join(n.Registry.AddDisk("/disks/a"), n.Registry.RemoveDisk("/data/shards")))
	n.put(10_000)
	check(t, n.settle())
	n.startAfresh()
	n.expectAll()
	expect(t, "the first disk", n.stateOf("/data/shards"), "")
}

func TestANodeThatStartsAfreshGoesOnRemovingADisk(t *testing.T) {
	for _, given := range [][]string{{"/disks/a", "/disks/b"}, {"/disks/b"}} {
		n, files := filled(t)
		check(t, errors.Join(n.Registry.RemoveDisk("/disks/a"), files.Rename("/disks/a", "/away")))
		n.config.Disks = given
		n.startAfresh()
		expect(t, "the disk while it is away", n.stateOf("/disks/a"), Missing)
		check(t, files.Rename("/away", "/disks/a"))
		n.touched()
		expect(t, "the disk", n.stateOf("/disks/a"), Draining)
		check(t, errors.Join(n.settle(), files.RemoveAll("/disks/a")))
		n.touched()
		n.expectAll()
		expect(t, "the disks", len(n.disks.all()), len(given))
	}
}

func TestANodeThatStartsAfreshForgetsARemovedDiskOnceNoPackNeedsIt(t *testing.T) {
	n, files := filled(t)
	check(t, errors.Join(n.Registry.RemoveDisk("/disks/a"), files.RemoveAll("/disks/a")))
	n.config.Disks = []string{"/disks/b"}
	n.startAfresh()
	n.Registry.NoteNeed(false)
	n.touched()
	expect(t, "the disk", n.stateOf("/disks/a"), "")
}

func TestANodeThatStartsAfreshHasTheShardsThatItSetAside(t *testing.T) {
	for name, begin := range map[string]func(*testing.T) *node{
		"on its first disk":             func(t *testing.T) *node { return start(t, vfs.NewMem()) },
		"on flash":                      startTiered,
		"in files of the first release": func(t *testing.T) *node { n, _ := upgraded(t); return n },
		"on a first disk that is being removed": func(t *testing.T) *node {
			n := start(t, vfs.NewMem())
			n.put(10_000)
			check(t, errors.Join(n.Registry.AddDisk("/disks/a"), n.Registry.RemoveDisk("/data/shards")))
			return n
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := begin(t)
			n.put(10_000)
			n.startAfresh()
			n.expectAll()
			check(t, errors.Join(n.settle(), n.config.FS.RemoveAll(n.aside())))
			n.restartOn(n.config.FS)
			n.expectAll()
			expect(t, "bytes that wait for a disk", n.flash.disk.live.Load(), 0)
		})
	}
}

func TestShardsThatWereSetAsideAreLinkedUntilThatSucceedsAndThenNoMore(t *testing.T) {
	n := start(t, vfs.NewMem())
	name := n.put(10_000)
	n.setFault(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return errorfs.ErrInjected
		}
		return nil
	})
	n.startAfresh()
	expect(t, "shards without links", len(n.listed()), 0)
	expect(t, "the folder to add", strings.Join(n.Unlinked(), " "), n.aside()+"/shards")
	n.setFault(nil)
	n.restartOn(n.config.FS)
	expect(t, "folders to add", len(n.Unlinked()), 0)
	n.expectAll()
	n.drop(name)
	check(t, n.Reclaim(t.Context(), true))
	n.restartOn(n.config.FS)
	expect(t, "shards after the drop", len(n.listed()), 0)
}
