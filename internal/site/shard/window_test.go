package shard

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/pack"
)

// readsExactly reports whether ReadExactly returns the bytes of some ranges.
func (n *node) readsExactly(name Name, ranges ...pack.Range) bool {
	var want []byte
	for _, r := range ranges {
		want = append(want, n.held[name][r.Offset:r.End()]...)
	}
	r := n.ReadExactly(context.Background(), []Want{{Name: name, Size: uint32(len(n.held[name])), Ranges: ranges}})[0]
	return r.Good() && bytes.Equal(bytes.Join(r.Parts, nil), want)
}

func (n *node) windowBytes() (total uint32) {
	n.reader.windows.mu.Lock()
	defer n.reader.windows.mu.Unlock()
	for _, section := range n.reader.windows.held {
		for _, w := range section {
			total += w.part.Length
		}
	}
	return total
}

func TestAnExactReadCostsOneSeekAndItsOwnBytesOnce(t *testing.T) {
	n := startTiered(t)
	name := n.put(4 * denseStride)
	n.flood()
	base, near, far := pack.Range{Offset: 100_000, Length: 5000}, pack.Range{Offset: 115_000, Length: 5000}, pack.Range{Offset: 700_000, Length: 3000}
	expect(t, "the bytes are right", n.readsExactly(name, base, near) && n.readsExactly(name, near), true)
	expect(t, "reads", n.did(errorfs.OpFileReadAt), 1)
	expect(t, "bytes read", n.windowBytes(), 20_000)

	expect(t, "the bytes are right", n.readsExactly(name, base, far), true)
	expect(t, "reads for one more range", n.did(errorfs.OpFileReadAt), 1)
	expect(t, "bytes read", n.windowBytes(), 23_000)

	n.forgetWindows()
	expect(t, "the bytes are right", n.readsExactly(name, base, near, far), true)
	expect(t, "reads on the next night", n.did(errorfs.OpFileReadAt), 0)
}

func TestDenseExactReadsBringTheRestOfTheSection(t *testing.T) {
	n := startTiered(t)
	name := n.put(4 * denseStride)
	n.flood()
	for i := range uint32(80) {
		expect(t, "the bytes are right", n.readsExactly(name, pack.Range{Offset: i * 10_000, Length: 10_000}), true)
	}
	expect(t, "reads", n.did(errorfs.OpFileReadAt), 4)
}

func TestOverlappingWindowsAndExcerptsGiveTheShardsBytes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		n := start(t, vfs.NewMem(), "/disks/a")
		name := n.put(rapid.SampledFrom([]int{3 * PageSize, 200_000, sectionSize + 100_000}).Draw(t, "size"))
		check(t, n.settle())
		n.volumes.forgetCopies(name, true)
		for range 6 {
			var reads sync.WaitGroup
			var right [3]bool
			for i := range right {
				ranges := drawRanges(t, len(n.held[name]))
				reads.Go(func() { right[i] = n.readsExactly(name, ranges...) })
			}
			reads.Wait()
			if right != [3]bool{true, true, true} {
				t.Fatalf("which reads were right: %v", right)
			}
			if rapid.Bool().Draw(t, "to flash") {
				n.forgetWindows()
			}
		}
		n.expectRanges(name, drawRanges(t, len(n.held[name]))...)
	})
}
