// Package headroom keeps a node's databases alive on a disk that something else
// has filled. Pebble can't survive a failed write to its log or manifest, and
// even a restore writes to the site's log: a pin, and an entry for the audit.
//
// So the node sets some space aside, and a write that finds the disk full takes
// a piece of that. Pieces go one at a time, since whatever filled the disk may
// take what is freed. With none left, the write waits for space.
//
// A disk that has failed can't be waited for. The node is told, so that it stops and says why.
package headroom

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/internal/wait"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	pieces, pieceSize = 16, 1 << 20
	// share is how many times its own size the headroom leaves free when it is reserved.
	share = 4

	retryEvery, refillEvery = 100 * time.Millisecond, time.Second
)

// ErrFull is why a node's writes wait.
var ErrFull = errors.New("its disk is full; free some space there, and it carries on by itself")

// Headroom is the space that one node has set aside.
type Headroom struct {
	fs  vfs.FS
	dir string
	log *slog.Logger

	waiting atomic.Int64
	failed  chan error

	mu sync.Mutex
	// held counts the pieces that may hold space. They are named from zero.
	held int
	// short means that a piece may be missing.
	short bool
}

// Reserve sets space aside in dir, as far as there is room.
func Reserve(fs vfs.FS, dir string, log *slog.Logger) *Headroom {
	h := &Headroom{fs: fs, dir: dir, log: log, held: pieces, short: true, failed: make(chan error, 1)}
	h.refill()
	return h
}

// Run replaces the pieces that were used once there is room, until ctx ends.
func (h *Headroom) Run(ctx context.Context) {
	for wait.Sleep(ctx, refillEvery) {
		h.refill()
	}
}

// Err returns ErrFull while a write waits for space.
func (h *Headroom) Err() error {
	if h.waiting.Load() > 0 {
		return ErrFull
	}
	return nil
}

// Failed delivers the error of a write that the disk could not do. That write never
// returns, and the process must end without closing its databases.
func (h *Headroom) Failed() <-chan error { return h.failed }

// check returns err, unless it means that the disk has failed. Pebble answers those with
// panics, from which a handler may recover, and which leave its locks in disorder.
func (h *Headroom) check(err error) error {
	if vfsutil.IsDiskFault(err) || errors.Is(err, syscall.EROFS) {
		h.Fail(err)
	}
	return err
}

// must is check for a call that may have lost written data, whichever error the system gave.
func (h *Headroom) must(err error) error {
	if _, failed := errors.AsType[syscall.Errno](err); failed {
		h.Fail(err)
	}
	return err
}

// Fail tells the node that its disk has failed, and never returns.
func (h *Headroom) Fail(err error) {
	h.failed <- err
	select {}
}

func (h *Headroom) piece(i int) string { return h.fs.PathJoin(h.dir, strconv.Itoa(i)) }

func (h *Headroom) refill() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.short {
		return
	}
	usage, err := h.fs.GetDiskUsage(h.fs.PathDir(h.dir))
	count := int(min(pieces, usage.TotalBytes/(share*share*pieceSize))) // A tiny disk can spare less.
	if err != nil || usage.AvailBytes < uint64(share*count*pieceSize) {
		return
	}
	err = h.fs.MkdirAll(h.dir, 0o700)
	for i := 0; i < count && err == nil; i++ {
		var f vfs.File
		if f, err = h.fs.OpenReadWrite(h.piece(i), vfs.WriteCategoryUnspecified); err == nil {
			err = errors.Join(f.Preallocate(0, pieceSize), f.Close())
		}
	}
	h.held, h.short = pieces, IsFull(err)
	if err != nil {
		h.log.Warn("can't set space aside for a full disk", "error", err)
	}
}

// release frees one piece, and reports whether there was one.
func (h *Headroom) release() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.held > 0 {
		h.held--
		if h.fs.Remove(h.piece(h.held)) == nil {
			h.short = true
			h.log.Warn("the disk is full, and the node is using up the space that it set aside; free some", "bytes_left", h.held*pieceSize)
			return true
		}
	}
	return false
}

// IsFull reports whether err is for lack of space.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// retry repeats op for as long as it finds the disk full.
func (h *Headroom) retry(op func() error) error {
	err := op()
	for IsFull(err) && h.release() {
		err = op()
	}
	if !IsFull(err) {
		return h.check(err)
	}
	h.log.Error("this node cannot serve", "reason", ErrFull, "error", err)
	h.waiting.Add(1)
	defer h.waiting.Add(-1)
	for ; IsFull(err); err = op() {
		time.Sleep(retryEvery)
	}
	return h.check(err)
}
