package image

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/upload"
	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/internal/sample"
)

const block = 4096

// memory is an export with a flag for each block.
type memory struct {
	data        []byte
	zero, dirty []bool
	// broken, if not zero, is an offset that can't be read.
	broken int64
	read   atomic.Int64
}

func newMemory(size int) *memory {
	n := (size + block - 1) / block
	return &memory{data: make([]byte, size), zero: slices.Repeat([]bool{true}, n), dirty: make([]bool, n)}
}

func (m *memory) Size() int64   { return int64(len(m.data)) }
func (*memory) Has(string) bool { return true }

func (m *memory) ReadAt(p []byte, at int64) (int, error) {
	if at < m.broken && m.broken < at+int64(len(p)) {
		return 0, nbd.Errno(5)
	}
	m.read.Add(int64(len(p)))
	return copy(p, m.data[at:]), nil
}

func (m *memory) Status(context string, from, to int64) iter.Seq2[nbd.Extent, error] {
	marks, flag := m.dirty, uint32(nbd.Dirty)
	if context == nbd.Allocation {
		marks, flag = m.zero, nbd.Zero
	}
	return func(yield func(nbd.Extent, error) bool) {
		for at := from; at < to; at = at/block*block + block {
			x := nbd.Extent{Offset: at, Length: min(to, at/block*block+block) - at}
			if marks[at/block] {
				x.Flags = flag
			}
			if !yield(x, nil) {
				return
			}
		}
	}
}

// write fills some blocks with noise, or discards them.
func (m *memory) write(first, count int, seed uint64, discard bool) {
	for i := first; i < min(first+count, len(m.zero)); i++ {
		data := make([]byte, block)
		if m.zero[i], m.dirty[i] = discard, true; !discard {
			data = sample.Noise(seed+uint64(i), block)
		}
		copy(m.data[i*block:], data)
	}
}

// store is a site that takes every upload.
type store struct {
	mu          sync.Mutex
	chunks      chunk.Map
	asked, made int
	turn        uint64
}

func (s *store) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked += len(names)
	return s.chunks.Get(ctx, names)
}

func (s *store) emit(n manifest.Node) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.chunks.Add(n.Data)
	s.made++
	return nil
}

func (s *store) update(ctx context.Context, export Export, old manifest.Content) (manifest.Content, error) {
	entry := &manifest.Entry{Type: manifest.File, Content: old}
	entry.SetDiskNote(manifest.DiskNote{Turn: s.turn})
	s.turn++
	u := Update{Disk: &Disk{Export: export}, Old: entry, Nodes: s, Emit: s.emit, Verified: new(atomic.Uint64)}
	u.Cut = func(r io.Reader, pick func([]chunk.Chunk, bool) []upload.Piece) error {
		data, err := io.ReadAll(r)
		parts, _ := chunk.Split(data, true)
		for _, part := range parts {
			for _, piece := range pick([]chunk.Chunk{chunk.New(part)}, false) {
				_ = s.emit(manifest.Node{Chunk: piece.Chunk})
			}
		}
		return err
	}
	return u.Run(ctx)
}

// save brings old up to date, checks the result, and starts a new bitmap.
func (s *store) save(t *testing.T, m *memory, old manifest.Content) manifest.Content {
	t.Helper()
	if old.Size == 0 {
		old = manifest.Content{Size: uint64(m.Size()), Extents: []manifest.Extent{{Size: uint64(m.Size())}}}
	}
	content, err := s.update(t.Context(), m, old)
	if err != nil {
		t.Fatal(err)
	}
	got := make([]byte, content.Size)
	for span, err := range manifest.Extents(t.Context(), s, &manifest.Entry{Type: manifest.File, Content: content}, 0, content.Size) {
		if err != nil {
			t.Fatal(err)
		}
		copy(got[span.Offset:], s.chunks[span.Name])
	}
	if !bytes.Equal(got, m.data) {
		t.Fatal("the saved disk differs")
	}
	clear(m.dirty)
	return content
}

func TestAnyWritesGiveTheDisksBytes(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		m, s := newMemory(1+rng.IntN(1<<(10+rng.IntN(15)))), &store{chunks: chunk.Map{}}
		var content manifest.Content
		for range 6 {
			for range rng.IntN(30) {
				m.write(rng.IntN(len(m.zero)), 1+rng.IntN(1<<rng.IntN(11)), rng.Uint64(), rng.IntN(4) == 0)
			}
			content = s.save(t, m, content)
		}
	}
}

func TestALongChangeIsReadInParts(t *testing.T) {
	m, s := newMemory(maxRewrite+1<<20), &store{chunks: chunk.Map{}}
	var content manifest.Content
	for night := range uint64(2) { // over a hole, and then over chunks
		m.write(1, len(m.zero), night<<32, false)
		content = s.save(t, m, content)
	}
}

func TestAFailedReadFailsTheUpdate(t *testing.T) {
	m, s := newMemory(16<<20), &store{chunks: chunk.Map{}}
	old := s.save(t, m, manifest.Content{})
	for i := range 100 {
		m.write(40*i, 1, 1, false)
	}
	m.broken = 40*block + 1
	if _, err := s.update(t.Context(), m, old); !errors.Is(err, nbd.Errno(5)) {
		t.Error(err)
	}
}

