package shard

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/pack"
)

func TestBadSectorsCostOnlyTheirPagesHoweverManyAndWhateverTheirError(t *testing.T) {
	for _, fault := range []error{syscall.EIO, syscall.ENODATA, syscall.EUCLEAN} {
		fs := &badSectors{FS: vfs.NewMem(), bad: func(string, int64) bool { return false }, err: fault}
		n := start(t, fs)
		name, other := n.put(800*PageSize), n.put(10_000)
		_, offset := n.locate(name)
		var want []uint32
		for page := uint32(3); page < 700; page += 7 {
			want = append(want, page)
		}
		fs.bad = func(path string, page int64) bool {
			there, _ := n.locate(name)
			return path == there && slices.Contains(want, uint32(page-offset/PageSize))
		}
		if r := n.read(name); r.Err != nil || !slices.Equal(r.Rotten, want) {
			t.Fatalf("%v: rotten: %v (%v)", fault, r.Rotten, r.Err)
		}
		n.expectRanges(other, pack.Range{Length: 10_000})
	}
}

func TestAnInspectionFindsRotInItsPagesAndNoOthers(t *testing.T) {
	for _, size := range []uint32{3*PageSize + 5, 3 << 20} {
		n := start(t, vfs.NewMem())
		name := n.put(int(size))
		path, offset := n.locate(name)
		at := size - PageSize
		n.rewrite(path, func(file []byte) []byte { file[offset+int64(at)]++; return file })
		var wants []Want
		for _, r := range []pack.Range{{Offset: 10, Length: at - PageSize}, {Offset: at - 1, Length: 2}, {Offset: size - 1, Length: 1}} {
			wants = append(wants, Want{Name: name, Size: size, Ranges: []pack.Range{r}})
		}
		good := must(n.Inspect(t.Context(), wants, false))(t)
		if want := []bool{true, false, size%PageSize != 0}; !slices.Equal(good, want) {
			t.Fatalf("%d bytes: good is %v, want %v", size, good, want)
		}
	}
}
