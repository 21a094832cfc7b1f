package content

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
)

const (
	// mostSeen bounds the names by which a writer knows the repeats in its object, until the index does.
	mostSeen = 4096
	// nodesTogether is how many manifest nodes a writer gathers before it stores them.
	nodesTogether = 32
)

// piece is a chunk with what is known of its past.
type piece struct {
	chunk.Chunk
	// like are its delta bases, and guessed says that they go by offset alone.
	like    []chunk.Name
	guessed bool
	// inBase says that the object's base has this very chunk.
	inBase bool
	// compressed says that other sites may prefer to fetch it once they know its whole object.
	compressed bool
}

// writer stores the chunks of one object, in packs of their own if they are many.
type writer struct {
	*Store
	ctx  context.Context
	fail context.CancelCauseFunc
	// backup is the key of its pin, under which its chunks are offered.
	backup record.Key
	owner  string
	run    store.RunID
	// baseIsCopied reports whether another site lists the object's base. It is set if any piece is inBase.
	baseIsCopied func() bool
	// source is nil unless the object is a stream.
	source *Source
	// share is the object's reserveShare.
	share float64
	// work is what may still call put, and writes what waits for the disks.
	work   errgroup.Group
	writes sync.WaitGroup
	// lacked is the plain size of the chunks that were new to the site, and added their stored size.
	lacked atomic.Int64
	added  atomic.Uint64
	// nodes belong to whoever uses the object's builder.
	nodes []piece

	mu   sync.Mutex
	seen map[chunk.Name]bool
}

// write calls build, and waits until all that it has put is stored.
func (s *Store) write(ctx context.Context, owner string, build func(*writer) (Ref, error)) (_ *Held, added uint64, err error) {
	held := s.Open(Ref{})
	w := &writer{Store: s, owner: owner, backup: held.pin.key, run: store.RunID(record.NewKey()), seen: map[chunk.Name]bool{}}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	defer w.fail(nil)
	w.work.SetLimit(windowsAtOnce)
	if held.Ref, err = build(w); err == nil {
		err = w.putNodes()
	}
	err = cmp.Or(w.work.Wait(), err)
	s.chunks.Writer.Flush(w.run)
	w.writes.Wait()
	if err = cmp.Or(context.Cause(w.ctx), err); err != nil {
		held.Release()
		return nil, w.added.Load(), Explain(err)
	}
	return held, w.added.Load(), nil
}

func (w *writer) emit(n manifest.Node) error {
	if w.nodes = append(w.nodes, piece{Chunk: n.Chunk, like: n.Like, inBase: n.Held}); len(w.nodes) < nodesTogether {
		return nil
	}
	return w.putNodes()
}

func (w *writer) putNodes() error {
	nodes := w.nodes
	w.nodes = nil
	return w.put(nodes, math.MaxUint64)
}

// put starts to store those of the pieces that the site lacks, and no longer needs their bytes when it returns. A failure ends the writer.
func (w *writer) put(pieces []piece, position uint64) (err error) {
	defer func() {
		if err != nil {
			w.fail(err)
		}
	}()
	if pieces, err = w.lacking(w.unseen(pieces)); err != nil || len(pieces) == 0 {
		return err
	}
	if err := w.chunks.Writer.Pace(w.ctx); err != nil {
		return err
	}
	var loan buffer.Loan
	defer loan.End()
	blocks, like, later := w.encode(pieces, &loan)
	blocks = w.replicator.Offer(w.ctx, w.owner, w.backup, blocks, like, later...)
	if err := w.announce(blocks, position); err != nil {
		return err
	}
	if err := w.store(blocks, position); err != nil {
		return err
	}
	for _, b := range blocks {
		w.lacked.Add(int64(b.Size()))
		w.added.Add(uint64(len(b.Encoded)))
	}
	return nil
}

// announce tells the source of the blocks of a window that ends at a position.
func (w *writer) announce(blocks []block.Block, position uint64) error {
	if w.source == nil || w.source.Announce == nil {
		return nil
	}
	return w.source.Announce(blocks, position < uint64(w.source.Size))
}

func sizeOf(blocks []block.Block) (size int) {
	for _, b := range blocks {
		size += len(b.Encoded)
	}
	return size
}

func (w *writer) store(blocks []block.Block, position uint64) error {
	if stored, err := w.putInReserve(blocks); stored || err != nil {
		return err
	}
	staged, err := w.chunks.Writer.Append(w.ctx, store.Run{ID: w.run, Position: position}, blocks)
	if err != nil {
		return err
	}
	w.writes.Go(func() {
		if err := staged.Wait(w.ctx); err != nil {
			w.fail(err)
		}
	})
	return nil
}

func (w *writer) unseen(pieces []piece) []piece {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.seen) > mostSeen {
		clear(w.seen)
	}
	return slices.DeleteFunc(pieces, func(p piece) bool {
		seen := w.seen[p.Name]
		w.seen[p.Name] = true
		return seen
	})
}

// lacking returns the pieces that the site does not hold durably, or holds on a disk that may have rotted.
func (w *writer) lacking(pieces []piece) (lacking []piece, err error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	names := make([]chunk.Name, len(pieces))
	for i, p := range pieces {
		names[i] = p.Name
	}
	presence, err := w.chunks.Locator.HaveInReach(w.ctx, names, 0)
	if err != nil {
		return nil, err
	}
	var reused []chunk.Name
	for i, p := range pieces {
		if presence[i].State != store.Durable {
			lacking = append(lacking, p)
		} else if !p.inBase || !w.baseIsCopied() {
			reused = append(reused, p.Name)
		}
	}
	if err = w.inspect(reused); rpc.CodeOf(err) == rpc.Busy {
		return pieces, nil // The client's bytes are still at hand.
	}
	return lacking, err
}

// inspect fails with Busy if it finds rot under the chunks.
func (w *writer) inspect(names []chunk.Name) error {
	if len(names) == 0 {
		return nil
	}
	in := w.chunks.Lenient.NewInspection(0)
	if err := in.Add(w.ctx, names, nil); err != nil {
		return err
	}
	return in.Run(w.ctx)
}

// encode makes blocks of pieces, and the hints for their offer. It leaves edited chunks raw, for the offer to turn into patches.
func (w *writer) encode(pieces []piece, loan *buffer.Loan) (blocks []block.Block, like map[chunk.Name][]chunk.Name, later []chunk.Name) {
	var whole []chunk.Chunk
	like, size := map[chunk.Name][]chunk.Name{}, 0
	for _, p := range pieces {
		if !p.guessed || !block.LooksRandom(p.Data) { // What is encrypted afresh has nothing of its old version.
			like[p.Name] = p.like
		}
		if p.compressed {
			later = append(later, p.Name)
		}
		if len(p.like) > 0 && !p.guessed && !p.compressed && block.WorthCompressing(p.Data) && !manifest.LooksLikeNode(p.Data) {
			raw := block.BuildRaw([]chunk.Chunk{p.Chunk}, loan)[0]
			raw.Uncompressed = true
			blocks = append(blocks, raw)
		} else {
			whole, size = append(whole, p.Chunk), size+len(p.Data)
		}
	}
	build := block.BuildLent
	if !slices.ContainsFunc(pieces, func(p piece) bool { return !p.guessed }) { // It shares nothing with its base, like a log.
		build = block.BuildLong
	}
	w.chunks.CPU.Compute(cpu.Local, size, func() { blocks = append(blocks, build(whole, loan)...) })
	return blocks, like, later
}
