package content

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

const (
	// A stream is read a window at a time, and has at most windowsAtOnce in work.
	windowSize, windowsAtOnce = 2 << 20, 8
	// leastBased is the smallest object for which a base is worth the search.
	leastBased = 8 << 10
	// baseReach is how far beyond its own place in the base a stream looks for data that has moved.
	baseReach = 256 << 20
)

// Source is a stream to stage.
type Source struct {
	Bucket bucket.ID
	Size   int64
	Data   io.Reader
	// At is where it is meant to go, and Sealed a recent state of that bucket. They
	// serve to find the object from which it derives, so wrong or zero ones only cost bytes.
	At     bucket.Place
	Sealed tree.State
	// Announce may be nil.
	Announce Announce
}

// Announce is told of blocks that are about to be added to the site, and whether their stream has yet to end.
type Announce = func(blocks []block.Block, unfinished bool) error

// Stage stores the bytes of a stream, and offers them to the other sites meanwhile. It returns
// how many bytes that has added to the site, after compression and before coding, even if it fails.
func (s *Store) Stage(ctx context.Context, src Source) (held *Held, added uint64, err error) {
	st := &stream{aligned: make(chan struct{})}
	close(st.aligned)
	var ended time.Time
	began := clock.Now()
	held, added, err = s.write(ctx, src.Bucket.Owner, func(w *writer) (Ref, error) {
		st.writer, w.source, w.share = w, &src, reserveShare(&src)
		st.follow(&src)
		if err := st.read(&src); err != nil {
			return Ref{}, err
		}
		ended = time.Now()
		<-st.aligned
		return st.builder.Finish()
	})
	if err == nil && src.Size > 0 {
		held.Owner, held.sent = src.Bucket.Owner, began
		// Only about one window is still in work when a stream ends.
		windows := (src.Size + windowSize - 1) / windowSize
		s.times.Pad(ctx, ended, int(src.Size/windows), int(st.lacked.Load()/windows))
	}
	return held, added, err
}

// stream is one Stage under way. The caller's goroutine reads and cuts, a second feeds the source's hash, and each window
// then has a goroutine of its own that names its chunks, waits its turn to align it, and stores it.
type stream struct {
	*writer
	// aligned is closed once all windows so far have had their turn at the fields below.
	aligned chan struct{}
	aligner *manifest.Aligner
	builder *manifest.FileBuilder
	// compressed says that the object has a base or is large enough for other sites to seek one, and is of a kind that sites can open.
	compressed bool
}

// follow finds the stream's base.
func (st *stream) follow(src *Source) {
	nodes := st.chunks.Lenient.Nodes()
	size := src.Size
	if src.At.Part > 0 {
		size = 0
	}
	var base tree.Item
	if src.Size >= leastBased && st.replicator.HasPeers() { // A lone site searches for no deltas.
		base = src.Sealed.Similar(st.ctx, nodes, src.At.Key, size)
	}
	st.baseIsCopied = sync.OnceValue(func() bool {
		copied := tree.State{Root: st.gate.Copied(st.ctx, new(src.Sealed.Seal(src.Bucket)))}
		return copied.Root == src.Sealed.Root || copied.Similar(st.ctx, nodes, src.At.Key, size).Content.Equal(base.Content)
	})
	old := &manifest.Entry{Type: manifest.File, Content: base.Content}
	var outline *manifest.Outline
	if src.At.Part == 0 && base.Size <= src.Size+baseReach {
		outline, _ = manifest.ReadOutline(st.ctx, nodes, old) // Without one, nodes travel whole.
	}
	st.aligner = manifest.AlignWithin(st.ctx, nodes, old, uint64(offsetIn(base.Object, src)), uint64(src.Size), baseReach)
	st.builder, st.compressed = manifest.NewFileBuilder(outline, st.emit), old.Size > 0 || src.Size >= 2*chunk.MinCut
}

// offsetIn returns where a stream would begin in its base. A client cuts an object into parts as it did the last.
func offsetIn(base bucket.Object, src *Source) int64 {
	part := max(src.At.Part, 1)
	if offset, _, err := base.PartRange(part); err == nil {
		return offset
	}
	return min(int64(part-1)*src.Size, base.Size)
}

