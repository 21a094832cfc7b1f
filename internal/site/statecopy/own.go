package statecopy

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/statefile"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A file is written anew after a day at the latest, which takes the place of a scrub. On a busy site, a small one wears out in moments.
	longestLife, shortestBusyLife = 24 * time.Hour, 10 * time.Second
	// basePatience is how long rounds wait for a node that has no file yet. A large state takes longer, and backups must go on.
	basePatience = 5 * time.Second
	// After a failure, the next file is begun in retryAfter, or once ten times as long has passed as the last base took.
	retryAfter = 5 * time.Second
)

var errNoFile = rpc.Errorf(rpc.Unavailable, "the node has no copy of the site's state that can go to that position")

// readiness says whether a node's copy can go to a position.
type readiness uint8

// These values are sent.
const (
	unable readiness = iota
	soon
	ready
	// later is for a node that has been writing its base for longer than basePatience.
	later
	// diskless is for a node that was given no disk, and so keeps no copy.
	diskless
)

// ownCopy is this node's copy of the state. Each process begins a file of its own, and
// deletes the others only once that has reached a settled position. It keeps those that are ahead.
type ownCopy struct {
	Config
	changes backlog
	old     *oldFiles
	// life ends when the node stops. A write is bound to that, and not to a caller, since a write that is given up costs the file.
	life context.Context
	end  context.CancelFunc
	// writing holds a token while a file is added to.
	writing chan struct{}
	wake    chan struct{}
	// beginning is set while a base is written.
	beginning atomic.Bool

	mu sync.Mutex
	// next, once its base is written, takes the place of present with its first save. Either may be nil.
	present, next *file
	// expected is until when rounds wait for a file, if there is none.
	expected time.Time
}

type file struct {
	*statefile.Writer
	dir   string
	begun time.Time
	// after is the latest time in the node's copies of earlier lineages. The file's stamps are later, whatever the clock says.
	after int64
	// at is the state that it holds. A save changes it and the rest, under ownCopy.mu.
	at          statefile.Stamp
	saved, worn bool
	// room and nextBase are the Writer's, as of the last save.
	room, nextBase int64
}

func (f *file) spent(idle bool) bool {
	age := time.Since(f.begun)
	return age > longestLife || f.worn && (idle || age > shortestBusyLife)
}

func newOwnCopy(cfg Config) *ownCopy {
	o := &ownCopy{Config: cfg, writing: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
	o.old = &oldFiles{Config: cfg, known: map[string]*oldFile{}}
	o.life, o.end = context.WithCancel(context.Background()) //nolint:gosec // run ends it.
	return o
}

// fileFor returns the file that can go to a position, or is there already, or nil. The caller holds o.mu.
func (o *ownCopy) fileFor(at consensus.Position) *file {
	if o.next != nil && !o.changes.follows(o.next.at.Index) {
		o.next = nil
	}
	if o.present != nil && !o.changes.follows(o.present.at.Index) {
		o.giveUp(o.present)
	}
	if o.next != nil && o.next.at.Index <= at {
		return o.next
	}
	return o.present
}

// giveUp adds no more to a file. The caller holds o.mu.
func (o *ownCopy) giveUp(f *file) {
	if f == o.present {
		o.present, o.expected = nil, time.Now().Add(basePatience)
		wait.Wake(o.wake)
	} else if f == o.next {
		o.next, o.expected = nil, time.Now()
	}
}

func (o *ownCopy) readiness(at consensus.Position) readiness {
	if !o.Shards.Registry.WasGivenDisk() {
		return diskless
	} else if !o.Shards.Registry.HasOwnDisk() {
		return unable
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.fileFor(at) != nil:
		return ready
	case o.next != nil || o.expected.IsZero() || time.Now().Before(o.expected):
		return soon
	case o.beginning.Load():
		return later
	}
	return unable
}

// lacks reports whether a save at a position would write anything.
func (o *ownCopy) lacks(at consensus.Position) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := o.fileFor(at)
	return f != nil && (f == o.next || f.at.Index < at)
}

