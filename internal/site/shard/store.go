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
	Log      *slog.Logger
}

// Store is a node's shards.
type Store struct {
	cfg Config
	fs  vfs.FS
	log *slog.Logger
	// native says that files are the operating system's, and not simulated.
	native bool

	disks atomic.Pointer[[]*disk]
	flash *disk
	// flashLimit is how much of flash the shards may take, and is zero without a flash tier.
	flashLimit, flashUsed atomic.Int64
	// resting is the bytes of the shards that are Dropped.
	resting atomic.Int64
	traffic trafficMeter
	// lastPut is in Unix nanoseconds.
	lastPut        atomic.Int64
	lastStateWrite atomic.Pointer[stateWrite]

	// loaded is closed once locations and lineage are set.
	loaded    chan struct{}
	locations *locations
	lineage   uint64
	puts      singleflight.Group
	watch     watch
	windows   windows
	staging   staging
	// toCache holds what was read and waits to be written to flash. What doesn't fit is not cached.
	toCache chan cacheable
	caching atomic.Int64
	// wake has the mover look for work, and wakeTidy has space freed.
	wake, wakeTidy chan struct{}

	// looking is held to examine or change the set of disks, and guards the next three.
	looking       sync.Mutex
	given         []string
	registry      map[string]registered
	savedRegistry string
	// reclaiming is held to free space.
	reclaiming chan struct{}

	// mu is held to edit the map, and guards the rest. It is locked last.
	mu      sync.Mutex
	volumes map[uint64]*volume
	altered map[*volume]bool
	// suspects are single shards that Touched has yet to name.
	suspects []Name
	// regrouped says that shards have appeared or gone since Touched last said so.
	regrouped bool
	// moved says that a shard has moved since the map was last saved.
	moved bool
	// destaging is the wait that the mover has yet to take up.
	destaging *destaging
	// noHoles has the disks whose file systems can't punch holes.
	noHoles map[*disk]bool
	// earlier has, for each disk, the folders of other lineages.
	earlier map[*disk]map[uint64]string
}

// Open finds the node's disks. It refuses one that is another node's. The store
// takes and serves shards once Load has succeeded.
func Open(cfg Config) (*Store, error) {
	cfg.MapFS = cmp.Or(cfg.MapFS, cfg.FS)
	s := &Store{
		cfg: cfg, fs: cfg.FS, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		loaded: make(chan struct{}), toCache: make(chan cacheable, cacheBacklog), wake: make(chan struct{}, 1),
		wakeTidy: make(chan struct{}, 1), reclaiming: make(chan struct{}, 1),
		volumes: map[uint64]*volume{}, altered: map[*volume]bool{}, noHoles: map[*disk]bool{}, earlier: map[*disk]map[uint64]string{},
	}
	s.windows.held, s.staging.held = map[place][]*window{}, map[Name]staged{}
	s.flash = s.newDisk(s.fs.PathJoin(cfg.Dir, flashDir))
	s.flash.flash = true
	if err := s.openDisks(); err != nil {
		return nil, err
	}
	dir, err := s.fs.OpenDir(cfg.Dir)
	if err != nil {
		return nil, err
	}
	s.native = dir.Fd() != vfs.InvalidFd
	return s, dir.Close()
}

func (s *Store) isLoaded() bool {
	select {
	case <-s.loaded:
		return true
	default:
		return false
	}
}

func (s *Store) awaitLoad(ctx context.Context) error {
	select {
	case <-s.loaded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Run moves shards to where they belong and frees space, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	if s.awaitLoad(ctx) != nil {
		return
	}
	var loops sync.WaitGroup
	loops.Go(func() { s.moveForever(ctx) })
	loops.Go(func() { s.cacheForever(ctx) })
	loops.Go(func() { s.tidyForever(ctx) })
	loops.Go(func() { s.pulseForever(ctx) })
	loops.Wait()
}

// Close releases the store's files. Run and Load must have returned.
func (s *Store) Close() error {
	s.watch.stop()
	if s.locations == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	_ = s.noteSpells() // The next start can do with an older note.
	if s.locations.unsaved.Load() {
		_ = s.locations.save(ctx) // It only spares the next start some reading.
	}
	return s.locations.close()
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
	if found, err := s.locations.find(n); err != nil {
		return fmt.Errorf("%w: %w", ErrFull, err)
	} else if found != nil && s.diskOf(found.Home) != nil {
		return nil
	} else if found != nil {
		return fmt.Errorf("shard %s is stored already, on a disk that is away", n)
	}
	size, rooms := uint32(len(data)), s.rooms()
	if space := s.space(rooms); !space.Takes(size, how.Reserve) || how.StandIn && !space.FitsBesideKept(size) {
		return fmt.Errorf("%w: %s", ErrFull, cmp.Or(space.Failure, "it is full"))
	}
	r, sums := newRecord(header{name: n, label: label, metadata: cmp.Or(how.Metadata, label.Trailer), size: size}, data)
	n.sumPages(sums, data)
	r.cold = how.Cold || how.Background
	s.lastPut.Store(time.Now().UnixNano())
	if !how.Background && s.flashTakes(FileSize(size)) && s.putOnFlash(r) == nil {
		return nil
	}
	err := errors.New("it is full")
	for d := choose(rooms, FileSize(size)); d != nil; d = choose(rooms, FileSize(size)) {
		if err = d.put(r, how); err == nil {
			s.cacheMetadata(r.header, data)
			return nil
		}
		delete(rooms, d)
	}
	return fmt.Errorf("%w: %w", ErrFull, err)
}

func (d *disk) put(r *record, how Handling) error {
	if how.Gather && d.queue.slow() {
		return d.appendGathered(r)
	}
	if !how.Background && !how.Reserve {
		defer d.queue.noteServed(time.Now())
	}
	return d.appenders[shards].append(r)
}

func (s *Store) putOnFlash(r *record) error {
	if own := s.stage(r.name, FileSize(r.size)); own.arena != nil {
		defer s.staging.release(own)
		join(own.record, r.parts)
		r = &record{header: r.header, parts: [][]byte{own.record}}
	}
	if err := s.flash.appenders[shards].append(r); err != nil {
		s.staging.release(s.staging.take(r.name))
		return err
	}
	if s.flash.live.Load() >= min(runSize, s.flashLimit.Load()/2) {
		wait.Wake(s.wake)
	}
	return nil
}

// diskOf returns the disk that has a place, or nil.
func (s *Store) diskOf(at place) *disk {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.volumes[at.Volume]; v != nil {
		return v.disk
	}
	return nil
}

// volumesWhere calls match under the store's lock.
func (s *Store) volumesWhere(match func(*volume) bool) (found []*volume) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.volumes {
		if match(v) {
			found = append(found, v)
		}
	}
	return found
}
