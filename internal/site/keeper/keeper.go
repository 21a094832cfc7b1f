// Package keeper looks after the shards on one node. It serves them to the
// site, and keeps the disk and the pack table in agreement: the table learns of
// shards that are gone, rotten or back, and shards that it doesn't name are dropped.
package keeper

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

// The calls that a keeper serves.
var (
	// Put stores a shard durably. It fails with Full if the disk won't take it.
	Put = rpc.Method[PutRequest, rpc.Empty]{Path: "/store/put", Allow: rpc.SiteNodes, MaxBytes: 64 << 20, Borrows: true, Aligned: true}
	// Read returns parts of any number of shards.
	Read = rpc.Method[ReadRequest, ReadReply]{Path: "/store/read", Allow: rpc.SiteNodes, MaxBytes: 16 << 20, Lends: true}
)

// PutRequest carries one shard as its bulk.
type PutRequest struct {
	rpc.Bulk
	// Node is the member that the shard is meant for, whoever has its address now.
	Node  uint64
	Name  shard.Name
	Label shard.Label
	shard.Handling
	// Attachment is passed to Config.Attachment, which saves its sender a call.
	Attachment []byte
}

// ReadRequest asks one member for parts of its shards.
type ReadRequest struct {
	Node  uint64
	Wants []Want
	// Background says that nobody is waiting.
	Background bool
	// Exact says that the reader will not want what lies around the ranges.
	Exact bool `cbor:",omitempty"`
	// Within lets Inspect answer from the reads that have begun so lately.
	Within time.Duration `cbor:",omitzero"`
	// After, unless it is zero, also lets it answer from those that began once the node had applied that position.
	After consensus.Position `cbor:",omitzero"`
}

// Want names ascending ranges of a shard of a known size.
type Want = shard.Want

type backgroundKey struct{}

// InBackground returns a context whose reads give way to all others on a busy disk.
func InBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// IsBackground reports whether ctx comes from InBackground.
func IsBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

type exactKey struct{}

// Exactly returns a context for scattered reads, for which spindles read nothing ahead.
func Exactly(ctx context.Context) context.Context { return context.WithValue(ctx, exactKey{}, true) }

// IsExact reports whether ctx comes from Exactly.
func IsExact(ctx context.Context) bool { return ctx.Value(exactKey{}) != nil }

// ReadReply has an answer for each want. Its bulk is the ranges of every shard
// that is neither gone nor unreadable, back to back.
type ReadReply struct {
	rpc.Bulk
	Answers []Answer
	// Backlog, after a background read, is how long the node's spindles will be busy with what they have been asked.
	Backlog time.Duration `cbor:",omitempty"`
}

// Answer is a shard.Reading without its bytes, or why there is none.
type Answer struct {
	Reading shard.Reading
	Error   string
}

// Config is what a Keeper needs.
type Config struct {
	Group      *consensus.Group
	Mux        *rpc.Mux
	Shards     *shard.Store
	Attachment func([]byte)
	// Dir is the node's data folder on FS.
	FS  vfs.FS
	Dir string
	// OrphanAge is how long a new file is left for its writer to record. It can
	// cost a slow writer a retry, and never data.
	OrphanAge time.Duration
	// Settle returns once the copies of the table on the site's disks have reached a position.
	Settle func(context.Context, consensus.Position) error
	// Lend is statecopy.Copies.Lend.
	Lend func(ctx context.Context, bytes int64, put func(dir string) error) error
	// KeepStrays reports whether strays may be the data of backups that the site has lost and not given up.
	KeepStrays func() bool
	Log        *slog.Logger
}

// Keeper looks after one node's shards.
type Keeper struct {
	Config

	// standing is nil until this process has raised its fence.
	standing atomic.Pointer[standing]
	// suspects are files that a read found fault with. One that doesn't fit is
	// found again by the next read or scrub.
	suspects chan shard.Name
	reviews  reviews
	looks    looks
	// changingDisk keeps a late request from passing the one that has overtaken it.
	changingDisk sync.Mutex
	// wake has Run look at once.
	wake chan struct{}

	scrubState scrubState

	mu sync.Mutex
	// fresh is the files that may not have been recorded, oldest first. It holds
	// OrphanAge's worth of writes.
	fresh []freshFile
	// strays wait for the leader's word, and those that it has released for their age.
	strays   map[pack.ID][]freshFile
	released []freshFile
	// unshelved are the strays that may be of use as things are.
	unshelved map[shard.Name]bool
	// returned is shards that the table has as bad, and that an inventory has found. They have yet to be read.
	returned []shard.Name
	scrub    roster.Scrub
}

