package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// Less than a full run is moved once writes have paused for lull, or it has waited for lingering.
	lull, lingering = 2 * time.Second, time.Minute
	// A volume is emptied once it is this sparse, which frees its file, and keeps its
	// neighbours in reach of one seek. Where dead records take space, it is done sooner.
	sparse, sparseWithoutHoles = 4, 2
	// A shard that could not be read whole is left alone for damagedFor.
	damagedFor = time.Minute
	// movers bounds the runs in flight, each on a disk of its own if there are that many.
	movers = 4
)

// mover empties flash, disks that drain or give way, sparse volumes and the first release's
// files into the volumes that are being written.
type mover struct {
	s *Store
	// emptied is when there was last nothing to move.
	emptied time.Time
	// damaged has the shards that must stay where they are, as evidence, until repair replaces
	// them, and when to try each again, in case its fault has passed.
	damaged sync.Map
	// destaging, if set, has all of flash moved at once, and nothing else.
	destaging *destaging
}

// load is a shard to move, from a volume or else from a file of the first release.
type load struct {
	resident
	legacy *disk
}

func (s *Store) moveForever(ctx context.Context) {
	m := &mover{s: s, emptied: time.Now()}
	for {
		m.takeDestaging()
		rooms := s.disks.rooms()
		noDisk := len(rooms) == 0
		runs, urgent, err := m.plan(rooms)
		var moved int64
		var moves errgroup.Group
		for i, run := range runs {
			d := choose(rooms, sizeOfRun(run))
			if d == nil {
				if i == 0 {
					err = ErrFull
				}
				break
			}
			delete(rooms, d)
			moved += sizeOfRun(run)
			moves.Go(func() error { return m.move(ctx, run, d, urgent) })
		}
		err = errors.Join(err, moves.Wait())
		m.noteStuck(noDisk || err != nil)
		switch m.noteMoved(moved, err); {
		case ctx.Err() != nil:
			return
		case err != nil:
			s.log.Warn("can't move shards to a disk yet", "error", err)
			m.rest(ctx)
		case len(runs) > 0:
			s.wakeTidier()
		default:
			wait.Nap(ctx, time.Second, s.wake)
		}
	}
}

// plan returns the next runs, and whether they must go ahead of reads.
func (m *mover) plan(targets map[*disk]room) (runs [][]load, urgent bool, err error) {
	s := m.s
	width := min(len(targets), movers)
	volumes, urgent, whole := m.sources(targets)
	var run []load
	var size int64
	add := func(l load) {
		if len(runs) == width || m.stays(l.name) {
			return
		}
		if size > 0 && size+FileSize(l.size) > runSize {
			runs = append(runs, run)
			run = nil
			size = 0
		}
		run, size = append(run, l), size+FileSize(l.size)
	}
	for i := 0; i < len(volumes) && len(runs) < width; i++ {
		residents, err := s.volumes.locations.residents(volumes[i].id)
		if err != nil {
			return nil, false, err
		}
		for _, r := range residents {
			add(load{resident: r})
		}
	}
	for _, d := range s.disks.all() {
		if len(runs) < width && d.present() {
			whole = s.legacy.offer(d, func(l load) bool { add(l); return len(runs) < width }) || whole
		}
	}
	if len(run) > 0 && len(runs) < width && whole {
		runs = append(runs, run)
	}
	return runs, urgent, nil
}

// stays reports whether a shard is damaged, and the site still needs it.
func (m *mover) stays(n Name) bool {
	retryAt, damaged := m.damaged.Load(n)
	if !damaged {
		return false
	}
	if found, _ := m.s.volumes.locations.find(n); time.Now().Before(retryAt.(time.Time)) && (found == nil || found.Dropped == 0) {
		return true
	}
	m.damaged.Delete(n)
	return false
}

// sources returns the volumes to empty, in order. Unless whole is set, only full runs are due.
func (m *mover) sources(targets map[*disk]room) (volumes []*volume, urgent, whole bool) {
	s := m.s
	limit, left := s.flash.disk.limit.Load(), s.disks.dataFolder()
	s.volumes.mu.Lock()
	defer s.volumes.mu.Unlock()
	var pinned, waiting int64
	var others []*volume
	for _, v := range s.volumes.byID {
		switch {
		case v.disk == nil || v.Live == 0 || v.scanning:
		case v.Flash:
			volumes = append(volumes, v)
			pinned += v.Length
			waiting += v.Live
		case v.disk.draining.Load() || v.disk.givesWay(targets) || v.disk != left && !v.appending && s.volumes.isSparse(v):
			v.sealed, others = true, append(others, v)
		}
	}
	// Shards that were written together stay together.
	order := func(a, b *volume) int { return cmp.Compare(a.Created, b.Created) }
	slices.SortFunc(volumes, order)
	slices.SortFunc(others, order)
	if m.destaging != nil {
		return volumes, true, true
	}
	urgent = len(volumes) > 0 && pinned > limit/2
	if waiting == 0 && len(others) == 0 {
		m.emptied = time.Now()
	}
	whole = urgent || time.Since(time.Unix(0, s.lastPut.Load())) > lull || time.Since(m.emptied) > lingering
	if !whole && waiting < runSize {
		volumes = nil
	}
	if whole {
		m.emptied = time.Now()
	}
	return append(volumes, others...), urgent, whole
}

