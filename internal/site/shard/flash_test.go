package shard

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/version"
)

// startTiered starts a node whose flash may hold 8 MB.
func startTiered(t *testing.T) *node { return startTieredAt(t, version.Latest) }

func startTieredAt(t *testing.T, on version.Format) *node {
	t.Parallel()
	fs := vfs.NewMem()
	check(t, fs.MkdirAll("/data", 0o700))
	return startWith(t, Config{FS: fs, Dir: "/data", Disks: []string{"/disks/a"}, Capacity: 160e6, Format: func() version.Format { return on }})
}

// flood stores enough to push all else out of flash.
func (n *node) flood() {
	n.fill(7, smallBelow-PageSize)
	n.fill(9, 1<<20)
}

// fill stores some shards, and checks the bound of flash meanwhile.
func (n *node) fill(count, size int) {
	for range count {
		n.put(size)
		if size := n.flash.sizeOf("/data"); size > 8e6 {
			n.t.Fatalf("the data folder holds %d bytes", size)
		}
		check(n.t, n.settle())
	}
	n.did(errorfs.OpFileReadAt)
}

func TestManyShardsReachTheDiskInOneWriteAndStayOnFlash(t *testing.T) {
	n := startTiered(t)
	var last Name
	for range 30 {
		last = n.put(50_000)
	}
	expect(t, "writes before the move", n.did(errorfs.OpFileWriteAt), 0)
	check(t, n.settle())
	expect(t, "writes", n.did(errorfs.OpFileWriteAt), 1)
	n.staging.expire(lingering)
	expect(t, "arenas", n.staging.arenas, 0)
	n.expectRanges(last, pack.Range{Offset: 100, Length: 1000})
	expect(t, "reads", n.did(errorfs.OpFileReadAt), 0)
}

func TestTrailersOutlastTheRestOfTheCache(t *testing.T) {
	n := startTiered(t)
	name := n.put(200_000)
	n.flood()
	n.expectRanges(name, pack.Range{Offset: 180_000, Length: 20_000})
	expect(t, "reads for the trailer", n.did(errorfs.OpFileReadAt), 0)
	n.expectRanges(name, pack.Range{Offset: 170_000, Length: 20_000})
	expect(t, "reads for the rest", n.did(errorfs.OpFileReadAt), 1)
}

func TestScatteredReadsOfAShardCostOneSeekAndThenNone(t *testing.T) {
	n := startTiered(t)
	name := n.put(900_000)
	n.flood()
	var reads sync.WaitGroup
	for i := range uint32(8) {
		reads.Go(func() { n.expectRanges(name, pack.Range{Offset: i * 100_000, Length: 5000}) })
	}
	reads.Wait()
	expect(t, "reads", n.did(errorfs.OpFileReadAt), 1)
	n.forgetWindows()
	n.restartOn(n.config.FS)
	n.expectRanges(name, pack.Range{Offset: 50_000, Length: 5000})
	expect(t, "reads on the next night", n.did(errorfs.OpFileReadAt), 0)
}

func TestARottenCopyOnFlashIsPassedOver(t *testing.T) {
	n := startTiered(t)
	name := n.put(smallBelow)
	path, offset := n.locate(name)
	check(t, n.settle())
	n.rewrite(path, func(file []byte) []byte { file[offset]++; return file })
	n.expectAll()
	n.expectRanges(name, pack.Range{Length: 10})
}

func TestAShardThatRottedOnFlashIsReportedAndNotMoved(t *testing.T) {
	n := startTiered(t)
	name := n.put(200_000)
	path, offset := n.locate(name)
	n.rewrite(path, func(file []byte) []byte { file[offset]++; return file })
	n.staging.expire(0)
	check(t, n.settle())
	names, _, err := n.Touched(false)
	if err != nil || len(names) != 1 || names[0] != name || n.did(errorfs.OpFileWriteAt) > 0 {
		t.Fatalf("reported %v (%v)", names, err)
	}
}

func TestATrailerThatHasLeftFlashIsReadWithoutItsPacksData(t *testing.T) {
	n := startTiered(t)
	name := n.put(900_000)
	check(t, n.settle())
	n.volumes.forgetCopies(name, true)
	n.expectRanges(name, pack.Range{Offset: 850_000, Length: 1000})
	for _, section := range n.reader.windows.held {
		expect(t, "the window", section[0].part, pack.Range{Offset: 810_000, Length: 90_000})
	}
	expect(t, "windows", len(n.reader.windows.held), 1)
}

func TestTheBaseOfAnEditAndASmallShardOutlastNewData(t *testing.T) {
	n := startTiered(t)
	old := n.put(4 * denseStride)
	n.flood()
	base, patches := pack.Range{Offset: 100_000, Length: 30_000}, n.put(40_000)
	expect(t, "the bytes are right", n.readsExactly(old, base), true)
	n.forgetWindows()
	n.fill(12, 1<<20)
	expect(t, "the bytes are right", n.readsExactly(old, base) && n.readsExactly(patches, pack.Range{Length: 4000}), true)
	expect(t, "reads", n.did(errorfs.OpFileReadAt), 0)
}

func TestFormat5HasNoVolumeForSmallContent(t *testing.T) {
	n := startTieredAt(t, 5)
	n.put(40_000)
	n.flood()
	n.volumes.mu.Lock()
	defer n.volumes.mu.Unlock()
	for _, v := range n.volumes.byID {
		expect(t, "a volume is for small content", v.Content == small, false)
	}
}

func TestABaseThatEachNightReadsStaysOnFlashAndOthersLeave(t *testing.T) {
	n := startTiered(t)
	old := n.put(4 * denseStride)
	n.flood()
	hot, cold := pack.Range{Offset: 100_000, Length: 30_000}, pack.Range{Offset: 1_500_000, Length: 30_000}
	expect(t, "the bytes are right", n.readsExactly(old, hot, cold), true)
	expect(t, "reads on the first night", n.did(errorfs.OpFileReadAt), 2)
	for range 12 {
		n.forgetWindows()
		n.fill(1, 300_000)
		for range 6 { // With the usual trailers, metadata would soon fill this small flash.
			name, data := n.newShard(1 << 20)
			check(t, errors.Join(n.Put(name, Label{Code: labelOf(data).Code, Trailer: 1<<20 - 100}, data, Handling{}), n.settle()))
		}
		expect(t, "the bytes are right", n.readsExactly(old, hot), true)
		expect(t, "reads for the hot base", n.did(errorfs.OpFileReadAt), 0)
	}
	expect(t, "the bytes are right", n.readsExactly(old, cold), true)
	expect(t, "reads for the other", n.did(errorfs.OpFileReadAt), 1)
}
