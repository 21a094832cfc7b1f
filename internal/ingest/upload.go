package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
)

// runGrowth is how much growth of an upload is worth a processor of its own.
const runGrowth = 2 << 20

// Upload stores what is new to the site, and offers it to the others meanwhile. Its reply is
// the same whether or not the site had the chunks, and comes about as late.
func (in *Service) Upload(ctx context.Context, req *api.UploadRequest) (*api.UploadResponse, error) {
	elsewhere := in.Meter.AskElsewhere(ctx, req.Host, req.Names[:min(len(req.Names), api.MaxNames)]) // No line is held yet.
	if len(req.Patched) > 0 {
		whole, err := in.applyPatches(ctx, req)
		if err != nil {
			return nil, err
		}
		req = whole
	}
	growth, err := measureUpload(req)
	if err != nil {
		return nil, err
	}
	if err := in.Store.Writer.Pace(ctx); err != nil {
		return nil, err
	}
	release, err := in.Store.Memory.Line(budget.Expanding).Acquire(ctx, req.Host, int64(growth)) // It waits while it is still compressed.
	if err != nil {
		return nil, err
	}
	var loan buffer.Loan
	endExpansion := sync.OnceFunc(func() {
		loan.End()
		release()
	})
	defer endExpansion()
	blocks, err := in.verifyUpload(req, growth, &loan)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	lacking, kept, err := in.Store.Locator.LackingFor(ctx, req.Key, blocks)
	if err != nil {
		return nil, err
	}
	sent := len(req.Bytes())
	size := usage.Upload{Backup: usage.Backup{Host: req.Host, Key: req.Key}, Sent: uint64(sent), Plain: uint64(sent + growth), Names: sumOf(req.Names)}
	size.Chunks, size.NewChunks = uint64(len(req.Names)), uint64(len(block.Names(lacking)))
	size.Asked = elsewhere
	bill := &bill{meter: in.Meter, inAdvance: in.Meter.MayRefuse(ctx, req.Host)}
	defer bill.wait() //nolint:errcheck // It is checked before any receipt.
	staged, err := in.store(ctx, req, bill, size, blocks, lacking)
	if err != nil {
		return nil, err
	}
	endExpansion()
	in.Meter.ChargeOffers(ctx, size.Backup)
	if err := cmp.Or(staged.Wait(ctx), bill.wait(), kept()); err != nil {
		return nil, err
	}
	times := &in.uploadTimes
	if len(req.Edits) > 0 {
		times = &in.editTimes
	}
	times.Pad(ctx, began, sent, encodedSize(lacking))
	return &api.UploadResponse{MAC: in.signer.sign(req.Host, req.Names)}, nil
}

// store charges for those of an upload's blocks that the site lacks, offers them, and starts to write them.
func (in *Service) store(ctx context.Context, req *api.UploadRequest, bill *bill, size usage.Upload, all, lacking []block.Block) (*store.Staged, error) {
	raw, ready := splitRaw(req, lacking)
	size.Added, size.Lacking = uint64(encodedSize(ready)), ready
	if err := bill.add(ctx, size); err != nil {
		return nil, err
	}
	var offering sync.WaitGroup
	defer offering.Wait()
	if !req.Local && len(ready) > 0 {
		offering.Go(func() { in.Replicator.Offer(ctx, req.Host, req.Key, ready, hintsOf(req), in.later(req, all, ready)...) })
	}
	var edits []block.Block
	if len(raw) > 0 {
		edits = in.Replicator.Offer(ctx, req.Host, req.Key, raw, in.provenHints(ctx, req))
		more := usage.Upload{Backup: size.Backup, Added: uint64(encodedSize(edits)), Names: size.Names, Asked: size.Asked}
		if err := bill.add(ctx, more); err != nil {
			return nil, err
		}
	}
	return in.Store.Writer.Submit(ctx, slices.Concat(ready, edits), req.Memory())
}

