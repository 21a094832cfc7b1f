package shard

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// legacyFile returns a shard's file as the first release wrote it.
func legacyFile(name Name, data []byte) []byte {
	sums, label := make([]byte, pages(int64(len(data)))*sumSize), labelOf(data)
	name.sumPages(sums, data)
	footer := binary.LittleEndian.AppendUint32(append([]byte(nil), name.Pack[:]...), label.Code.Size)
	footer = append(binary.LittleEndian.AppendUint32(footer, label.Trailer), "\x01\x00MVSHD\x01"...)
	footer = binary.LittleEndian.AppendUint32(footer, crc32.Checksum(footer, castagnoli))
	return append(append(append([]byte(nil), data...), sums...), footer...)
}

// upgraded starts a node on the first release's files.
func upgraded(t *testing.T, disks ...string) (n *node, names []Name) {
	return upgradedAt(t, "/data/shards", Config{Disks: disks, Used: true})
}

// upgradedAt is upgraded for files that lie in some folder.
func upgradedAt(t *testing.T, folder string, cfg Config) (n *node, names []Name) {
	fs := vfs.NewCrashableMem()
	cfg.FS, cfg.Dir = fs, "/data"
	check(t, vfsutil.MakeDir(fs, "/data"))
	n = &node{t: t, held: map[Name][]byte{}}
	paths := &legacyShards{env: &env{fs: fs}}
	for bucket := range Buckets {
		check(t, vfsutil.MakeDir(fs, paths.folder(folder, bucket)))
	}
	for _, size := range []int{1, PageSize - footerSize - sumSize, PageSize, PageSize + 1, 100_000} {
		name, data := n.newShard(size)
		check(t, vfsutil.WriteFile(fs, paths.path(&disk{path: folder}, name), legacyFile(name, data)))
		n.held[name] = data
		names = append(names, name)
	}
	started := startWith(t, cfg)
	started.held, started.count = n.held, n.count
	return started, names
}

func TestTheFirstReleasesFilesSurviveAPowerCutAtAnyPointOfTheirMove(t *testing.T) {
	t.Parallel()
	for _, disks := range [][]string{nil, {"/disks/a"}} {
		for operation := range 90 {
			n, names := upgraded(t, disks...)
			n.expectAll()
			n.expectRanges(names[4], pack.Range{Offset: 10, Length: 5}, pack.Range{Offset: 99_000, Length: 1000})
			n.settleThroughPowerCut(operation, uint64(operation))
			n.expectAll()
			check(t, n.settle())
			n.expectAll()
			expect(t, "files are left", hasLegacy(n.fs, "/data/shards"), false)
			check(t, n.Close())
		}
	}
}

func TestARottenFileOfTheFirstReleaseStaysUntilItIsDropped(t *testing.T) {
	n, names := upgraded(t)
	rotten := names[4]
	n.rewrite(n.legacy.path(n.disks.all()[0], rotten), func(file []byte) []byte { file[5000]++; return file })
	check(t, n.settle())
	if r := n.read(rotten); len(r.Rotten) != 1 || r.Rotten[0] != 1 {
		t.Fatalf("rotten: %v (%v)", r.Rotten, r.Err)
	}
	n.drop(rotten)
	check(t, errors.Join(n.settle(), n.settle()))
	expect(t, "files are left", hasLegacy(n.fs, "/data/shards"), false)
}

func TestAnUpgradeNoticesThatTheShardsAreNotMounted(t *testing.T) {
	fs := vfs.NewMem()
	check(t, fs.MkdirAll("/data/shards", 0o700))
	n := startWith(t, Config{FS: fs, Dir: "/data", Used: true})
	expect(t, "state", n.stateOf("/data/shards"), Empty)
}

func FuzzParseName(f *testing.F) {
	f.Add(Name{Pack: pack.ID{0xf1, 2}, Stamp: 77, Nonce: 5}.String())
	f.Fuzz(func(t *testing.T, file string) {
		if n, ok := parseName(file); ok != (n.String() == file) {
			t.Fatalf("%q parsed as %v", file, n)
		}
	})
}

