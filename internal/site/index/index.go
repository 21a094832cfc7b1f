// Package index finds chunks by name. Names are divided into partitions, each
// kept by three nodes in a local database.
//
// The index is derived from the packs and never synced. Each node follows the
// pack table in order. A writer sends it each pack's entries beforehand, and it
// reads the trailer of any pack whose update it missed. So a node always knows up
// to which pack it is complete, and can say "absent" for certain. It passes over
// a pack that is beyond parity, and until it has read that, answers only those who can do without.
//
// It does not wait for a pack whose nodes are down either. A partition that lacks such a pack
// is incomplete: the copies that it names are real, but it proves no chunk absent.
//
// A partition that a node takes on is incomplete too. The node copies it from one that has it
// whole, and reads the old packs' trailers only while there is none.
package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/wait"
)

// Config is what an Index needs.
type Config struct {
	Group  *consensus.Group
	Client *rpc.Client
	Mux    *rpc.Mux
	Roster *roster.Roster
	// Trailers reads the trailers of packs.
	Trailers  func(ctx context.Context, packs []*packtable.Pack, found func(i int, entries []pack.Entry) error) error
	FS        vfs.FS
	Dir       string
	CacheSize int64
	Log       *slog.Logger
}

// Index is one node's partitions, and its way to the others.
type Index struct {
	Config
	outbox   outbox
	updates  updates
	laggards roster.Laggards
	// corrupt holds the error that calls for building the database anew.
	corrupt chan error

	// swap is held for reading by lookups, and for writing while db is replaced.
	swap sync.RWMutex
	db   *pebble.DB // nil while there is none to use
	// digests describe db, and pending has the entries that it lacks. Both are replaced with it.
	digests *digests
	pending *pending

	compactor compactor
	// owed is the table's last pack as of the latest step that could not take all that waited.
	owed atomic.Uint64

	// writing orders the batches that change state.
	writing sync.Mutex
	// unwritten says that state is ahead of the one in db.
	unwritten bool

	mu    sync.Mutex
	state state
	// trusted says that state has been checked against the pack table.
	trusted bool
	// advanced is closed when state changes.
	advanced chan struct{}
}

// Open opens the node's partitions, or starts afresh if they are unreadable. It
// serves them on cfg.Mux.
func Open(cfg Config) (*Index, error) {
	x := &Index{Config: cfg, corrupt: make(chan error, 1), advanced: make(chan struct{})}
	x.compactor.most = runsFor(x.CacheSize - x.lentCache())
	if err := x.open(); err != nil {
		if err := x.reset(err); err != nil {
			return nil, fmt.Errorf("open the index: %w", err)
		}
	}
	updateMethod.Handle(cfg.Mux, x.receive)
	lookupMethod.Handle(cfg.Mux, x.answer)
	copyMethod.Handle(cfg.Mux, x.servePage)
	return x, nil
}

func (x *Index) open() error {
	db, s, err := openDB(x.FS, x.Dir, x.CacheSize-x.lentCache(), x.Log, x.noteCorrupt)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.db, x.digests, x.state, x.trusted = db, new(digests), s, false
	x.pending, x.unwritten = new(pending), false
	return err
}

// lentCache is the part of a large cache that does more good as filters.
func (x *Index) lentCache() int64 { return max(x.CacheSize-256<<20, 0) * 3 / 4 }

func (x *Index) noteCorrupt(err error) {
	select {
	case x.corrupt <- err:
	default:
	}
}

// reset throws the database away.
func (x *Index) reset(why error) error {
	x.Log.Warn("building the index anew from the packs", "because", why)
	x.swap.Lock()
	defer x.swap.Unlock()
	if x.db != nil {
		_ = x.db.Close() // Its files are about to go.
		x.db = nil
	}
	select {
	case stale := <-x.corrupt:
		x.Log.Debug("the old index had more wrong with it", "error", stale)
	default:
	}
	if err := x.FS.RemoveAll(x.Dir); err != nil {
		return err
	}
	return x.open()
}

// Close saves what it can, so that the next start reads less. Run must have returned.
func (x *Index) Close() error {
	x.swap.Lock()
	defer x.swap.Unlock()
	db := x.db
	x.db = nil
	if db == nil {
		return nil
	}
	flush(db)
	return db.Close()
}

func flush(db *pebble.DB) {
	if flushed, err := db.AsyncFlush(); err == nil {
		select {
		case <-flushed:
		case <-time.After(5 * time.Second): // Pebble would retry on a full disk for ever.
		}
	}
}

// Report fills in the index's part of the node's report.
func (x *Index) Report(r *roster.Report) {
	if s, trusted, _ := x.current(); trusted {
		r.Held, r.Whole, r.Indexed = s.Held, s.Held.Minus(s.Filling), s.Cursor
	}
}

func (x *Index) current() (s state, trusted bool, advanced <-chan struct{}) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.state, x.trusted, x.advanced
}