// window is a stretch of a stream that has been cut.
type window struct {
	// fresh are the bytes that no earlier window had.
	fresh    []byte
	parts    [][]byte
	position uint64
	release  func()
}

func (st *stream) read(src *Source) error {
	data, hashed := src.Data.(bucket.Hashed)
	if !hashed || src.Size <= windowSize {
		return st.cut(src, st.start)
	}
	hash, windows := data.DelegateHash(), make(chan window, 1)
	var hashing sync.WaitGroup
	defer hashing.Wait()
	defer close(windows)
	hashing.Go(func() {
		for w := range windows {
			_, _ = hash.Write(w.fresh) // It never fails.
			st.start(w)
		}
	})
	return st.cut(src, func(w window) { windows <- w })
}

func (st *stream) cut(src *Source, next func(window)) error {
	var rest []byte // the uncut end of the last window
	for size, left := src.Size, src.Size; left > 0; {
		data, n, release, err := st.receive(src, &rest, left)
		if err != nil {
			return err
		}
		if left == size {
			st.compressed = st.compressed && isCompressed(src.At, data)
		}
		left -= int64(n)
		parts, uncut := chunk.Split(data, left == 0)
		rest = append(rest[:0], uncut...)
		next(window{data[len(data)-n:], parts, uint64(size - left), release})
	}
	return nil
}

// receive returns a window's bytes: rest, and then n more of those that are left in the stream.
func (st *stream) receive(src *Source, rest *[]byte, left int64) (data []byte, n int, release func(), err error) {
	had := len(*rest)
	count := int(min(left+int64(had), windowSize))
	free := st.writing.tryTake(int64(count))
	if free == nil {
		if count = min(count, ownMemory); cap(*rest) < count {
			*rest = append(make([]byte, 0, count), *rest...)
		}
		*rest = (*rest)[:count]
		if _, err = io.ReadFull(src.Data, (*rest)[had:]); err == nil {
			free, err = st.writing.take(st.ctx, src.Bucket.Owner, int64(count))
		}
		if err != nil {
			return nil, 0, nil, err
		}
	}
	window := buffer.Get(count)
	release = func() {
		buffer.Put(window)
		free()
	}
	_, err = io.ReadFull(src.Data, window[copy(window, *rest):])
	if err := cmp.Or(err, st.ctx.Err()); err != nil {
		release()
		return nil, 0, nil, err
	}
	return window, count - had, release, nil
}

// start begins to store the stream's next window.
func (st *stream) start(w window) {
	turn, done := st.aligned, make(chan struct{})
	st.aligned = done
	st.work.Go(func() error {
		defer w.release()
		pieces := st.name(w.parts, len(w.fresh))
		<-turn
		err := st.align(pieces)
		close(done)
		if err != nil {
			return err
		}
		return st.put(pieces, w.position)
	})
}

// isCompressed reports whether a stream with that start is of a kind that sites can open. A later part has no header to tell by.
func isCompressed(at bucket.Place, start []byte) bool {
	if at.Part > 1 {
		return archive.LooksCompressed(at.Key)
	}
	return len(start) >= archive.LeastSize && archive.Opens(start)
}

func (st *stream) name(parts [][]byte, size int) []piece {
	pieces := make([]piece, len(parts))
	st.chunks.CPU.Compute(cpu.Local, size, func() {
		for i, part := range parts {
			pieces[i].Chunk = chunk.New(part)
		}
	})
	return pieces
}

// align adds pieces to the object's extents, and gives them their hints.
func (st *stream) align(pieces []piece) error {
	for i := range pieces {
		p := &pieces[i]
		x := extentOf(p.Chunk)
		if err := st.builder.Add(x); err != nil {
			return err
		}
		p.like, p.inBase = st.aligner.Align(x)
		p.guessed, p.compressed = st.aligner.Adrift(), st.compressed
	}
	return nil
}

func extentOf(c chunk.Chunk) manifest.Extent {
	return manifest.Extent{Name: c.Name, Size: uint64(len(c.Data)), Cut: manifest.CutOf(c.Data)}
}