// isSparse reports whether a volume on a disk is worth emptying. The caller holds vs.mu.
func (vs *volumeSet) isSparse(v *volume) bool {
	if vs.noHoles[v.disk] {
		return v.Live*sparseWithoutHoles <= v.Length
	}
	return v.Live*sparse <= v.Length && v.Length >= inMemoryVolume
}

func sizeOfRun(run []load) (size int64) {
	for _, l := range run {
		size += FileSize(l.size)
	}
	return size
}

// move writes a run of shards to a disk with one write and one sync.
func (m *mover) move(ctx context.Context, run []load, d *disk, urgent bool) error {
	s := m.s
	var unstaged int64
	inMemory := make([]staged, len(run))
	for i, l := range run {
		if inMemory[i] = s.staging.take(l.name); inMemory[i].arena == nil {
			unstaged += FileSize(l.size)
		}
	}
	buf, whole := bufferFor(s.native, unstaged)
	var abandoned atomic.Bool
	note := func(err error) error {
		if errors.Is(err, errHung) {
			abandoned.Store(true)
		}
		return err
	}
	defer func() {
		if ctx.Err() == nil && !abandoned.Load() { // Otherwise a disk may still be using them.
			buffer.Put(whole)
			s.staging.release(inMemory...)
		}
	}()
	records := make([]*record, len(run))
	var reads errgroup.Group
	reads.SetLimit(readers)
	for i, l := range run {
		into, filled := inMemory[i].record, inMemory[i].arena != nil
		if !filled {
			into, buf = buf[:FileSize(l.size)], buf[FileSize(l.size):]
		}
		reads.Go(func() (err error) { records[i], err = m.lift(ctx, l, into, filled, !urgent); return note(err) })
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	if records = slices.DeleteFunc(records, func(r *record) bool { return r == nil }); len(records) == 0 {
		return nil
	}
	if err := d.change(ctx, !urgent, func() error { return d.appenders[shards].append(records...) }); err != nil {
		return note(err)
	}
	for _, r := range records {
		s.flash.cacheMetadata(r.header, r.parts[0][dataOffset(r.size):])
		if r.replaces != nil && s.volumes.diskOf(*r.replaces) == s.flash.disk {
			s.flash.cacheSmall(r.header, r.parts[0])
		}
	}
	return m.removeMovedLegacy(run)
}

// lift reads a shard's record into buf and checks it, unless buf is filled already.
// It returns nil for one that is not to be moved.
func (m *mover) lift(ctx context.Context, l load, buf []byte, filled, background bool) (*record, error) {
	s := m.s
	r := &record{parts: [][]byte{buf}, cold: true}
	var intact bool
	var err error
	if l.legacy != nil {
		r.header, intact, err = s.legacy.lift(ctx, l, buf)
	} else {
		var found *entry
		if found, err = s.volumes.locations.find(l.name); found == nil || found.Home != l.at {
			return nil, err
		}
		if found.Dropped != 0 {
			return nil, s.reclaimer.removeDropped([]Name{l.name})
		}
		r.header, r.replaces = found.header(l.name), &l.at
		if filled {
			return r, nil
		}
		intact, err = s.liftRecord(ctx, l.at, buf, background)
	}
	if err != nil && (ctx.Err() != nil || errors.Is(err, errHung) || vfsutil.IsShortage(err)) {
		return nil, err
	}
	// What can't be read must not hold up the rest of its run.
	if err != nil || !intact || len(l.name.rottenPages(buf[headerSize:], buf[dataOffset(l.size):][:l.size])) > 0 {
		m.damaged.Store(l.name, time.Now().Add(damagedFor))
		s.volumes.suspect(l.name)
		return nil, nil
	}
	return r, nil
}

func (s *Store) liftRecord(ctx context.Context, at place, buf []byte, background bool) (intact bool, err error) {
	d := s.volumes.diskOf(at)
	if d == nil {
		return false, errors.New("a volume has gone")
	}
	r := &request{at: at, buf: buf, direct: !d.flash, background: background}
	if d.flash {
		r.bad, err = d.read(r)
	} else {
		err = d.queue.do(ctx, r)
	}
	return err == nil && len(r.bad) == 0, err
}
