package overlay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/nbd"
)

const sector = 512

// memoryDisk is a base. Each read first calls reading, if that is set.
type memoryDisk struct {
	data    []byte
	reading func()
}

func (d memoryDisk) Size() int64 { return int64(len(d.data)) }

func (d memoryDisk) ReadAt(_ context.Context, p []byte, offset int64) error {
	if d.reading != nil {
		d.reading()
	}
	copy(p, d.data[offset:offset+int64(len(p))])
	return nil
}

func (memoryDisk) Status(_ context.Context, from, to int64) ([]nbd.Extent, error) {
	return []nbd.Extent{{Offset: from, Length: to - from}}, nil
}

var errNoPower = errors.New("the power is cut")

// fragileFile loses its power after so many steps.
type fragileFile struct {
	now, synced []byte
	steps       int
}

func (f *fragileFile) step(do func()) error {
	if f.steps--; f.steps < 0 {
		return errNoPower
	}
	do()
	return nil
}

func grown(b []byte, size int) []byte { return append(b, make([]byte, max(0, size-len(b)))...) }

func (f *fragileFile) ReadAt(p []byte, offset int64) (int, error) {
	if n := copy(p, f.now[min(int(offset), len(f.now)):]); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (f *fragileFile) WriteAt(p []byte, offset int64) (int, error) {
	return len(p), f.step(func() {
		f.now = grown(f.now, int(offset)+len(p))
		copy(f.now[offset:], p)
	})
}

func (f *fragileFile) Truncate(n int64) error {
	return f.step(func() { f.now = grown(f.now, int(n))[:n] })
}
func (f *fragileFile) Punch(at, n int64) error   { return f.step(func() { clear(f.now[at : at+n]) }) }
func (f *fragileFile) Sync() error               { return f.step(func() { f.synced = slices.Clone(f.now) }) }
func (*fragileFile) NextData(offset int64) int64 { return offset }
func (*fragileFile) Close() error                { return nil }

// lose keeps a random half of what was not synced.
func (f *fragileFile) lose(r *rand.Rand) {
	if r.IntN(2) == 0 {
		f.synced = grown(f.synced, len(f.now))[:len(f.now)]
	}
	f.now = grown(f.now, len(f.synced))
	for at := 0; at < len(f.synced); at += sector {
		if r.IntN(2) == 0 {
			copy(f.synced[at:min(at+sector, len(f.synced))], f.now[at:])
		}
	}
	f.now = slices.Clone(f.synced)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// contents reads the whole disk, and checks its map of zeros.
func contents(t *testing.T, o *Overlay) []byte {
	t.Helper()
	data := bytes.Repeat([]byte{0xee}, int(o.Size()))
	must(t, o.ReadAt(t.Context(), data[:777], 0))
	must(t, o.ReadAt(t.Context(), data[777:], 777))
	extents, err := o.Status(t.Context(), 0, o.Size())
	must(t, err)
	for _, x := range extents {
		if x.Flags&nbd.Zero != 0 && slices.Max(data[x.Offset:][:x.Length]) != 0 {
			t.Fatalf("%+v has data", x)
		}
	}
	return data
}

// work changes the disk until the power fails. It returns each version since the last flush.
func work(t *testing.T, r *rand.Rand, o *Overlay) [][]byte {
	t.Helper()
	versions := [][]byte{contents(t, o)}
	for {
		next, from := slices.Clone(versions[len(versions)-1]), r.Int64N(o.Size())
		from -= from % blockSize * r.Int64N(2)
		part := next[from:min(o.Size(), from+[]int64{1 + r.Int64N(3*blockSize), blockSize}[r.IntN(2)])]
		var err error
		switch r.IntN(4) {
		case 0:
			if err = o.Flush(); err == nil {
				versions = nil
			}
		case 1:
			clear(part)
			err = o.Zero(t.Context(), from, int64(len(part)))
		default:
			copy(part, bytes.Repeat([]byte{byte(2 + r.IntN(200))}, len(part)))
			err = o.WriteAt(t.Context(), part, from)
		}
		if versions = append(versions, next); errors.Is(err, errNoPower) {
			return versions
		}
		if must(t, err); !bytes.Equal(contents(t, o), next) {
			t.Fatal("the disk does not read as it was written")
		}
	}
}

func TestAPowerCutLeavesWhatWasFlushedOrWrittenSince(t *testing.T) {
	base := memoryDisk{data: bytes.Repeat([]byte{1}, 9*blockSize+100)}
	for seed := range uint64(400) {
		r, f, versions := rand.New(rand.NewPCG(seed, 0)), &fragileFile{}, [][]byte{base.data}
		for boot := range 4 {
			f.steps = r.IntN(20)
			if o, err := load(f, int64(len(f.now)), "disk", fmt.Sprint("boot ", boot), base); !errors.Is(err, errNoPower) {
				must(t, err)
				for i, b := range contents(t, o) {
					if !slices.ContainsFunc(versions, func(v []byte) bool { return v[i] == b }) {
						t.Fatalf("seed %d: byte %d is %d, which was neither flushed nor written since", seed, i, b)
					}
				}
				versions = work(t, r, o)
			}
			f.lose(r)
		}
	}
}

// The server dies at any step, and now and then the host does too. With no name for its boot, the overlay flushes each write.
func TestTheDeathOfTheServerLosesNoWriteThatWasAnswered(t *testing.T) {
	base := memoryDisk{data: bytes.Repeat([]byte{1}, 9*blockSize+100)}
	for seed := range uint64(400) {
		r, f, versions := rand.New(rand.NewPCG(seed, 1)), &fragileFile{}, [][]byte{base.data}
		boot := []string{"", "a", "a", "a"}[seed%4]
		for range 6 {
			f.steps = r.IntN(40)
			if o, err := load(f, int64(len(f.now)), "disk", boot, base); !errors.Is(err, errNoPower) {
				must(t, err)
				for i, b := range contents(t, o) {
					if !slices.ContainsFunc(versions, func(v []byte) bool { return v[i] == b }) {
						t.Fatalf("seed %d: byte %d is %d, so a write is lost", seed, i, b)
					}
				}
				if versions = work(t, r, o); r.IntN(4) == 0 {
					f.lose(r)
					boot += boot
				} else {
					versions = versions[max(0, len(versions)-2):] // Only the last request got no answer.
				}
			}
		}
	}
}

func TestAWriteAcrossPagesOfStatesOutlastsTheServer(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "overlay"), bytes.Repeat([]byte{7}, 11*blockSize)
	const offset = (3*pageBlocks - 5) * blockSize
	o, err := Open(path, "disk", vastDisk{})
	must(t, err)
	must(t, errors.Join(o.WriteAt(t.Context(), want, offset), o.file.Close()))
	o, err = Open(path, "disk", vastDisk{})
	must(t, err)
	got := make([]byte, len(want))
	if must(t, errors.Join(o.ReadAt(t.Context(), got, offset), o.Close())); !bytes.Equal(got, want) {
		t.Error("the write is lost")
	}
}

func TestNoFlushSucceedsAfterASyncHasFailed(t *testing.T) {
	f := &fragileFile{steps: 100}
	o, err := load(f, 0, "disk", "boot", memoryDisk{data: make([]byte, blockSize)})
	must(t, err)
	for _, f.steps = range []int{0, 100} {
		if o.Flush() == nil {
			t.Error("the flush succeeded")
		}
	}
}

func TestWritesToOneBlockAtOnceAllLast(t *testing.T) {
	var reading, writers sync.WaitGroup
	reading.Add(blockSize / sector)
	o, err := load(&fragileFile{steps: 100}, 0, "disk", "boot", memoryDisk{make([]byte, blockSize), func() {
		reading.Done()
		reading.Wait()
	}})
	must(t, err)
	want := bytes.Repeat([]byte{1}, blockSize)
	for at := int64(0); at < blockSize; at += sector {
		writers.Go(func() { _ = o.WriteAt(t.Context(), want[:sector], at) })
	}
	if writers.Wait(); !bytes.Equal(contents(t, o), want) {
		t.Error("a write is lost")
	}
}

// vastDisk is a terabyte of zeros.
type vastDisk struct{ memoryDisk }

func (vastDisk) Size() int64 { return 1 << 40 }

func (vastDisk) ReadAt(_ context.Context, p []byte, _ int64) error {
	clear(p)
	return nil
}

func TestAnOverlayOpensOnlyWholeAloneAndOnItsOwnDisk(t *testing.T) {
	path, name := filepath.Join(t.TempDir(), "overlay"), strings.Repeat("long", 200)
	refused := func(name, why string) {
		t.Helper()
		if _, err := Open(path, name, vastDisk{}); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("the error is %v, not %q", err, why)
		}
	}
	o, err := Open(path, name, vastDisk{})
	must(t, err)
	const offset = 1<<39 - 2
	must(t, o.WriteAt(t.Context(), []byte("kept"), offset))
	refused(name, "in use")
	must(t, o.Close())
	refused(name+"er", "has the writes to")
	o, err = Open(path, name, vastDisk{})
	must(t, err)
	got := make([]byte, 4)
	if must(t, o.ReadAt(t.Context(), got, offset)); string(got) != "kept" {
		t.Errorf("read %q", got)
	}
	must(t, o.Close())
	must(t, os.Truncate(path, 1<<30))
	refused(name, "damaged")
}

