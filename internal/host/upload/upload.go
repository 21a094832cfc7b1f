// Package upload sends a backup's new chunks to a site: it compresses them,
// gathers them into batches, spreads those over the site's nodes, and keeps the
// receipts for the commit.
package upload

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	// A batch leaves once it has batchSize plain bytes, so that it fills a pack and lies
	// in long runs on the site's disks. The first has firstBatch, and they grow
	// by batchGrowth, so that the links to other sites start early.
	firstBatch  = 1 << 20
	batchGrowth = 4
	batchSize   = api.MaxUploadBytes - chunk.MaxSize
	// A chunk with a hint counts for hintWork more, since the site must find and read its old version.
	hintWork = 8 << 10
	// batchChunks keeps the names and hints of tiny chunks within bounds.
	batchChunks = api.MaxNames / 2
	// maxFillTime is the longest that a batch waits to fill up.
	maxFillTime = time.Second

	// maxCompressors work at once. Each has about 3 MB of state.
	maxCompressors = 12
	// nodeEncoders of them may work on manifest nodes.
	nodeEncoders = 3
	// maxInFlight encoded bytes wait for a reply, of which an upload counts for at least minWeight.
	maxInFlight = 50 << 20
	minWeight   = 2 << 20
)

// Piece is a chunk to send.
type Piece struct {
	chunk.Chunk
	// Like names chunks of the base that it resembles.
	Like []chunk.Name
	// Guessed says that only their place in the file speaks for them.
	Guessed bool
	// Edit, if it has a Path, is where they lie in a large file, from which it most likely differs little.
	Edit api.Stretch
	// Compressed says that it is of a file that sites can open.
	Compressed bool
}

// Counters tell how far uploads have got.
type Counters struct {
	// Added counts the plain bytes of new chunks, and Sent the encoded bytes that the site has confirmed.
	Added, Sent atomic.Uint64
}

// Config says where chunks go.
type Config struct {
	Site *client.Site
	Host string
	Key  record.Key
	Base record.ID
	// Sources is that of an api.UploadRequest.
	Sources chunk.Name
	// Limit is in encoded bytes a second. Zero is none.
	Limit int
	// TakesRaw is that of an api.BeginResponse.
	TakesRaw bool
	// Patch sends edited chunks as patches on any line, and not only on a slow one.
	Patch bool
	// DryRun only counts.
	DryRun   bool
	Counters *Counters
	// OnReceipt is called, concurrently, for each upload that the site confirms.
	OnReceipt func(api.Receipt)
}

// Uploader sends each chunk that it is given once. It is safe for concurrent
// use, and compresses on its callers' goroutines, while the bytes are still in
// their processor's cache.
type Uploader struct {
	Config
	ctx context.Context //nolint:containedctx // the lifetime of the uploads
	// fail ends ctx.
	fail context.CancelCauseFunc

	// Manifest nodes are kept apart from file data, so that they share blocks
	// and a reader of the manifest expands nothing else. Only data is inherited:
	// a node that the site turned out to lack would hide what else it lacks
	// below, and each level would cost the backup a pass.
	data, nodes intake

	// compressing has an element for each compressor at work.
	compressing   chan struct{}
	patching      chan struct{}
	inFlight      *semaphore.Weighted
	uplink        *uplink
	limiter       *rate.Limiter
	pacing        sync.Mutex
	sending       sync.WaitGroup
	proof         proof
	encodingNodes errgroup.Group

	mu   sync.Mutex
	open *batch
	// size is the plain bytes at which the open batch leaves.
	size int
}

// New returns an Uploader that works until ctx ends, and calls fail, which must
// end ctx, with its first error.
func New(ctx context.Context, fail context.CancelCauseFunc, config Config) *Uploader {
	u := &Uploader{
		Config: config, ctx: ctx, fail: fail, compressing: make(chan struct{}, maxCompressors), patching: make(chan struct{}, maxPatching),
		inFlight: semaphore.NewWeighted(maxInFlight), uplink: newUplink(rpc.HostUsesBBR(), config.Site.Distance()), limiter: rate.NewLimiter(rate.Inf, batchSize),
	}
	if config.Limit > 0 {
		u.limiter = rate.NewLimiter(rate.Limit(config.Limit), u.fullSize())
	}
	if config.Site.Near() { // A LAN need not be tried with small batches.
		u.uplink.batch = batchSize
	}
	u.encodingNodes.SetLimit(nodeEncoders)
	u.size = min(firstBatch, u.fullSize())
	return u
}

// fullSize is what batches grow to.
func (u *Uploader) fullSize() int {
	if u.Limit > 0 { // small batches keep the bursts short
		return min(batchSize, max(u.Limit/4, chunk.MinCut))
	}
	return batchSize
}

// Inherit takes over the receipt of an earlier upload. Its file data is not sent
// again, except what is in lost. It must come before any Add.
func (u *Uploader) Inherit(r api.Receipt, lost map[chunk.Name]bool) {
	for _, name := range r.Names {
		if !lost[name] {
			u.data.seen.add(name)
		}
	}
	u.keep(r)
}

// AddData queues chunks of files, at most a few MiB, which stay together. It
// keeps neither the slice nor the bytes, and blocks while too much is in flight.
// After a failure it does nothing.
func (u *Uploader) AddData(pieces []Piece) {
	fresh, size := u.admit(&u.data, pieces)
	if len(fresh) > 0 && size < groupSize {
		var copies []byte
		fresh, copies = u.data.gatherCopies(fresh)
		defer buffer.Put(copies)
	}
	u.queue(fresh)
}