// The disk has holes, and a guest that writes each night. The change may come in any turn.
func TestThirtyNightsFindAnyUnlistedChange(t *testing.T) {
	for seed := range uint64(60) {
		rng, m, s := rand.New(rand.NewPCG(seed, 1)), newMemory(1500*block+int(seed)), &store{chunks: chunk.Map{}}
		m.write(0, 100, 1, false)
		m.write(400, 500, 2, false)
		m.write(1200, 100, 3, false)
		content := s.save(t, m, manifest.Content{})
		s.turn = rng.Uint64N(100)
		at := []int{0, len(m.data) - 1, 600 * block, 100 * block, rng.IntN(len(m.data))}[min(seed, 4)]
		if m.data[at]++; seed%2 == 0 && !m.zero[at/block] {
			m.write(at/block, 1, 0, true)
		} else {
			m.zero[at/block] = false
		}
		clear(m.dirty)
		var err error
		for night := 0; night < turns && err == nil; night++ {
			m.write((at/block+500+rng.IntN(500))%len(m.zero), 1, rng.Uint64(), false)
			content, err = s.update(t.Context(), m, content)
			clear(m.dirty)
		}
		if found, ok := errors.AsType[UnlistedError](err); !ok || int(found.From)/block > at/block || int(found.To) < at/block*block {
			t.Errorf("seed %d: a change at %d gives %v", seed, at, err)
		}
	}
}

func TestANightVerifiesNoMoreThanAThirtieth(t *testing.T) {
	m, s := newMemory(30<<20), &store{chunks: chunk.Map{}}
	m.write(0, len(m.zero), 1, false)
	content := s.save(t, m, manifest.Content{})
	for range turns + 1 {
		m.read.Store(0)
		if _, err := s.update(t.Context(), m, content); err != nil || m.read.Load() < 1<<20 || m.read.Load() > 1<<20+3*4*chunk.MinCut {
			t.Errorf("turn %d read %d bytes: %v", s.turn, m.read.Load(), err)
		}
	}
}

func TestAnyNightFindsThatTheEndWasCutOff(t *testing.T) {
	for name, after := range map[string]func(*memory){
		"a hole": func(*memory) {},
		"zeros":  func(m *memory) { m.write(6000, 2000, 0, true); clear(m.zero[6000:]) },
		"data":   func(m *memory) { m.write(7000, 100, 1, false) },
	} {
		m, s := newMemory(8000*block), &store{chunks: chunk.Map{}}
		m.write(0, 6000, 1, false)
		after(m)
		old := s.save(t, m, manifest.Content{})
		m.write(5999, 8000, 0, true)
		clear(m.dirty)
		m.write(7000, 100, 2, false)
		if _, err := s.update(t.Context(), m, old); !errors.As(err, new(UnlistedError)) {
			t.Errorf("before %s: %v", name, err)
		}
	}
}

// racing first says that all is zeros.
type racing struct {
	*memory
	asked atomic.Bool
}

func (r *racing) Status(context string, from, to int64) iter.Seq2[nbd.Extent, error] {
	if context == nbd.Allocation && !r.asked.Swap(true) {
		return newMemory(len(r.data)).Status(context, from, to)
	}
	return r.memory.Status(context, from, to)
}

func TestAHoleMustBeReportedTwice(t *testing.T) {
	m, s := newMemory(8*block), &store{chunks: chunk.Map{}}
	old := s.save(t, m, manifest.Content{})
	m.write(0, 8, 1, false)
	if got, err := s.update(t.Context(), &racing{memory: m}, old); err != nil || got.Extents[0].Name != chunk.Sum(m.data) {
		t.Error(got, err)
	}
}

// huge has the same bytes in every chunk, and a few dirty blocks.
type huge struct {
	size  int64
	dirty []int64
	read  atomic.Int64
}

func (h *huge) Size() int64           { return h.size }
func (*huge) Has(context string) bool { return context != nbd.Allocation }

func (h *huge) ReadAt(p []byte, _ int64) (int, error) {
	clear(p)
	h.read.Add(int64(len(p)))
	return len(p), nil
}

func (h *huge) Status(string, int64, int64) iter.Seq2[nbd.Extent, error] {
	return func(yield func(nbd.Extent, error) bool) {
		end := int64(0)
		for _, at := range h.dirty {
			yield(nbd.Extent{Offset: end, Length: at - end}, nil)
			yield(nbd.Extent{Offset: at, Length: 64 << 10, Flags: nbd.Dirty}, nil)
			end = at + 64<<10
		}
	}
}

func TestWorkFollowsTheChangeAndNotTheDisk(t *testing.T) {
	const extents, size, changes = 1 << 20, 65000, 20
	s, rng := &store{chunks: chunk.Map{}}, rand.New(rand.NewPCG(1, 1))
	builder, name := manifest.NewFileBuilder(nil, s.emit), chunk.Sum(make([]byte, size))
	for range extents {
		_ = builder.Add(manifest.Extent{Name: name, Size: size, Cut: rng.Uint32()})
	}
	old, _ := builder.Finish()
	disk, nodes := &huge{size: extents * size}, s.made
	for i := range int64(changes) {
		disk.dirty = append(disk.dirty, (1+i)<<31)
	}
	if _, err := s.update(t.Context(), disk, old); err != nil {
		t.Fatal(err)
	}
	if made := s.made - nodes; s.asked > 15*changes+nodes/turns+8 || made > 8*changes || disk.read.Load() > 3*changes*64<<10+disk.size/turns {
		t.Errorf("of %d nodes it asked for %d, made %d nodes and chunks, and read %d bytes", nodes, s.asked, made, disk.read.Load())
	}
}