// The storage drops out and is mounted again in the same boot. It has the tail, and none of the unflushed blocks.
func TestATailThatOutlastsItsBlocksSpoilsNothing(t *testing.T) {
	base, f := memoryDisk{data: bytes.Repeat([]byte{1}, 3*blockSize+100)}, &fragileFile{steps: 100}
	o, err := load(f, 0, "disk", "boot", base)
	must(t, err)
	must(t, errors.Join(o.WriteAt(t.Context(), []byte{2}, 0), o.Flush()))
	want := contents(t, o)
	must(t, o.WriteAt(t.Context(), bytes.Repeat([]byte{3}, 2*blockSize), blockSize+50))
	copy(f.now[:o.tail()], f.synced)
	o, err = load(f, int64(len(f.now)), "disk", "boot", base)
	if must(t, err); !bytes.Equal(contents(t, o), want) {
		t.Error("the disk has bytes that nobody wrote")
	}
}

func TestWrittenZerosAreNotTakenForALostBlock(t *testing.T) {
	base := memoryDisk{data: bytes.Repeat([]byte{1}, 4*blockSize+100)}
	want := make([]byte, len(base.data))
	want[2*blockSize] = 3
	for steps := range 10 {
		f := &fragileFile{steps: 100}
		o, err := load(f, 0, "disk", "boot", base)
		must(t, err)
		must(t, o.WriteAt(t.Context(), bytes.Repeat([]byte{2}, len(want)), 0))
		f.steps = steps
		answered := o.WriteAt(t.Context(), want, 0) == nil
		f.steps = 100
		o, err = load(f, int64(len(f.now)), "disk", "boot", base)
		must(t, err)
		if got := contents(t, o); slices.Contains(got, 1) || answered && !bytes.Equal(got, want) {
			t.Errorf("a server that died after %d steps has lost a write", steps)
		}
	}
}
