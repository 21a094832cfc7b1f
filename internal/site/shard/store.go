package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/internal/wait"
)

// ErrFull is wrapped by the error of a Put that the disks have no room for, or failed.
var ErrFull = errors.New("the disk takes no more data")

// ErrStarting says that Load has yet to succeed.
var ErrStarting = errors.New("the node has yet to read its disks")

// Config is what a Store needs.
type Config struct {
	FS vfs.FS
	// MapFS, if set, is the view of FS that the map and the list of disks use.
	MapFS vfs.FS
	// Dir is the node's data folder. Without Disks, the shards are under it too.
	Dir   string
	Disks []string
	// Mounts says where disks were last mounted, by a note that outlasts Dir.
	Mounts map[string]string
	// Owner names the node and its mesh, in a form that suits a folder's name.
	Owner string
	// Used says that the node has run on Dir before.
	Used bool
	// Capacity, if not zero, limits the bytes of shards on the disks together.
	Capacity int64
	// HoldMove lets a test keep the move from the data folder from going on by itself.
	HoldMove func() bool
	// Format, if set, returns the format that the site has on.
	Format func() version.Format
	// Memory is the node's budget.
	Memory *budget.Budget
	Log    *slog.Logger
}

// env is what all parts of a store are given. It has no state of theirs.
type env struct {
	cfg Config
	fs  vfs.FS
	log *slog.Logger
	// native says that files are the operating system's, and not simulated.
	native bool
	// loaded is closed once Load has succeeded.
	loaded chan struct{}
}

func (e *env) defaultDisk() string { return e.fs.PathJoin(e.cfg.Dir, defaultDir) }

func (e *env) isLoaded() bool {
	select {
	case <-e.loaded:
		return true
	default:
		return false
	}
}

func (e *env) awaitLoad(ctx context.Context) error {
	select {
	case <-e.loaded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Store is a node's shards.
type Store struct {
	*env
	Registry *Registry

	// Each of these parts uses only those above it.
	volumes   *volumeSet
	disks     *diskSet
	legacy    *legacyShards
	flash     *flashTier
	reader    *reader
	scanner   *scanner
	reclaimer *reclaimer

	// lastPut is in Unix nanoseconds.
	lastPut atomic.Int64
	puts    singleflight.Group
	staging staging
	// wake has the mover look for work, and wakeTidy has space freed.
	wake, wakeTidy chan struct{}
	// destageMu guards destaging, which is the wait that the mover has yet to take up.
	destageMu sync.Mutex
	destaging *destaging
	// resting, which it guards too, says that the mover has failed and waits to try again.
	resting bool
	// stuck is what Stuck returns.
	stuck atomic.Int64
	// unlinked has the folders that linkSetAside has failed on.
	unlinked atomic.Pointer[[]string]
	// bringing holds a token while BringToDisks moves a run.
	bringing  chan struct{}
	mapDamage chan error
}

// Open finds the node's disks. It refuses one that is another node's. The store
// takes and serves shards once Load has succeeded.
func Open(cfg Config) (*Store, error) {
	cfg.MapFS = cmp.Or(cfg.MapFS, cfg.FS)
	e := &env{cfg: cfg, fs: cfg.FS, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), loaded: make(chan struct{})}
	volumes := &volumeSet{env: e, byID: map[uint64]*volume{}, altered: map[*volume]bool{}, noHoles: map[*disk]bool{}}
	diskAt := func(path string) *disk { return newDisk(e, volumes, path) }
	s := &Store{
		env: e, volumes: volumes, disks: &diskSet{env: e}, staging: staging{memory: cfg.Memory, held: map[Name]staged{}},
		wake: make(chan struct{}, 1), wakeTidy: make(chan struct{}, 1), bringing: make(chan struct{}, 1), mapDamage: make(chan error, 1),
	}
	s.legacy = &legacyShards{env: e, disks: s.disks, volumes: volumes}
	s.flash = &flashTier{
		env: e, disk: diskAt(e.fs.PathJoin(cfg.Dir, flashDir)), disks: s.disks, volumes: volumes,
		wakeTidier: s.wakeTidier, toCache: make(chan cacheable, cacheBacklog),
	}
	s.flash.disk.flash = true
	s.reader = &reader{env: e, volumes: volumes, flash: s.flash, legacy: s.legacy, windows: windows{held: map[place][]*window{}}}
	cfg.Memory.OnShort(budget.Windows, s.reader.expireWindows)
	s.scanner = &scanner{env: e, volumes: volumes, legacy: s.legacy, reader: s.reader}
	s.reclaimer = &reclaimer{env: e, volumes: volumes, flash: s.flash, turn: make(chan struct{}, 1)}
	s.Registry = &Registry{env: e, disks: s.disks, newDisk: diskAt, contents: s.scanner}
	if err := s.Registry.open(); err != nil {
		return nil, err
	}
	dir, err := s.fs.OpenDir(cfg.Dir)
	if err != nil {
		return nil, err
	}
	s.native = dir.Fd() != vfs.InvalidFd
	return s, dir.Close()
}

// Run moves shards to where they belong and frees space, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	if s.awaitLoad(ctx) != nil {
		return
	}
	var loops sync.WaitGroup
	loops.Go(func() { s.moveForever(ctx) })
	loops.Go(func() { s.flash.cacheForever(ctx) })
	loops.Go(func() { s.tidyForever(ctx) })
	loops.Go(func() { s.pulseForever(ctx) })
	loops.Wait()
}

