package shard

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/pack"
)

func drawRanges(t *rapid.T, size int) (ranges []pack.Range) {
	cuts := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(0, size), 2, 10, rapid.ID).Draw(t, "cuts")))
	for i := 1; i < len(cuts); i += rapid.IntRange(1, 2).Draw(t, "step") {
		ranges = append(ranges, pack.Range{Offset: uint32(cuts[i-1]), Length: uint32(cuts[i] - cuts[i-1])})
	}
	return ranges
}

func (n *node) drawName(t *rapid.T) Name {
	if len(n.held) == 0 {
		t.Skip()
	}
	return rapid.SampledFrom(slices.SortedFunc(maps.Keys(n.held), func(a, b Name) int { return int(a.Stamp - b.Stamp) })).Draw(t, "shard")
}

// settleThroughPowerCut cuts the power at one of the operations of the background work, with some unsynced writes kept.
func (n *node) settleThroughPowerCut(operation int, seed uint64) {
	fs := n.config.FS.(*vfs.MemFS)
	crash := func() *vfs.MemFS {
		return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed % 3 * 50), RNG: rand.New(rand.NewPCG(seed, 0))})
	}
	var left *vfs.MemFS
	n.setFault(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			operation--
			if operation < 0 && left == nil {
				left = crash()
			}
		}
		return nil
	})
	check(n.t, n.settle())
	n.setFault(nil)
	if left == nil {
		left = crash()
	}
	n.restartOn(left)
}

func TestWhatWasStoredSurvivesAnySequenceOfWorkKillsAndPowerCuts(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		n := start(t, vfs.NewCrashableMem(), []string{"/disks/a", "/disks/b"}[:rapid.IntRange(0, 2).Draw(t, "disks")]...)
		t.Repeat(map[string]func(*rapid.T){
			"put":   func(t *rapid.T) { n.put(rapid.IntRange(1, 3*PageSize).Draw(t, "size")) },
			"large": func(t *rapid.T) { n.put(rapid.IntRange(alignedFrom-1, 2*alignedFrom).Draw(t, "size")) },
			"drop":  func(t *rapid.T) { n.drop(n.drawName(t)) },
			"read": func(t *rapid.T) {
				name := n.drawName(t)
				n.expectRanges(name, drawRanges(t, len(n.held[name]))...)
			},
			"settle": func(t *rapid.T) {
				n.forgetWindows()
				check(t, n.settle())
			},
			"kill a move": func(t *rapid.T) {
				n.killDuring(rapid.IntRange(0, 6).Draw(t, "operation"), n.settle)
				n.expectAll()
			},
			"kill a put, which is sent again": func(t *rapid.T) {
				name, data := n.newShard(rapid.IntRange(1, 3*PageSize).Draw(t, "size"))
				how := Handling{Background: rapid.Bool().Draw(t, "background")}
				put := func() error { return n.Put(name, labelOf(data), data, how) }
				n.killDuring(rapid.IntRange(0, 6).Draw(t, "operation"), put)
				check(t, put())
				n.held[name] = data
			},
			"cut": func(t *rapid.T) {
				n.settleThroughPowerCut(rapid.IntRange(0, 20).Draw(t, "operation"), rapid.Uint64().Draw(t, "seed"))
				n.expectAll()
			},
		})
		n.expectAll()
	})
}

func TestTheDisksAloneRebuildTheMap(t *testing.T) {
	fs := vfs.NewCrashableMem()
	n := start(t, fs, "/disks/a", "/disks/b")
	for i := range 40 {
		n.put(1 + i*i*100)
	}
	check(t, n.settle())
	check(t, errors.Join(n.Close(), fs.RemoveAll("/data"), fs.MkdirAll("/data", 0o700)))
	n.open()
	n.expectAll()
}

func TestAStartReadsNothingFromVolumesThatTheMapKnows(t *testing.T) {
	n := start(t, vfs.NewCrashableMem(), "/disks/a")
	for range 10 {
		n.put(100_000)
	}
	check(t, n.settle())
	n.did(errorfs.OpFileReadAt)
	n.restartOn(n.config.FS)
	names, _ := n.touched()
	expect(t, "doubted shards", len(names), 0)
	expect(t, "reads", n.did(errorfs.OpFileReadAt), 0)
}

func TestShardsThatArriveDuringASyncShareTheNext(t *testing.T) {
	n := start(t, vfs.NewMem(), "/disks/a")
	a := &n.disks.all()[0].appenders[shards]
	a.turn <- struct{}{}
	var puts sync.WaitGroup
	for range 20 {
		name, data := n.newShard(5000)
		n.held[name] = data
		puts.Go(func() { check(t, n.Put(name, labelOf(data), data, Handling{Background: true})) })
	}
	for waiting := 0; waiting < 20; {
		a.mu.Lock()
		waiting = len(a.waiting)
		a.mu.Unlock()
	}
	<-a.turn
	puts.Wait()
	expect(t, "writes", n.did(errorfs.OpFileWriteAt), 1)
	expect(t, "syncs", n.did(errorfs.OpFileSyncData), 1)
	n.expectAll()
}

func TestEveryFlippedByteAndEveryCutIsFound(t *testing.T) {
	const size = 2*PageSize + 100
	rapid.Check(t, func(t *rapid.T) {
		n := start(t, vfs.NewMem())
		name := n.put(size)
		path, offset := n.locate(name)
		at, cut := rapid.Int64Range(0, offset+size-1).Draw(t, "offset"), rapid.Bool().Draw(t, "cut")
		n.rewrite(path, func(file []byte) []byte {
			file[at]++
			if cut {
				return file[:at]
			}
			return file
		})
		if good, err := n.Verify(context.Background(), []Held{{name, size}}, false); err != nil || good[0] {
			t.Fatalf("good: %v (%v)", good, err)
		}
		if r := n.read(name); r.Err != nil || !cut && at >= offset && !slices.Equal(r.Rotten, []uint32{uint32((at - offset) / PageSize)}) {
			t.Fatalf("rotten: %v (%v)", r.Rotten, r.Err)
		}
	})
}