// commit writes what is pending, then batch, and with it the change to the state.
func (x *Index) commit(batch *pebble.Batch, change func(*state)) error {
	x.writing.Lock()
	defer x.writing.Unlock()
	if err := x.drain(); err != nil {
		return err
	}
	s, _, _ := x.current()
	first := s.Held.Empty()
	change(&s)
	if !batch.Empty() {
		x.compactor.written.Store(time.Now().UnixNano())
	}
	if err := x.write(batch, s); err != nil {
		return err
	}
	if first { // Otherwise a young site's power cut would leave no partition whole.
		flush(x.db)
	}
	x.publish(s)
	return nil
}

// accept is commit for the updates of the next packs, which it may leave pending.
func (x *Index) accept(packs []*packtable.Pack, updates []update, upTo packtable.Number, change func(*state)) error {
	x.writing.Lock()
	defer x.writing.Unlock()
	s, _, _ := x.current()
	change(&s)
	s.Cursor, s.Anchor = upTo, pack.ID{}
	for i, p := range packs {
		x.pending.add(p.Number, updates[i].entries, &s.Held)
		s.Anchor = p.ID
		x.compactor.written.Store(time.Now().UnixNano())
	}
	x.unwritten = true
	x.publish(s)
	if len(x.pending.entries) < mostPending {
		return nil
	}
	return x.drain()
}

// writePending brings the database up to date.
func (x *Index) writePending() error {
	x.writing.Lock()
	defer x.writing.Unlock()
	return x.drain()
}

// drain, write and publish need x.writing.
func (x *Index) drain() error {
	if !x.unwritten {
		return nil
	}
	s, _, _ := x.current()
	batch := x.db.NewBatch()
	x.pending.writeTo(batch)
	if err := x.write(batch, s); err != nil {
		return err
	}
	x.pending.clear()
	x.unwritten = false
	return nil
}

func (x *Index) write(batch *pebble.Batch, s state) error {
	x.digests.note(batch)
	return errors.Join(batch.Set([]byte(stateKey), kv.Encode(s), nil), batch.Commit(pebble.NoSync), batch.Close())
}

func (x *Index) publish(s state) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.state, x.trusted = s, true
	close(x.advanced)
	x.advanced = make(chan struct{})
}

// Run keeps the partitions up to date until ctx ends.
func (x *Index) Run(ctx context.Context) {
	for x.Group.WaitReady(ctx) == nil {
		why := errors.New("it could not be opened")
		if x.db != nil {
			why = x.maintain(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		if err := x.reset(why); err != nil {
			x.Log.Error("can't make a new index; other nodes will answer for this one", "error", err)
			wait.Sleep(ctx, 5*time.Second)
		}
	}
}

// maintain returns when ctx ends, or with the reason why the database is of no use.
func (x *Index) maintain(ctx context.Context) error {
	if err := x.checkAnchor(ctx); err != nil {
		return err
	}
	// The compactor outlasts the writers, which may be waiting for it.
	writing, written := context.WithCancel(context.WithoutCancel(ctx))
	var compacting sync.WaitGroup
	defer compacting.Wait()
	defer written()
	compacting.Go(func() { x.compactor.run(writing, x.db, x.Group.Rest) })
	ctx, cancel := context.WithCancel(ctx)
	var work sync.WaitGroup
	defer work.Wait()
	defer cancel()
	work.Go(func() {
		x.follow(ctx)
		_ = x.writePending() // The packs have it all.
	})
	work.Go(func() { x.housekeep(ctx) })
	work.Go(func() { x.keepFilters(ctx) })
	for run := x.Group.Self().Run; ; {
		if !x.Group.Rest(ctx, retryAfter) {
			return ctx.Err()
		}
		select {
		case err := <-x.corrupt:
			return err
		default:
		}
		// Only a node that has joined anew can find itself in another history.
		if now := x.Group.Self().Run; now != run {
			if err := x.checkAnchor(ctx); err != nil {
				return err
			}
			run = now
		}
	}
}

// checkAnchor makes sure that the database was built from this pack table, and
// not from a history that the site has since given up.
func (x *Index) checkAnchor(ctx context.Context) error {
	for _, err := x.Group.Barrier(ctx); err != nil; _, err = x.Group.Barrier(ctx) {
		if !wait.Sleep(ctx, retryAfter) {
			return err
		}
	}
	s, _, _ := x.current()
	return x.matchTable(s.Cursor, s.Anchor)
}

// matchTable returns an error unless an index with that cursor and anchor can come from this node's pack table.
func (x *Index) matchTable(cursor packtable.Number, anchor pack.ID) (err error) {
	x.Group.View(func(r kv.Reader, _ consensus.Position) {
		p := packtable.Get(r, cursor)
		if cursor > packtable.Summarize(r).Last || p != nil && p.ID != anchor {
			err = errors.New("it was built from another pack table")
		}
	})
	return err
}
