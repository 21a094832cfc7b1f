package shard

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"meshvault/internal/format/pack"
	"meshvault/internal/sample"
)

func check(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var name = Name{Pack: pack.ID{0xf1, 2}, Stamp: 77, Nonce: 5}

// stored returns what a power cut leaves of a disk that has just stored data.
func stored(t rapid.TB, data []byte) *Disk {
	fs := vfs.NewCrashableMem()
	d, err := Open(fs, "/shards", 0)
	check(t, err)
	check(t, d.Put(name, Label{}, data, Handling{}))
	return &Disk{fs: fs.CrashClone(vfs.CrashCloneCfg{}), dir: "/shards"}
}

func rewrite(t rapid.TB, d *Disk, n Name, change func([]byte) []byte) {
	f, err := d.fs.Open(d.path(name))
	check(t, err)
	file, err := io.ReadAll(f)
	check(t, errors.Join(err, f.Close()))
	f, err = d.fs.Create(d.path(n), vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.Write(change(file))
	check(t, errors.Join(err, f.Close()))
}

func TestAnyRangesReadBackAfterAPowerCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := sample.Noise(0, rapid.IntRange(1, 10*PageSize).Draw(t, "size"))
		cuts := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(0, len(data)), 2, 10, rapid.ID).Draw(t, "cuts")))
		var ranges []pack.Range
		var want [][]byte
		for i := 1; i < len(cuts); i += rapid.IntRange(1, 2).Draw(t, "step") {
			ranges, want = append(ranges, pack.Range{Offset: uint32(cuts[i-1]), Length: uint32(cuts[i] - cuts[i-1])}), append(want, data[cuts[i-1]:cuts[i]])
		}
		reading, err := stored(t, data).Read(name, uint32(len(data)), ranges)
		if err != nil || !reading.Good() || !slices.EqualFunc(reading.Parts, want, bytes.Equal) {
			t.Fatalf("read %d parts, rotten %v (%v)", len(reading.Parts), reading.Rotten, err)
		}
	})
}

func TestEveryFlippedByteAndEveryCutIsFound(t *testing.T) {
	const size = 2*PageSize + 100
	rapid.Check(t, func(t *rapid.T) {
		d, at := stored(t, sample.Noise(0, size)), int(FileSize(size))-1-rapid.IntRange(0, int(FileSize(size))-1).Draw(t, "from the end")
		cut := rapid.Bool().Draw(t, "cut")
		rewrite(t, d, name, func(file []byte) []byte {
			if file[at]++; cut {
				return file[:at]
			}
			return file
		})
		if good, err := d.Verify(name, size); good || err != nil {
			t.Fatalf("good: %v (%v)", good, err)
		}
		reading, err := d.Read(name, size, []pack.Range{{Length: size}})
		if err != nil || !cut && at < size && !slices.Equal(reading.Rotten, []uint32{uint32(at / PageSize)}) {
			t.Fatalf("rotten: %v (%v)", reading.Rotten, err)
		}
	})
}

func TestAFileUnderAnotherNameIsRotten(t *testing.T) {
	d, other := stored(t, sample.Noise(0, 100)), Name{Pack: name.Pack, Stamp: 77, Nonce: 6}
	rewrite(t, d, other, slices.Clone)
	for n, want := range map[Name]bool{name: true, other: false, {}: false} {
		if good, err := d.Verify(n, 100); good != want || err != nil {
			t.Errorf("%v: good is %v (%v)", n, good, err)
		}
	}
}

func TestTheReserveIsOnlyForThoseWhoAskForIt(t *testing.T) {
	d, err := Open(vfs.NewMem(), "shards", 100_000)
	check(t, err)
	check(t, d.Put(name, Label{}, sample.Noise(0, 85_000), Handling{}))
	check(t, d.Put(name, Label{}, sample.Noise(0, 85_000), Handling{})) // delivered twice
	if err := d.Put(Name{}, Label{}, sample.Noise(0, 10_000), Handling{}); !errors.Is(err, ErrFull) {
		t.Fatalf("got %v", err)
	}
	check(t, d.Put(Name{}, Label{}, sample.Noise(0, 10_000), Handling{Reserve: true}))
	if err := d.Put(Name{Nonce: 1}, Label{}, sample.Noise(0, 10_000), Handling{Reserve: true}); !errors.Is(err, ErrFull) {
		t.Fatalf("got %v", err)
	}
	check(t, errors.Join(d.Remove(Name{}), d.Remove(Name{})))
	files, err := d.List(FolderOf(name.Pack))
	if err != nil || len(files) != 1 || files[name] != FileSize(85_000) || d.Space().Used != files[name] {
		t.Fatalf("listed %v, using %d (%v)", files, d.Space().Used, err)
	}
}

func FuzzParseName(f *testing.F) {
	f.Add(name.String())
	f.Fuzz(func(t *testing.T, file string) {
		if n, ok := parseName(file); ok != (n.String() == file) {
			t.Fatalf("%q parsed as %v", file, n)
		}
	})
}