// Close releases the store's files. Run and Load must have returned.
func (s *Store) Close() error {
	s.volumes.watch.stop()
	if s.volumes.locations == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	_ = s.noteSpells() // The next start can do with an older note.
	if s.volumes.locations.unsaved.Load() {
		_ = s.volumes.locations.save(ctx) // It only spares the next start some reading.
	}
	return s.volumes.locations.close()
}

// Put stores a shard, and returns once it would survive a power cut. A request
// that arrives twice is stored once.
func (s *Store) Put(n Name, label Label, data []byte, how Handling) error {
	if !s.isLoaded() {
		return ErrStarting
	}
	if len(data) > maxShard {
		return fmt.Errorf("shard %s is too large", n)
	}
	_, err, _ := s.puts.Do(n.String(), func() (any, error) { return nil, s.put(n, label, data, how) })
	return err
}

func (s *Store) put(n Name, label Label, data []byte, how Handling) error {
	if found, err := s.volumes.locations.find(n); err != nil {
		return fmt.Errorf("%w: %w", ErrFull, err)
	} else if found != nil && s.volumes.diskOf(found.Home) != nil {
		return nil
	} else if found != nil {
		return fmt.Errorf("shard %s is stored already, on a disk that is away", n)
	}
	size, rooms := uint32(len(data)), s.disks.rooms()
	if space := s.space(rooms); !space.Fits(size, how.Reserve) || how.StandIn && !space.FitsBesideKept(size) {
		return fmt.Errorf("%w: %s", ErrFull, cmp.Or(space.Failure, "it is full"))
	}
	r := recordFor(n, label, data, how)
	s.lastPut.Store(time.Now().UnixNano())
	if !how.Background && s.flash.takes(FileSize(size)) && s.putOnFlash(r) == nil {
		return nil
	}
	err := errors.New("it is full")
	for d := choose(rooms, FileSize(size)); d != nil; d = choose(rooms, FileSize(size)) {
		if err = d.put(r, how); err == nil {
			s.flash.cacheMetadata(r.header, data)
			return nil
		}
		delete(rooms, d)
	}
	return fmt.Errorf("%w: %w", ErrFull, err)
}

func recordFor(n Name, label Label, data []byte, how Handling) *record {
	r, sums := newRecord(header{name: n, label: label, metadata: cmp.Or(how.Metadata, label.Trailer), size: uint32(len(data))}, data)
	n.sumPages(sums, data)
	r.cold = how.Cold || how.Background
	return r
}

// PutBeside stores a shard for which Put has found no room, on the disk of one of the StateHomes. The caller has made room there.
func (s *Store) PutBeside(home string, n Name, label Label, data []byte, how Handling) error {
	d := s.Registry.diskOf(home)
	if _, works := s.disks.rooms()[d]; !works || s.cfg.Capacity > 0 && s.Space().Used+FileSize(uint32(len(data))) > s.cfg.Capacity {
		return ErrFull
	}
	_, err, _ := s.puts.Do(n.String(), func() (any, error) {
		if found, err := s.volumes.locations.find(n); err != nil || found != nil {
			return nil, err
		}
		return nil, d.put(recordFor(n, label, data, how), how)
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return nil
}

func (d *disk) put(r *record, how Handling) error {
	if how.Gather && d.queue.slow() {
		return d.repairs.append(r)
	}
	if !how.Background && !how.Reserve {
		defer d.queue.noteServed(time.Now())
	}
	return d.appenders[shards].append(r)
}

func (s *Store) putOnFlash(r *record) error {
	if own := s.staging.stage(r.name, FileSize(r.size), s.native); own.arena != nil {
		defer s.staging.release(own)
		join(own.record, r.parts)
		r = &record{header: r.header, parts: [][]byte{own.record}}
	}
	if err := s.flash.disk.appenders[shards].append(r); err != nil {
		s.staging.release(s.staging.take(r.name))
		return err
	}
	if s.flash.disk.live.Load() >= min(runSize, s.flash.disk.limit.Load()/2) {
		wait.Wake(s.wake)
	}
	return nil
}
