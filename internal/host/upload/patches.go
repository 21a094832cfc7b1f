package upload

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
)

const (
	// leastPatched is the encoded bytes that must be likely to shrink, to be worth a round trip for signatures.
	leastPatched = 32 << 10
	// maxPatching batches are expanded again at once. Each has so many patchers, which take runSize plain bytes at a time.
	maxPatching, patchers = 2, 4
	runSize               = 2 << 20
)

// dear reports whether the line is worth more than the work that patches take at both ends.
func (u *Uploader) dear() bool { return !u.Base.IsZero() && (u.Patch || u.slow()) }

func (u *Uploader) slow() bool { return u.Limit > 0 || u.Site.Distant() }

// deliverPatched sends a batch as patches if it can. If the site refuses those, as it must once in
// a long while when a signature has misled, the batch goes as it is.
func (u *Uploader) deliverPatched(b *batch) {
	deliver := func(b *batch) error {
		lineFree, err := u.reserveLine(b)
		if err != nil {
			return err
		}
		return u.deliver(b, lineFree)
	}
	if smaller := u.patched(b); smaller != nil && deliver(smaller) == nil {
		return
	}
	if err := deliver(b); err != nil {
		u.fail(err)
	}
}

// patched returns the batch with patches in place of the chunks that resemble their bases, or nil if that gains little.
func (u *Uploader) patched(b *batch) *batch {
	signatures := u.signatures(b)
	if len(signatures) == 0 {
		return nil
	}
	u.patching <- struct{}{}
	defer func() { <-u.patching }()
	smaller := &batch{UploadRequest: b.UploadRequest}
	smaller.Patched = make([]int, len(b.Names))
	runs := b.runs()
	parts := make([][][]byte, len(runs))
	var work errgroup.Group
	work.SetLimit(patchers)
	for i, r := range runs {
		if len(r.alike) > 0 {
			work.Go(func() (err error) {
				parts[i], err = u.patchRun(r, smaller, signatures)
				return err
			})
		} else {
			parts[i] = [][]byte{slices.Clone(r.encoded)} // or it would keep all runs in memory
		}
	}
	if work.Wait() != nil {
		return nil
	}
	smaller.Parts = slices.Concat(parts...)
	for _, part := range smaller.Parts {
		smaller.encoded += len(part)
	}
	if smaller.encoded > b.encoded*7/8 {
		return nil
	}
	return smaller
}

// run is neighbouring blocks of a batch, of which either each or none has a chunk that resembles its bases.
type run struct {
	encoded []byte
	// first and alike are indexes of the batch's chunks.
	first int
	alike []int
	plain int
}

func (b *batch) runs() (runs []*run) {
	next, alike := 0, b.alike
	for rest := slices.Concat(b.Parts...); len(rest) > 0; {
		encoded, after, _ := block.Next(rest) // These blocks were made here.
		count, plain, _ := block.Measure(encoded)
		n, _ := slices.BinarySearch(alike, next+count)
		if last := len(runs) - 1; last < 0 || runs[last].plain >= runSize || (n > 0) != (len(runs[last].alike) > 0) {
			runs = append(runs, &run{encoded: rest[:0], first: next})
		}
		r := runs[len(runs)-1]
		r.encoded, r.alike, r.plain = r.encoded[:len(r.encoded)+len(encoded)], append(r.alike, alike[:n]...), r.plain+plain
		rest, next, alike = after, next+count, alike[n:]
	}
	return runs
}

// patchRun returns the blocks that replace a run in smaller, and marks its patches there.
func (u *Uploader) patchRun(r *run, smaller *batch, signatures map[chunk.Name][]byte) ([][]byte, error) {
	var chunks []chunk.Chunk
	for rest := r.encoded; len(rest) > 0; {
		encoded, after, _ := block.Next(rest)
		parts, err := block.Expand(encoded, nil)
		if err != nil {
			return nil, err
		}
		for _, data := range parts {
			chunks = append(chunks, chunk.Chunk{Data: data})
		}
		rest = after
	}
	for _, i := range r.alike {
		var known [][]byte
		for _, name := range smaller.Like[i] {
			known = append(known, signatures[name])
		}
		c := &chunks[i-r.first]
		if patch, err := delta.Against(c.Data, known); err == nil && len(patch.Steps)+len(patch.Literals) < len(c.Data)*7/8 {
			c.Data, smaller.Patched[i] = patch.Marshal(), len(c.Data)
		}
	}
	if u.slow() {
		return block.Encodings(block.Build(chunks)), nil
	}
	return block.Encodings(block.BuildQuick(chunks)), nil
}

// signatures asks for those of the chunks that the batch resembles. A failure only costs bytes.
func (u *Uploader) signatures(b *batch) map[chunk.Name][]byte {
	signatures := map[chunk.Name][]byte{}
	req := &api.SignaturesRequest{Base: u.Base, Edits: b.Edits}
	for _, i := range b.alike {
		for _, name := range b.Like[i] {
			if _, asked := signatures[name]; !asked {
				signatures[name] = nil
				req.Names = append(req.Names, name)
			}
		}
	}
	resp, err := client.Call(u.ctx, u.Site, api.Signatures, req)
	if err != nil || len(resp.Signatures) != len(req.Names) {
		return nil
	}
	for i, name := range req.Names {
		signatures[name] = resp.Signatures[i]
	}
	return signatures
}
