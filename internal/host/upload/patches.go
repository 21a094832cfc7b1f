package upload

import (
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
)

const (
	// leastPatched is the encoded bytes that must be likely to shrink, to be worth a round trip for signatures.
	leastPatched = 32 << 10
	// maxPatching batches are expanded again at once.
	maxPatching = 2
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
	blocks, err := block.DecodeAll(slices.Concat(b.Parts...))
	if err != nil {
		return nil
	}
	smaller := &batch{UploadRequest: b.UploadRequest}
	smaller.Patched = make([]int, len(b.Names))
	var chunks []chunk.Chunk
	for _, whole := range blocks {
		chunks = append(chunks, whole.Chunks...)
	}
	for _, i := range b.alike {
		var known [][]byte
		for _, name := range b.Like[i] {
			known = append(known, signatures[name])
		}
		data := chunks[i].Data
		if patch, err := delta.Against(data, known); err == nil && len(patch.Steps)+len(patch.Literals) < len(data)*7/8 {
			chunks[i].Data, smaller.Patched[i] = patch.Marshal(), len(data)
		}
	}
	build := block.Build
	if !u.slow() { // The site keeps none of these blocks.
		build = block.BuildQuick
	}
	smaller.Parts = block.Encodings(build(chunks))
	for _, part := range smaller.Parts {
		smaller.encoded += len(part)
	}
	if smaller.encoded > b.encoded*7/8 {
		return nil
	}
	return smaller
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