// AddNode queues a manifest node, whose bytes it keeps. It compresses on
// another goroutine, since a huge folder's nodes are all made by one.
func (u *Uploader) AddNode(node Piece) {
	fresh, _ := u.admit(&u.nodes, []Piece{node})
	if enough := u.nodes.gather(fresh); len(enough) > 0 {
		u.encodingNodes.Go(func() error {
			for _, run := range nodeRuns(enough) {
				u.queue(run)
			}
			return nil
		})
	}
}

// admit returns the pieces that are to be sent, and their size.
func (u *Uploader) admit(in *intake, pieces []Piece) (fresh []Piece, size int) {
	if len(pieces) == 0 || u.ctx.Err() != nil {
		return nil, 0
	}
	fresh, size = in.admit(pieces)
	u.Counters.Added.Add(uint64(size))
	if u.DryRun {
		return nil, 0
	}
	return fresh, size
}

// queue encodes pieces into the open batch, and sends it whenever it is full.
func (u *Uploader) queue(pieces []Piece) {
	if len(pieces) == 0 {
		return
	}
	u.compressing <- struct{}{}
	defer func() { <-u.compressing }() // Not sooner, or every worker would wait with its blocks.
	var loan buffer.Loan
	defer loan.End()
	blocks := u.encode(pieces, &loan)
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, block := range blocks {
		if u.open == nil {
			u.startBatch()
		}
		u.open.add(block)
		if u.open.plain+hintWork*u.open.hinted >= u.size || u.open.encoded >= u.encodedLimit() || len(u.open.Names) >= batchChunks || len(u.open.Edits) == api.MaxEdits {
			u.dispatch()
			u.size = min(batchGrowth*u.size, u.fullSize())
		}
	}
}

// encodedLimit returns the bytes at which the open batch leaves. One that will go as patches takes less of the line.
func (u *Uploader) encodedLimit() int {
	if u.open.alikeBytes >= leastPatched {
		return max(u.uplink.batchLimit(), firstBatch)
	}
	return u.uplink.batchLimit()
}

func (u *Uploader) newBatch() *batch {
	return &batch{UploadRequest: api.UploadRequest{Host: u.Host, Key: u.Key, Base: u.Base, Sources: u.Sources}}
}

func (u *Uploader) startBatch() {
	b := u.newBatch()
	b.timer = time.AfterFunc(maxFillTime, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.open == b {
			u.dispatch()
		}
	})
	u.open = b
}

// dispatch sends the open batch on its way. u.mu is held while it waits for
// room, which is what slows the readers down.
func (u *Uploader) dispatch() {
	b := u.open
	u.open = nil
	b.timer.Stop()
	weight := int64(max(b.encoded, minWeight))
	if u.inFlight.Acquire(u.ctx, weight) != nil {
		return
	}
	done := func() {
		b.free()
		u.inFlight.Release(weight)
	}
	if b.alikeBytes >= leastPatched && u.dear() {
		u.sending.Go(func() {
			defer done()
			u.deliverPatched(b)
		})
		return
	}
	lineFree, err := u.reserveLine(b)
	if err != nil {
		u.fail(err)
		return
	}
	u.sending.Go(func() {
		defer done()
		if err := u.deliver(b, lineFree); err != nil {
			u.fail(err)
		}
	})
}

// reserveLine waits until the limit and the line allow the batch to leave.
func (u *Uploader) reserveLine(b *batch) (lineFree func(time.Duration), err error) {
	u.pacing.Lock()
	defer u.pacing.Unlock()
	for size, burst := b.encoded, u.limiter.Burst(); size > 0; size -= burst {
		if err := u.limiter.WaitN(u.ctx, min(size, burst)); err != nil {
			return nil, err
		}
	}
	if b.encoded < rpc.LargeRequest {
		return func(time.Duration) {}, nil
	}
	return u.uplink.acquire(u.ctx, b.encoded)
}

func (u *Uploader) send(b *batch, lineFree func(time.Duration)) (api.Receipt, error) {
	defer lineFree(0)
	if !slices.ContainsFunc(b.Like, func(like []chunk.Name) bool { return len(like) > 0 }) {
		b.Like = nil
	}
	resp, err := client.Send(u.ctx, u.Site, api.Upload, &b.UploadRequest, lineFree)
	if err != nil {
		return api.Receipt{}, err
	}
	u.Counters.Sent.Add(uint64(b.encoded))
	return api.Receipt{Names: b.Names, MAC: resp.MAC}, nil
}

// deliver sends a batch of the backup's chunks, and keeps its receipt.
func (u *Uploader) deliver(b *batch, lineFree func(time.Duration)) error {
	receipt, err := u.send(b, lineFree)
	if err == nil {
		u.OnReceipt(receipt)
		u.keep(receipt)
	}
	return err
}

// Finish waits until the site has confirmed every chunk, and puts the proof of
// that in a commit. It must follow the last Add, also after a failure.
func (u *Uploader) Finish(commit *api.CommitRequest) error {
	u.queue(u.data.drain())
	u.queue(u.nodes.drain())
	_ = u.encodingNodes.Wait() // They return no error.
	u.mu.Lock()
	if u.open != nil {
		u.dispatch()
	}
	u.mu.Unlock()
	u.sending.Wait()
	commit.Receipts, commit.Spilled = slices.Concat(u.proof.receipts, u.proof.ofSpilled), u.proof.spilled
	return context.Cause(u.ctx)
}