type standing struct {
	node      uint64
	booted    consensus.Position
	counted   bool
	countedAt consensus.Position
}

type freshFile struct {
	name    shard.Name
	written time.Time
}

// New serves the node's shards on cfg.Mux.
func New(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, suspects: make(chan shard.Name, 1024), wake: make(chan struct{}, 1), strays: map[pack.ID][]freshFile{}, unshelved: map[shard.Name]bool{}}
	Put.Handle(cfg.Mux, k.put)
	Read.Handle(cfg.Mux, k.read)
	Inspect.Handle(cfg.Mux, k.inspect)
	ChangeDisk.Handle(cfg.Mux, k.changeDisk)
	LeftBehind.Handle(cfg.Mux, k.leftBehind)
	k.loadScrub()
	k.serveScrub()
	k.serveReview()
	k.serveSweep()
	k.serveStrays()
	return k
}

// Report fills in the keeper's part of the node's report.
func (k *Keeper) Report(r *roster.Report) {
	if s := k.standing.Load(); s != nil && s.node == k.Group.Self().ID {
		r.Booted, r.Counted, r.CountedAt = s.booted, s.counted, s.countedAt
	}
	last := k.reviews.recount.Load()
	r.Space, r.Disks, r.Scrub = k.Shards.Space(), k.Shards.Disks(), k.scrubbed()
	r.NoDisk, r.LeftBehind = !k.Shards.Registry.WasGivenDisk(), k.Shards.LeftBehind()
	r.StuckOnFlash, r.Unlinked = k.Shards.Stuck(), k.Shards.Unlinked()
	r.Scrub.OldestUnchecked = k.scrubState.oldestUnchecked()
	if last != nil {
		r.Recounting, r.RecountedAt = last.misses(r.Disks), last.at
		r.Listing = last.lacks(r.Disks)
	}
	r.Strays, r.Shelved = k.hasStrays()
}

func (k *Keeper) put(ctx context.Context, req *PutRequest) (*rpc.Empty, error) {
	if len(req.Attachment) > 0 {
		k.Attachment(req.Attachment)
	}
	if s := k.standing.Load(); s == nil || s.node != req.Node {
		return nil, rpc.Errorf(rpc.Unavailable, "node %s is starting", k.Group.Self().Name)
	}
	data := req.Bytes()
	err := k.Shards.Put(req.Name, req.Label, data, req.Handling)
	if req.Frees && errors.Is(err, shard.ErrFull) {
		err = k.Lend(ctx, shard.FileSize(uint32(len(data))), func(dir string) error {
			return k.Shards.PutBeside(dir, req.Name, req.Label, data, req.Handling)
		})
	}
	if errors.Is(err, shard.ErrFull) {
		return nil, rpc.Errorf(rpc.Full, "node %s: %w", k.Group.Self().Name, err)
	} else if err != nil {
		return nil, err
	}
	k.watch(req.Name)
	return nil, nil
}

// watch has a file deleted if the table doesn't come to name it.
func (k *Keeper) watch(n shard.Name) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.fresh = append(k.fresh, freshFile{name: n, written: time.Now()})
}

func (k *Keeper) read(ctx context.Context, req *ReadRequest) (*ReadReply, error) {
	if err := k.isMeant(req); err != nil {
		return nil, err
	}
	reply := &ReadReply{Answers: make([]Answer, len(req.Wants))}
	var readings []shard.Reading
	if req.Exact && !req.Background {
		readings = k.Shards.ReadExactly(ctx, req.Wants)
	} else {
		readings = k.Shards.Read(ctx, req.Wants, req.Background)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if req.Background {
		reply.Backlog = k.Shards.Backlog()
	}
	for i, reading := range readings {
		reply.Answers[i].Reading = reading
		reply.Parts = append(reply.Parts, reading.Parts...)
		reply.Lent = append(reply.Lent, reading.Buffers...)
		if reading.Err != nil {
			reply.Answers[i].Error = reading.Err.Error()
		}
		if !reading.Good() {
			select {
			case k.suspects <- req.Wants[i].Name:
				wait.Wake(k.wake)
			default:
			}
		}
	}
	return reply, nil
}
