package ingest

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/store"
)

// ownChunks reads those of the names that are in the host's snapshot base, within edits if there are any. Any other is nil, as if
// the site lacked it, so that a host learns nothing of another's data. Call release when done with them.
func (in *Service) ownChunks(ctx context.Context, host string, base record.ID, edits []api.Stretch, names []chunk.Name) (found chunk.Map, release func(), err error) {
	root, err := in.ownTree(ctx, host, base)
	if err != nil {
		return nil, nil, err
	}
	ctx = store.Expecting(ctx, root)
	edited := in.chunksIn(ctx, root, edits)
	owns := func(_ context.Context, name chunk.Name) (bool, error) { return edited[name], nil }
	if len(edits) == 0 {
		owns = in.Trees.Of(in.Store.Lenient.Nodes(), root, in.Scratch).Has
	}
	var own []chunk.Name
	found = chunk.Map{}
	for _, name := range names {
		if _, seen := found[name]; seen {
			continue
		}
		found[name] = nil
		if has, err := owns(ctx, name); err != nil {
			return nil, nil, err
		} else if has {
			own = append(own, name)
		}
	}
	release, err = in.Store.Memory.Line(budget.Bases).Acquire(ctx, host, min(int64(len(own))*chunk.MaxSize, api.MaxBaseBytes))
	if err != nil {
		return nil, nil, err
	}
	const batch = 64
	for size := 0; len(own) > 0 && size < api.MaxBaseBytes; own = own[min(batch, len(own)):] {
		chunks, err := in.Store.Lenient.Get(keeper.Exactly(ctx), own[:min(batch, len(own))])
		if err != nil {
			release()
			return nil, nil, err
		}
		for i, data := range chunks {
			found[own[i]], size = data, size+len(data)
		}
	}
	return found, release, nil
}

// Signatures describes chunks of a host's snapshot, so that the host can send patches against them.
func (in *Service) Signatures(ctx context.Context, host string, req *api.SignaturesRequest) (*api.SignaturesResponse, error) {
	if err := checkEdits(req.Edits); err != nil {
		return nil, err
	}
	found, release, err := in.ownChunks(ctx, host, req.Base, req.Edits, req.Names)
	if err != nil {
		return nil, err
	}
	defer release()
	resp := &api.SignaturesResponse{Signatures: make([][]byte, len(req.Names))}
	for i, name := range req.Names {
		if data := found[name]; data != nil {
			resp.Signatures[i], found[name] = delta.Sign(data), nil
		}
	}
	return resp, nil
}

// applyPatches returns the upload that has the chunks which req's patches make. Their names are still to be checked.
func (in *Service) applyPatches(ctx context.Context, req *api.UploadRequest) (*api.UploadRequest, error) {
	invalid := rpc.Errorf(rpc.Invalid, "the upload's patches don't fit their bases")
	if _, err := measureUpload(req); err != nil {
		return nil, err
	}
	if len(req.Patched) != len(req.Names) || len(req.Like) != len(req.Names) {
		return nil, invalid
	}
	var names []chunk.Name
	plain := 0
	for i, size := range req.Patched {
		plain += size
		if size < 0 || size > chunk.MaxSize || plain > api.MaxUploadBytes || len(req.Like[i]) > api.MaxLike {
			return nil, invalid
		}
		if size > 0 {
			names = append(names, req.Like[i]...)
		}
	}
	found, release, err := in.ownChunks(ctx, req.Host, req.Base, req.Edits, names)
	if err != nil {
		return nil, err
	}
	defer release()
	var blocks [][]byte
	firsts := []int{0} // the index of each block's first chunk
	for rest := req.Bytes(); len(rest) > 0; {
		encoded, after, _ := block.Next(rest) // They have been measured.
		count, _, _ := block.Measure(encoded)
		blocks, firsts, rest = append(blocks, encoded), append(firsts, firsts[len(blocks)]+count), after
	}
	if firsts[len(blocks)] != len(req.Names) {
		return nil, invalid
	}
	rebuilt, takesRaw := make([][][]byte, len(blocks)), len(req.Edits) > 0 && in.takesRaw(req.Host)
	err = in.Store.CPU.InParallel(cpu.Local, len(blocks), plain, func(i int) error {
		sizes, like := req.Patched[firsts[i]:firsts[i+1]], req.Like[firsts[i]:]
		if rebuilt[i] = blocks[i : i+1]; !slices.ContainsFunc(sizes, func(size int) bool { return size > 0 }) {
			return nil
		}
		chunks, err := patchedChunks(blocks[i], sizes, like, found)
		rebuilt[i] = block.Encodings(rebuild(chunks, func(j int) bool { return takesRaw && sizes[j] > 0 }))
		return err
	})
	if err != nil {
		return nil, invalid
	}
	whole := *req
	whole.Patched, whole.Bulk = nil, rpc.Bulk{Parts: [][]byte{slices.Concat(slices.Concat(rebuilt...)...)}}
	return &whole, nil
}

// rebuild puts chunks in blocks as a host on a LAN would. Those that it leaves raw can be stored as patches.
func rebuild(chunks []chunk.Chunk, raw func(i int) bool) (blocks []block.Block) {
	from := 0
	for i := range chunks {
		if raw(i) {
			blocks = append(append(blocks, block.BuildQuick(chunks[from:i])...), block.BuildRaw(chunks[i:i+1], nil)...)
			from = i + 1
		}
	}
	return append(blocks, block.BuildQuick(chunks[from:])...)
}

// patchedChunks returns the chunks that one block makes, without their names.
func patchedChunks(encoded []byte, sizes []int, like [][]chunk.Name, found chunk.Map) ([]chunk.Chunk, error) {
	parts, err := block.Expand(encoded, nil)
	if err != nil {
		return nil, err
	}
	chunks := make([]chunk.Chunk, len(parts))
	for i, size := range sizes {
		if chunks[i].Data = parts[i]; size == 0 {
			continue
		}
		var bases delta.Bases
		for _, name := range like[i] {
			bases.Add(found[name])
		}
		patch, err := delta.Unmarshal(chunks[i].Data)
		if err != nil {
			return nil, err
		}
		chunks[i].Data = make([]byte, size)
		if _, err := patch.Apply(chunks[i].Data, &bases); err != nil {
			return nil, err
		}
	}
	return chunks, nil
}
