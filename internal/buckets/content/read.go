package content

import (
	"bytes"
	"context"
	"io"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

// A read fetches readStep bytes at a time, and up to readsAhead such batches before they are needed.
const readStep, readsAhead = 2 << 20, 6

var zeros [32 << 10]byte

// batch is cuts whose chunks are fetched together.
type batch struct {
	cuts []cut
	// size is what it takes of the node's memory, until free is called.
	size int64
	free func()
	loan buffer.Loan
	// chunks and err are set before done is closed. Holes have no chunks.
	chunks [][]byte
	err    error
	done   chan struct{}
}

// WriteRange writes exactly size bytes, starting at offset. Each chunk is checked against its name first.
func (h *Held) WriteRange(ctx context.Context, w io.Writer, offset, size int64) error {
	ctx, cancel := context.WithCancel(ctx)
	r := &reader{Store: h.store, ctx: ctx, owner: h.Owner, to: w, next: &batch{}}
	defer r.abandon()
	defer cancel()
	err := h.store.eachCut(ctx, Span{h.Ref, offset, size}, r.add)
	if err == nil {
		err = r.fetchNext()
	}
	for err == nil && len(r.fetching) > 0 {
		err = r.writeFirst()
	}
	return Explain(err)
}

// reader is one WriteRange under way.
type reader struct {
	*Store
	ctx   context.Context
	owner string
	to    io.Writer
	// fetching are under way, in order, and next is being gathered.
	fetching []*batch
	next     *batch
}

func (b *batch) add(c cut) {
	if b.cuts = append(b.cuts, c); !c.Hole() {
		b.size += int64(c.Size)
	}
}

func (r *reader) add(c cut) error {
	if r.next.add(c); r.next.size < readStep {
		return nil
	}
	return r.fetchNext()
}

// reserve takes common memory, for which it may write what was read ahead. It returns nil if even that frees none.
func (r *reader) reserve(size int64) (free func(), err error) {
	for len(r.fetching) > 0 {
		if len(r.fetching) < readsAhead {
			if free = r.reading.tryTake(size); free != nil {
				return free, nil
			}
		}
		if err := r.writeFirst(); err != nil {
			return nil, err
		}
	}
	return r.reading.tryTake(size), nil
}

func (r *reader) fetchNext() (err error) {
	b := r.next
	r.next = &batch{}
	if b.free, err = r.reserve(b.size); err != nil {
		return err
	}
	if b.free == nil {
		return r.trickle(b.cuts)
	}
	b.done, r.fetching = make(chan struct{}), append(r.fetching, b)
	go func() {
		defer close(b.done)
		r.fetch(b)
	}()
	return nil
}

func (r *reader) fetch(b *batch) {
	var names []chunk.Name
	for _, c := range b.cuts {
		if !c.Hole() {
			names = append(names, c.Name)
		}
	}
	if len(names) > 0 {
		b.chunks, b.err = r.chunks.Lenient.Lend(r.ctx, names, &b.loan)
	}
}

// trickle writes cuts in steps that fit the transfer's own memory.
func (r *reader) trickle(cuts []cut) (err error) {
	for len(cuts) > 0 {
		b := &batch{}
		for ; len(cuts) > 0 && (b.size == 0 || cuts[0].Hole() || b.size+int64(cuts[0].Size) <= ownMemory); cuts = cuts[1:] {
			b.add(cuts[0])
		}
		if b.free, err = r.reading.take(r.ctx, r.owner, b.size); err != nil {
			return err
		}
		r.fetch(b)
		for i, data := range b.chunks { // Each may keep a whole block in memory.
			b.chunks[i] = bytes.Clone(data)
		}
		b.end()
		if err := r.write(b); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) writeFirst() error {
	b := r.fetching[0]
	r.fetching[0], r.fetching = nil, r.fetching[1:]
	defer b.end()
	<-b.done
	return r.write(b)
}

func (r *reader) write(b *batch) error {
	if b.err != nil {
		return b.err
	}
	for _, c := range b.cuts {
		if c.Hole() {
			if err := writeZeros(r.to, c.to-c.from); err != nil {
				return err
			}
			continue
		}
		data, err := c.of(b.chunks[0])
		if b.chunks = b.chunks[1:]; err == nil {
			_, err = r.to.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// abandon gives back the memory of the batches that were not written.
func (r *reader) abandon() {
	for _, b := range r.fetching {
		<-b.done
		b.end()
	}
}

func (b *batch) end() {
	b.loan.End()
	b.free()
}

func writeZeros(w io.Writer, count uint64) error {
	for count > 0 {
		n, err := w.Write(zeros[:min(count, uint64(len(zeros)))])
		if err != nil {
			return err
		}
		count -= uint64(n)
	}
	return nil
}