func TestTheFirstReleasesFolderCanBecomeADisk(t *testing.T) {
	n, _ := upgraded(t)
	fs := vfs.NewMem()
	must(vfs.Clone(n.config.FS, fs, "/data/shards", "/disks/old"))(t)
	check(t, fs.RemoveAll("/disks/old/"+labelPrefix))
	check(t, fs.MkdirAll("/data", 0o700))
	n.config.Disks = []string{"/disks/old"}
	n.restartOn(fs)
	n.touched()
	n.expectAll()
	check(t, n.settle())
	n.expectAll()
	expect(t, "files are left", hasLegacy(n.fs, "/disks/old"), false)
	expect(t, "the default disk", n.stateOf("/data/shards"), "")
}

func TestOnlyADropDuringItsMoveTakesTheCopyOfAFileOfTheFirstRelease(t *testing.T) {
	n, names := upgraded(t, "/disks/a")
	m := &mover{s: n.Store}
	runs, _, err := m.plan(m.s.disks.rooms())
	check(t, err)
	var records []*record
	for _, l := range runs[0] {
		records = append(records, must(m.lift(t.Context(), l, make([]byte, FileSize(l.size)), false, false))(t))
	}
	n.drop(names[0])
	check(t, n.disks.at("/disks/a").appenders[shards].append(records...))
	check(t, n.config.FS.Rename("/data/shards", "/away"))
	check(t, (&mover{s: n.Store}).removeMovedLegacy(runs[0]))
	expect(t, "listed", len(n.listed()), len(names)-1)
	n.expectAll()
}

func TestFilesOfTheFirstReleaseOutlastAFolderThatCannotBeListed(t *testing.T) {
	n, _ := upgraded(t)
	n.setFault(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList && op.Path == "/data/shards" {
			return syscall.EMFILE
		}
		return nil
	})
	n.touched()
	n.expectAll()
}

func TestAnUpgradeWaitsForTheFirstReleasesDisk(t *testing.T) {
	for _, mountPoint := range []string{"/data/shards", "/disks/old"} {
		for _, restart := range []bool{false, true} {
			n, _ := upgradedAt(t, "/away", Config{Disks: []string{"/disks/old", "/disks/new"}, Used: true})
			fs := n.config.FS
			check(t, fs.MkdirAll(mountPoint, 0o700))
			n.touched()
			check(t, n.Registry.Adopt())
			for _, path := range []string{"/data/shards", "/disks/old", "/disks/new"} {
				expect(t, path, n.stateOf(path), Missing)
			}
			check(t, errors.Join(fs.Remove(mountPoint), fs.MkdirAll("/disks", 0o700), fs.Rename("/away", mountPoint)))
			if restart {
				n.restartOn(fs)
			}
			n.touched()
			n.expectAll()
			expect(t, "the new disk", n.stateOf("/disks/new"), Working)
			check(t, n.settle())
			n.touched()
			n.expectAll()
			expect(t, "the default disk", n.stateOf("/data/shards"), "")
		}
	}
}

func TestADiskThatGoesDuringItsConversionIsNotForgotten(t *testing.T) {
	n, _ := upgraded(t, "/disks/a")
	n.touched()
	check(t, n.config.FS.Rename("/data/shards", "/away"))
	n.restartOn(n.config.FS)
	n.touched()
	expect(t, "state", n.stateOf("/data/shards"), Missing)
	check(t, n.Registry.RemoveDisk("/data/shards"))
	n.touched()
	expect(t, "state once it is given up", n.stateOf("/data/shards"), "")
}

func TestAnEmptyNodeLeavesTheFirstReleasesFilesAloneUntilItsSiteNamesOne(t *testing.T) {
	n, names := upgradedAt(t, "/disks/old", Config{Disks: []string{"/disks/old"}})
	expect(t, "what stops a site from forming", FindVolumes(n.fs, n.config.Disks), "/disks/old")
	n.touched()
	n.config.Used = true
	n.restartOn(n.config.FS)
	n.Recognize([]Name{{Stamp: 1}})
	check(t, errors.Join(n.Drop(names), n.settle()))
	expect(t, "files are left", hasLegacy(n.fs, "/disks/old"), true)
	n.expectAll()
	n.Recognize(names[:1])
	check(t, n.settle())
	expect(t, "files are left in the end", hasLegacy(n.fs, "/disks/old"), false)
	n.expectAll()
}