// badSectors fails the reads that touch some pages of a file.
type badSectors struct {
	vfs.FS
	bad func(path string, page int64) bool
	// err is their error, if that is not EIO.
	err error
}

type badFile struct {
	vfs.File
	bad func(page int64) bool
	err error
}

func (b *badSectors) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := b.FS.Open(path, options...)
	return badFile{f, func(page int64) bool { return strings.HasSuffix(path, volumeSuffix) && b.bad(path, page) }, cmp.Or[error](b.err, syscall.EIO)}, err
}

func (f badFile) ReadAt(buf []byte, offset int64) (int, error) {
	for page := offset / PageSize; page < pages(offset+int64(len(buf))); page++ {
		if f.bad(page) {
			return 0, f.err
		}
	}
	return f.File.ReadAt(buf, offset)
}

func TestABadSectorCostsOnlyItsPage(t *testing.T) {
	fs := &badSectors{FS: vfs.NewMem(), bad: func(string, int64) bool { return false }}
	n := start(t, fs)
	name := n.put(40 * PageSize)
	_, offset := n.locate(name)
	var all []uint32
	for page := range uint32(40) {
		all = append(all, page)
	}
	for page, want := range map[int64][]uint32{offset/PageSize + 17: {17}, 0: all} { // The second holds the sums, without which all are in doubt.
		fs.bad = func(_ string, p int64) bool { return p == page }
		r := n.read(name)
		if r.Err != nil || !slices.Equal(r.Rotten, want) || !slices.Equal(r.Parts[0][18*PageSize:], n.held[name][18*PageSize:]) {
			t.Fatalf("rotten: %v (%v)", r.Rotten, r.Err)
		}
		n.touched()
		expect(t, "state", n.stateOf("/data/shards"), Working)
	}
}

func TestADiskThatFailsEveryReadIsOutOfUseUntilItRecovers(t *testing.T) {
	fs := &badSectors{FS: vfs.NewMem(), bad: func(string, int64) bool { return false }}
	n := start(t, fs)
	name := n.put(40 * PageSize)
	fs.bad = func(string, int64) bool { return true }
	n.read(name)
	n.touched()
	expect(t, "state", n.stateOf("/data/shards"), Failed)
	expect(t, "listed", len(n.listed()), 0)
	fs.bad = func(string, int64) bool { return false }
	n.touched()
	n.expectAll()
}

func TestTheReserveIsOnlyForThoseWhoAskForIt(t *testing.T) {
	fs := vfs.NewMem()
	check(t, fs.MkdirAll("/data", 0o700))
	n := startWith(t, Config{FS: fs, Dir: "/data", Capacity: 1_000_000})
	first := n.put(850_000)
	check(t, n.Put(first, Label{}, n.held[first], Handling{})) // delivered twice
	name, data := n.newShard(100_000)
	if err := n.Put(name, Label{}, data, Handling{}); !errors.Is(err, ErrFull) {
		t.Fatalf("got %v", err)
	}
	check(t, n.Put(name, Label{}, data, Handling{Reserve: true}))
	if err := n.Put(Name{}, Label{}, data, Handling{Reserve: true}); !errors.Is(err, ErrFull) {
		t.Fatalf("got %v", err)
	}
	n.drop(name, name)
	check(t, n.Reclaim(t.Context(), false))
	expect(t, "used, since nothing rests on a full disk", n.Space().Used, FileSize(850_000))
}

func TestDroppedShardsRestUntilTheyTakeTooMuchOrAreCalledIn(t *testing.T) {
	n := start(t, vfs.NewCrashableMem())
	var names []Name
	for range 45 {
		names = append(names, n.put(10_000))
	}
	for _, name := range names[:4] {
		n.drop(name)
	}
	check(t, n.settle())
	n.restartOn(n.config.FS)
	for i, name := range names[:4] {
		expect(t, "resting", len(must(n.Resting(t.Context(), BucketOf(name.Pack)))(t)), i/2)
	}
	expect(t, "listed", len(n.listed()), 41)
	check(t, n.Reclaim(t.Context(), true))
	expect(t, "used", n.Space().Used, 41*FileSize(10_000))
	n.drop(names...)
	check(t, n.Reclaim(t.Context(), true))
	expect(t, "files", len(must(n.fs.List(n.disks.all()[0].dir))(t)), 0)
}

func TestAFailedWriteGoesToAnotherDisk(t *testing.T) {
	n := start(t, vfs.NewCrashableMem(), "/disks/a", "/disks/b")
	n.setFault(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && !strings.HasPrefix(op.Path, "/disks/b") && strings.HasSuffix(op.Path, volumeSuffix) {
			return syscall.EIO
		}
		return nil
	})
	for range 4 {
		n.put(10_000)
	}
	expect(t, "the first disk", n.stateOf("/disks/a"), Failing)
	expect(t, "the node's failure", n.Space().Failure, "")
	n.cutPower()
	n.expectAll()
}

func FuzzDecodeHeader(f *testing.F) {
	valid := make([]byte, headerSize)
	header{name: Name{Stamp: 3}, size: 100}.encode(valid, place{})
	f.Add(valid)
	f.Fuzz(func(t *testing.T, buf []byte) {
		if h, ok := decodeHeader(buf, place{}); ok && (h.size > maxShard || h.metadataPart().End() > h.size) {
			t.Fatalf("decoded %+v", h)
		}
	})
}
