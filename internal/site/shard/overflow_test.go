package shard

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// smallDisks is a file system with plenty of room, except under /disks.
type smallDisks struct{ measured }

func (s *smallDisks) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if strings.HasPrefix(path, "/disks") {
		return s.measured.GetDiskUsage(path)
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

// full is what is left of a disk of 100 GiB that takes no new data.
const full = 1 << 30

func TestTheDataFolderTakesNoShardsOnceADiskIsAdded(t *testing.T) {
	fs := &smallDisks{measured{FS: vfs.NewMem(), total: 100 << 30, left: 50 << 30}}
	n := start(t, fs)
	inDataFolder := func(when string, shards int64) {
		t.Helper()
		status := n.Disks()[0]
		if status.Used != shards*FileSize(10_000) || n.LeftBehind() != status.Used {
			t.Errorf("%s, the data folder has not %d shards: %+v", when, shards, status)
		}
	}
	n.put(10_000)
	check(t, n.Registry.AddDisk("/disks/a"))
	for range 10 {
		n.put(10_000)
	}
	inDataFolder("once there is a disk", 1)
	fs.left = full + uint64(FileSize(10_000))
	check(t, n.settle())
	inDataFolder("while new backups need the disk's room", 1)
	fs.left = 50 << 30
	check(t, n.settle())
	inDataFolder("after a lull", 0)

	fs.left = full
	expect(t, "room for a backup while the disk is full", n.Space().Takes(10_000, false), false)
	expect(t, "room for a collection", n.Space().Takes(10_000, true), true)
	expect(t, "the disk for that", choose(n.disks.rooms(), 10_000).path, "/disks/a")
	fs.left = 50 << 30
	check(t, fs.Rename("/disks/a", "/away"))
	n.touched()
	expect(t, "room while the disk is away", n.Space().Takes(10_000, true), false)
	check(t, fs.Rename("/away", "/disks/a"))
	n.touched()
	check(t, errors.Join(n.Registry.RemoveDisk("/disks/a"), n.settle()))
	expect(t, "the data folder once the disk is removed", n.Disks()[0].Used, 11*FileSize(10_000))
	n.expectAll()
}

func TestASparseVolumeInTheDataFolderWaitsForRoomLikeTheRest(t *testing.T) {
	n := start(t, &smallDisks{measured{FS: vfs.NewMem(), total: 100 << 30, left: full + 100_000}})
	var names []Name
	for range 12 {
		names = append(names, n.put(100_000))
	}
	check(t, n.Registry.AddDisk("/disks/a"))
	check(t, errors.Join(n.Drop(names[1:]), n.Reclaim(t.Context(), true), n.settle()))
	expect(t, "what is in the data folder", n.LeftBehind(), FileSize(100_000))
}

func TestFirstDisksMustHaveRoomForTheShardsAndForNewBackups(t *testing.T) {
	const stored = 10
	for _, c := range []struct {
		// room is each disk's, in shards.
		room, disks int
		fit         bool
	}{{stored - 1, 1, false}, {stored + 1, 1, false}, {2 * stored, 1, true}, {stored, 2, true}, {stored - 1, 2, false}} {
		fs := &smallDisks{measured{FS: vfs.NewMem(), total: 100 << 30, left: full + uint64(c.room)*uint64(FileSize(10_000))}}
		check(t, fs.MkdirAll("/disks", 0o700))
		n := start(t, fs)
		for range stored {
			n.put(10_000)
		}
		paths := []string{"/disks/a", "/disks/b"}[:c.disks]
		if err := n.Registry.CheckFirstDisks(paths); (err == nil) != c.fit {
			t.Errorf("%+v: %v", c, err)
		}
		expect(t, "folders that the check has made", len(must(fs.List("/disks"))(t)), 0)
		for _, path := range paths {
			check(t, n.Registry.AddDisk(path))
		}
		check(t, n.settle())
		expect(t, "whether the shards move", n.LeftBehind() == 0, c.fit)
	}
}
