// Package ballast keeps a node's databases alive on a disk that something else
// has filled. Pebble can't survive a failed write to its log or manifest, and
// even a restore writes to the site's log: a pin, and an entry for the audit.
//
// So the node sets some space aside, and a write that finds the disk full takes
// a piece of that. Pieces go one at a time, since whatever filled the disk may
// take what is freed. With none left, the write waits for space.
package ballast

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meshvault/internal/wait"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	pieces, pieceSize = 16, 1 << 20
	// share is how many times its own size a ballast leaves free when it is laid.
	share = 4

	retryEvery, refillEvery = 100 * time.Millisecond, time.Second
)

// ErrFull is why a node's writes wait.
var ErrFull = errors.New("its disk is full; free some space there, and it carries on by itself")

// Ballast is the space that one node has set aside.
type Ballast struct {
	fs  vfs.FS
	dir string
	log *slog.Logger

	waiting atomic.Int64

	mu sync.Mutex
	// laid counts the pieces that may hold space. They are named from zero.
	laid int
	// short means that a piece may be missing.
	short bool
}

// Lay sets space aside in dir, as far as there is room.
func Lay(fs vfs.FS, dir string, log *slog.Logger) *Ballast {
	b := &Ballast{fs: fs, dir: dir, log: log, laid: pieces, short: true}
	b.refill()
	return b
}

// Run replaces the pieces that were used once there is room, until ctx ends.
func (b *Ballast) Run(ctx context.Context) {
	for wait.Sleep(ctx, refillEvery) {
		b.refill()
	}
}

// Err returns ErrFull while a write waits for space.
func (b *Ballast) Err() error {
	if b.waiting.Load() > 0 {
		return ErrFull
	}
	return nil
}

func (b *Ballast) piece(i int) string { return b.fs.PathJoin(b.dir, strconv.Itoa(i)) }

func (b *Ballast) refill() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.short {
		return
	}
	usage, err := b.fs.GetDiskUsage(b.fs.PathDir(b.dir))
	count := int(min(pieces, usage.TotalBytes/(share*share*pieceSize))) // A tiny disk can spare less.
	if err != nil || usage.AvailBytes < uint64(share*count*pieceSize) {
		return
	}
	err = b.fs.MkdirAll(b.dir, 0o700)
	for i := 0; i < count && err == nil; i++ {
		var f vfs.File
		if f, err = b.fs.OpenReadWrite(b.piece(i), vfs.WriteCategoryUnspecified); err == nil {
			err = errors.Join(f.Preallocate(0, pieceSize), f.Close())
		}
	}
	if b.laid, b.short = pieces, isFull(err); err != nil {
		b.log.Warn("can't set space aside for a full disk", "error", err)
	}
}

// shed frees one piece, and reports whether there was one.
func (b *Ballast) shed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.laid > 0 {
		if b.laid--; b.fs.Remove(b.piece(b.laid)) == nil {
			b.short = true
			b.log.Warn("the disk is full, and the node is using up the space that it set aside; free some", "bytes_left", b.laid*pieceSize)
			return true
		}
	}
	return false
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// insist repeats op for as long as it finds the disk full.
func (b *Ballast) insist(op func() error) error {
	err := op()
	for isFull(err) && b.shed() {
		err = op()
	}
	if !isFull(err) {
		return err
	}
	b.log.Error("this node cannot serve", "reason", ErrFull, "error", err)
	b.waiting.Add(1)
	defer b.waiting.Add(-1)
	for ; isFull(err); err = op() {
		time.Sleep(retryEvery)
	}
	return err
}