func sumOf(names []chunk.Name) chunk.Name {
	all := make([]byte, 0, len(names)*len(chunk.Name{}))
	for _, name := range names {
		all = append(all, name[:]...)
	}
	return chunk.Sum(all)
}

func encodedSize(blocks []block.Block) (size int) {
	for _, b := range blocks {
		size += len(b.Encoded)
	}
	return size
}

func hintsOf(req *api.UploadRequest) map[chunk.Name][]chunk.Name {
	like := make(map[chunk.Name][]chunk.Name, len(req.Like))
	for i, bases := range req.Like {
		like[req.Names[i]] = bases[:min(len(bases), api.MaxLike)]
	}
	return like
}

// later returns the chunks that other sites may prefer to fetch after the commit: those of compressed
// files, and the large ones of a first backup that seems to resemble another host's. lacking are those of all that are new.
func (in *Service) later(req *api.UploadRequest, all, lacking []block.Block) (names []chunk.Name) {
	for _, i := range req.Compressed {
		if i >= 0 && i < len(req.Names) {
			names = append(names, req.Names[i])
		}
	}
	if !req.Base.IsZero() {
		return names
	}
	const tooFewToTell = 32 // So many chunks of a much changed copy may well have no duplicate among them.
	if fresh := largeChunks(lacking); len(fresh) > 0 && (len(fresh) < max(tooFewToTell, len(largeChunks(all))) || in.Replicator.MayHaveSimilar(req.Sources)) {
		names = append(names, fresh...)
	}
	return names
}

func largeChunks(blocks []block.Block) (names []chunk.Name) {
	for _, b := range blocks {
		for _, c := range b.Chunks {
			if len(c.Data) >= chunk.MinCut {
				names = append(names, c.Name)
			}
		}
	}
	return names
}

// measureUpload checks an upload's limits, and returns the bytes by which expanding it would make it grow.
func measureUpload(req *api.UploadRequest) (growth int, err error) {
	count, plain, err := block.Measure(req.Bytes())
	switch {
	case err != nil:
		return 0, rpc.Errorf(rpc.Invalid, "the upload is damaged: %w", err)
	case count > api.MaxNames || plain > api.MaxUploadBytes:
		return 0, rpc.Errorf(rpc.Invalid, "an upload of %d chunks and %d bytes is past the limits of %d and %d",
			count, plain, api.MaxNames, api.MaxUploadBytes)
	case len(req.Like) != 0 && len(req.Like) != len(req.Names):
		return 0, rpc.Errorf(rpc.Invalid, "the upload has hints for %d of its %d chunks", len(req.Like), len(req.Names))
	}
	return max(plain-len(req.Bytes()), 0), checkEdits(req.Edits)
}

// verifyUpload decodes and hashes an upload's chunks.
func (in *Service) verifyUpload(req *api.UploadRequest, growth int, loan *buffer.Loan) (blocks []block.Block, err error) {
	runs := cutRuns(req.Bytes(), 1+growth/runGrowth)
	decoded := make([][]block.Block, len(runs))
	err = in.Store.CPU.InParallel(cpu.Local, len(runs), growth, func(i int) (err error) {
		decoded[i], err = block.DecodeLent(runs[i], loan)
		return err
	})
	blocks = slices.Concat(decoded...)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "the upload is damaged: %w", err)
	}
	if !slices.Equal(block.Names(blocks), req.Names) {
		return nil, rpc.Errorf(rpc.Invalid, "the upload is damaged: its chunks don't match their names")
	}
	return blocks, nil
}

// cutRuns cuts blocks that have been measured into about n runs, and at least one.
func cutRuns(blocks []byte, n int) (runs [][]byte) {
	share := len(blocks) / n
	for rest := blocks; len(rest) > 0; {
		_, rest, _ = block.Next(rest)
		if end := len(blocks) - len(rest); end > share && len(rest) > 0 {
			runs = append(runs, blocks[:end])
			blocks = rest
		}
	}
	return append(runs, blocks)
}