// save takes the copy to a position whose shards have left flash.
func (o *ownCopy) save(ctx context.Context, at consensus.Position) error {
	if err := o.Group.Wait(ctx, at); err != nil {
		return err
	}
	select {
	case o.writing <- struct{}{}:
		defer func() { <-o.writing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	o.mu.Lock()
	f := o.fileFor(at)
	first, done := f == o.next, o.present != nil && (o.present.at.Index > at || o.present.at.Index == at && f == o.present)
	o.mu.Unlock()
	if done {
		return nil
	} else if f == nil {
		return errNoFile
	}
	rows, stamp, ok := o.changes.between(f.at, at)
	if !ok {
		return errNoFile
	}
	stamp.Site, stamp.Installation, stamp.Written = o.Site, o.Group.Installation(), max(time.Now().UnixNano(), f.after+1)
	err := f.Append(rows, stamp)

	o.mu.Lock()
	if err != nil {
		o.giveUp(f)
	} else if f.at, f.saved, f.worn, o.present = stamp, true, f.Worn(), f; first {
		o.next, f.room, f.nextBase = nil, f.Room(), f.NextBase()
	}
	o.mu.Unlock()
	if err == nil {
		o.changes.saved(at, first)
		var freed int64
		if first {
			freed = o.freeing(f.dir, func() {
				o.prune(func(path string) bool {
					return path == f.Path() || statefile.IsDraft(path) || !o.old.mayGo(o.life, path)
				})
			})
		}
		o.topUp(f, freed)
	}
	o.complain("can't add to the copy of the site's state on a disk", err)
	return err
}

// leaveRemovedDisks deletes the files on the disks that are being removed, but for those that are ahead.
// If the node has another disk, it waits until the copy is there.
func (o *ownCopy) leaveRemovedDisks(ctx context.Context) {
	homes, keepsNone := o.Shards.Registry.StateHomes(ctx), !o.Shards.Registry.WasGivenDisk()
	o.mu.Lock()
	if keepsNone && o.present != nil {
		o.giveUp(o.present)
	}
	replaced := keepsNone || o.present != nil && slices.Contains(homes, o.present.dir)
	o.mu.Unlock()
	if ctx.Err() == nil {
		o.Shards.Registry.ReleaseState(func(path string) bool {
			// A home's removal has only just begun.
			return !replaced || slices.Contains(homes, o.FS.PathDir(path)) || !o.old.mayGo(ctx, path)
		})
	}
}

func (o *ownCopy) prune(keep func(path string) bool) {
	o.complain("can't delete an old copy of the site's state", o.Shards.Registry.PruneState(keep))
}

func (o *ownCopy) complain(message string, err error) {
	if err != nil && o.life.Err() == nil {
		o.Log.Warn(message, "error", err)
	}
}

// run begins a new file whenever one is due, and then calls begun.
func (o *ownCopy) run(ctx context.Context, begun func()) {
	context.AfterFunc(ctx, o.end)
	watch := sync.OnceFunc(func() { o.Group.Watch(o.changes.note) })
	var last *file
	var retry time.Time
	var tried string
	for ok := true; ok; ok = wait.Nap(ctx, lag, o.wake) {
		homes := o.Shards.Registry.StateHomes(ctx)
		o.mu.Lock()
		if o.expected.IsZero() {
			o.expected = time.Now().Add(basePatience)
		}
		f := o.fileFor(0)
		needed, nextBase := f == nil || !slices.Contains(homes, f.dir), int64(0)
		due := needed || f.spent(o.Group.Idle())
		due = due && o.next == nil && len(homes) > 0 && (last != nil && last.saved || time.Now().After(retry))
		if !needed {
			nextBase = f.nextBase
		}
		o.mu.Unlock()
		if !due || !needed && !o.fitsBeside(nextBase, homes) {
			continue
		}
		watch()
		began := time.Now()
		if last != nil && last.saved {
			tried = ""
		}
		tried = homes[(slices.Index(homes, tried)+1)%len(homes)] // the best, or the one after a failure
		o.beginning.Store(true)
		freed := o.freeing(tried, func() {
			if o.prune(func(path string) bool { return !statefile.IsDraft(path) }); f == nil {
				o.releaseReserves(tried)
			}
		})
		if last = o.begin(tried, needed); last != nil {
			o.reserve(last, freed-last.Written()) // Whatever has filled the disk would take that space too.
		}
		retry = time.Now().Add(max(retryAfter, wait.Times(10, began, time.Hour)))
		o.mu.Lock()
		if o.next = last; last == nil {
			o.expected = time.Now()
		}
		o.beginning.Store(false)
		o.mu.Unlock()
		begun()
	}
}

// begin writes a base. It returns nil if it can't. Unless commits may be waiting for it, one thread reads the rows:
// all nodes renew their files at about the same time, and would otherwise starve their appliers.
func (o *ownCopy) begin(dir string, urgent bool) *file {
	o.changes.hold()
	f := &file{dir: dir, begun: time.Now(), after: o.lastOfEarlierLineages()}
	var err error
	o.Group.Look(func(r kv.Reader) {
		turn := func(background bool, work func() error) error {
			return o.Shards.Registry.WriteState(o.life, dir, background, work)
		}
		f.at = consensus.StampOf(r)
		var at *statefile.Position
		if kv.Format(r) >= 5 {
			at = new(f.at.Position())
		}
		parts := o.Group.Parts(r)
		if !urgent {
			parts = []iter.Seq2[[]byte, []byte]{joined(parts)}
		}
		f.Writer, err = statefile.Create(o.FS, dir, o.Secret, turn, at, parts...)
	})
	if o.complain("can't copy the site's state to a disk", err); err != nil {
		return nil
	}
	return f
}

// joined yields the rows of one part after another.
func joined(parts []iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, part := range parts {
			for key, value := range part {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

func (o *ownCopy) lastOfEarlierLineages() (written int64) {
	files, _ := statefile.FilesIn(o.FS, o.Shards.Registry.EarlierStateFolders()) // No site goes on from what can't be read.
	for _, f := range files {
		if end, err := statefile.ReadEnd(o.life, f, o.Secret); err == nil {
			written = max(written, end.Written)
		}
	}
	return written
}
