package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

const (
	// PackSize is the most that a pack holds, trailer included.
	PackSize = 16 << 20
	// packPatches bounds the patches in a pack, and so the packs that it depends on.
	packPatches = 1024

	// openFor is the longest that a pack waits to fill.
	openFor = 30 * time.Second
)

var errStopping = rpc.Errorf(rpc.Unavailable, "the node is stopping")

// RunID names blocks that will be read together, such as a stretch of one backup.
type RunID [16]byte

// Run says where blocks belong: with others of the same ID, in the order of their positions.
type Run struct {
	ID       RunID
	Position uint64
	// Admitted lets them use the room that the site keeps for its own hosts, but for Leave bytes.
	Admitted bool
	Leave    uint64
}

// Staged is blocks on their way into packs.
type Staged struct {
	writer *Writer
	parts  []*part
}

// part is as much of one call's blocks as fits in a pack. Their bytes are in shared, or else copied.
type part struct {
	blocks []pack.Block
	shared *buffer.Shared
	// release gives its memory back to the budget.
	release func()
	copied  []byte
	// counted is what it adds to the bytes from other sites that are staged.
	counted int64
	load
	position uint64
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// load is what counts against the limits of a pack.
type load struct{ size, patches, chunks int }

func loadOf(b block.Block) load {
	if patch.Is(b.Encoded) {
		return load{pack.MaxSealedSize(b), 1, len(b.Chunks)}
	}
	return load{size: pack.MaxSealedSize(b), chunks: len(b.Chunks)}
}

// packSizeWithin returns how large a node with that capacity lets its packs grow. Each must
// fit into the reserve with some to spare, or a full site could not copy what is live in it.
func packSizeWithin(capacity int64) int {
	if capacity == 0 {
		return PackSize
	}
	return int(min(PackSize, shard.ReserveWithin(capacity)/8*7))
}

// add adds more to l, if that is empty or a pack of that size has room for both.
func (l *load) add(more load, packSize int) bool {
	if l.size > 0 && (l.size+more.size > packSize || l.patches+more.patches > packPatches || miniature.Overfull(l.chunks+more.chunks)) {
		return false
	}
	l.size += more.size
	l.patches += more.patches
	l.chunks += more.chunks
	return true
}

// batch is parts that stay together, in one pack.
type batch struct {
	parts []*part
	load
	from cpu.Origin
	// handling says which room the pack may use.
	handling shard.Handling
	expiry   *time.Timer
}

// openKey has a run's blocks and its patches apart, since they never share a pack.
type openKey struct {
	run     RunID
	patches bool
}

// Writer gathers blocks into packs, and stores those on the site's nodes.
type Writer struct {
	roster   *roster.Roster
	stripes  *stripe.Stripes
	index    *index.Index
	activity *Activity
	capacity *Capacity
	locator  *Locator
	reader   *Reader
	nodes    *nodeCache

	// life bounds the writes, which outlive their callers because they are shared.
	life context.Context
	end  context.CancelFunc
	work sync.WaitGroup

	written writeMeter
	// copying is the bytes from other sites that are staged here.
	copying  atomic.Int64
	memory   *budget.Line
	packSize int

	mu sync.Mutex
	// open is the batches that may grow yet, and openSize their bytes.
	open     map[openKey]*batch
	openSize int
	// ready is the batches that wait for their turn, and inFlight counts the packs that have theirs.
	ready    []*batch
	inFlight int
	// inFlightSize is their bytes.
	inFlightSize int
}

// Pace holds a source of new blocks back while the index is behind with the packs that have been written.
func (w *Writer) Pace(ctx context.Context) error { return w.index.Pace(ctx) }

// Stage adds blocks from another site to their run's open pack, without looking for duplicates.
// It copies those that are not in shared, which may be nil, and waits only for memory. Nobody can find them
// until the pack is written: when it is full, at Flush, or after openFor. So runs are long on the disks, and packs few.
func (w *Writer) Stage(ctx context.Context, run Run, blocks []block.Block, shared *buffer.Shared) (*Staged, error) {
	if err := w.Pace(ctx); err != nil {
		return nil, err
	}
	if err := w.admitCopies(ctx, run, blocks); err != nil {
		return nil, err
	}
	return w.stage(ctx, cpu.Remote, blocks, shared, func(p *part) {
		p.position, p.counted = run.Position, int64(p.size)
		w.copying.Add(p.counted)
		w.addToRun(openKey{run.ID, p.patches > 0}, p, cpu.Remote)
	})
}

// Append is Stage for blocks of a stream that one of the site's own hosts is sending.
func (w *Writer) Append(ctx context.Context, run Run, blocks []block.Block) (*Staged, error) {
	return w.stage(ctx, cpu.Local, blocks, nil, func(p *part) {
		p.position = run.Position
		w.addToRun(openKey{run.ID, p.patches > 0}, p, cpu.Local)
	})
}

// HasRoom reports whether Stage would probably take that many bytes without waiting.
func (w *Writer) HasRoom(bytes int) bool { return w.memory.Free() >= 2*int64(bytes) }

// Flush sends the open packs of runs on their way. Small ones are joined.
func (w *Writer) Flush(runs ...RunID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, run := range runs {
		w.closeRun(openKey{run, false})
		w.closeRun(openKey{run, true})
	}
	w.boundOpen()
	w.dispatch()
}

// Wait returns once the blocks are fsynced with a spare and in the pack table, so a Have as
// of this node's applied position sees them. If it fails they may be stored all the same.
func (st *Staged) Wait(ctx context.Context) error {
	for _, p := range st.parts {
		select {
		case <-p.done:
			if p.err != nil {
				return p.err
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-st.writer.life.Done():
			return errStopping
		}
	}
	return nil
}

// Submit is Stage for a host's blocks, which leave at once. Small ones that arrive together share a pack.
func (w *Writer) Submit(ctx context.Context, blocks []block.Block, shared *buffer.Shared) (*Staged, error) {
	return w.submit(ctx, blocks, shared, batch{from: cpu.Local})
}

// Write submits blocks and waits for them.
func (w *Writer) Write(ctx context.Context, blocks []block.Block) error {
	return w.write(ctx, blocks, batch{from: cpu.Local})
}

// WriteReserved is Write for what a full site must still be able to store, in
// order to be collected or repaired. It may use the disks' reserve.
func (w *Writer) WriteReserved(ctx context.Context, blocks []block.Block) error {
	return w.write(ctx, blocks, batch{from: cpu.Remote, handling: shard.Handling{Reserve: true}})
}

// WriteFreeing is WriteReserved for what must be stored before deletes can free any room. It works even if other files have filled the disks.
func (w *Writer) WriteFreeing(ctx context.Context, blocks []block.Block) error {
	return w.write(ctx, blocks, batch{from: cpu.Remote, handling: shard.Handling{Reserve: true, Frees: true}})
}

func (w *Writer) write(ctx context.Context, blocks []block.Block, how batch) error {
	staged, err := w.submit(ctx, blocks, nil, how)
	if err != nil {
		return err
	}
	return staged.Wait(ctx)
}

func (w *Writer) submit(ctx context.Context, blocks []block.Block, shared *buffer.Shared, how batch) (*Staged, error) {
	return w.stage(ctx, how.from, blocks, shared, func(p *part) {
		b := how
		b.parts, b.load = []*part{p}, p.load
		w.enqueue(&b)
	})
}

// stage cuts blocks into parts, and calls place for each under the writer's lock.
func (w *Writer) stage(ctx context.Context, from cpu.Origin, blocks []block.Block, shared *buffer.Shared, place func(*part)) (*Staged, error) {
	w.activity.noteBusy()
	if slices.ContainsFunc(blocks, func(b block.Block) bool { return patch.Is(b.Encoded) }) {
		support, err := w.support(ctx, blocks) // now, while a patch's chunk is at hand
		if err != nil {
			return nil, err
		}
		blocks = slices.Concat(support.whole, support.patches)
	}
	staged := &Staged{writer: w}
	for _, run := range w.split(blocks) {
		size := pack.MaxSealedSize(run...)
		release, err := w.memory.Acquire(ctx, from.String(), int64(size))
		if err != nil {
			return nil, err
		}
		p := w.newPart(run, size, shared)
		p.release, staged.parts = release, append(staged.parts, p)
		w.mu.Lock()
		place(p)
		w.dispatch()
		w.mu.Unlock()
	}
	return staged, nil
}

func (w *Writer) newPart(blocks []block.Block, size int, shared *buffer.Shared) *part {
	p, inside := &part{load: load{size: size}, done: make(chan struct{})}, 0
	for _, b := range blocks {
		if shared.Contains(b.Encoded) {
			inside += len(b.Encoded)
		}
	}
	if 4*inside > 3*shared.Size() { // Otherwise the part would hold on to much more than it counts for.
		p.shared = shared.Retain()
		size -= inside
	}
	p.copied = buffer.Get(size)[:0]
	for _, b := range blocks {
		described, start := pack.Describe(b), len(p.copied)
		if !p.shared.Contains(b.Encoded) {
			p.copied = append(p.copied, b.Encoded...)
			described.Encoded = p.copied[start:]
		}
		p.blocks = append(p.blocks, described)
		p.patches += loadOf(b).patches
		p.chunks += len(b.Chunks)
		for _, c := range b.Chunks {
			w.nodes.consider(c) // The gate is about to read it.
		}
	}
	return p
}

// finish tells a part's caller what became of it.
func (w *Writer) finish(p *part, err error) {
	buffer.Put(p.copied)
	p.shared.Release()
	p.blocks, p.shared, p.copied, p.err = nil, nil, nil, err
	w.copying.Add(-p.counted)
	p.release()
	close(p.done)
}

// split cuts blocks and patches into runs that each fit in a pack.
func (w *Writer) split(blocks []block.Block) (runs [][]block.Block) {
	var open [2]struct { // by the patches in a block's load
		index int
		load
	}
	for _, b := range blocks {
		more := loadOf(b)
		run := &open[more.patches]
		if run.size == 0 || !run.add(more, w.packSize) {
			run.index, run.load = len(runs), more
			runs = append(runs, nil)
		}
		runs[run.index] = append(runs[run.index], b)
	}
	return runs
}

// addToRun, boundOpen and closeRun need the writer's lock.
func (w *Writer) addToRun(key openKey, p *part, from cpu.Origin) {
	b := w.open[key]
	if b == nil || !b.add(p.load, w.packSize) {
		w.closeRun(key)
		b = &batch{load: p.load, from: from}
		b.expiry = time.AfterFunc(openFor, func() { w.Flush(key.run) })
		w.open[key] = b
	}
	b.parts = append(b.parts, p)
	w.openSize += p.size
	w.boundOpen()
}

// boundOpen sends off enough of the packs that wait to fill for room always to come, even if the writer has only its floor.
func (w *Writer) boundOpen() {
	most := budget.Packing.Most() / 2
	if w.memory.Starved() {
		most = budget.Packing.Floor() / 4
	}
	for int64(w.openSize) > most {
		w.closeRun(w.largest())
	}
}

func (w *Writer) closeRun(key openKey) {
	if b := w.open[key]; b != nil {
		b.expiry.Stop()
		delete(w.open, key)
		w.openSize -= b.size
		w.enqueue(b)
	}
}

func (w *Writer) largest() (key openKey) {
	most := 0
	for k, b := range w.open {
		if b.size > most {
			key, most = k, b.size
		}
	}
	return key
}

// enqueue lets a host's batch pass those from other sites, of which there may be a backlog.
func (w *Writer) enqueue(b *batch) {
	at := slices.IndexFunc(w.ready, func(other *batch) bool { return other.from == cpu.Remote })
	if at < 0 || b.from == cpu.Remote {
		at = len(w.ready)
	}
	w.ready = slices.Insert(w.ready, at, b)
}
