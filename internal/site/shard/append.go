package shard

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

const (
	// runSize is the most that one write and one sync carry. A spindle then spends
	// four fifths of its time moving bytes, and keeps a read waiting for 0.2 s.
	runSize = 32 << 20

	// A volume is about a sixteenth of what its disk holds, within these bounds. So a
	// small store frees whole files, and a large one has few.
	leastVolume, mostVolume, volumeShare = 8 << 20, 1 << 30, 16
	// inMemoryVolume suits a simulated file system, which copies a file to sync it.
	inMemoryVolume = 1 << 20
)

// appender adds records to the end of one volume after another. Records that
// arrive during a write share the next one, and its sync.
type appender struct {
	disk    *disk
	content content
	// gathers says that its records are repair's.
	gathers bool
	// turn holds a token while a caller writes, and guards current and when the last gathered write began.
	turn    chan struct{}
	current *volume
	began   time.Time

	mu      sync.Mutex
	waiting []*submission
}

type submission struct {
	records []*record
	size    int64
	done    chan error
}

// append returns once the records are durable, and in the map.
func (a *appender) append(records ...*record) error {
	own := &submission{records: records, done: make(chan error, 1)}
	for _, r := range records {
		own.size += lengthOf(r.parts)
	}
	a.disk.writing.Add(own.size)
	defer a.disk.writing.Add(-own.size)
	a.mu.Lock()
	a.waiting = append(a.waiting, own)
	a.mu.Unlock()
	for hung := a.disk.writes.hung(); ; {
		select {
		case err := <-own.done:
			return err
		case <-hung:
			if hung = nil; a.withdraw(own) {
				return errHung
			}
		case a.turn <- struct{}{}:
			if len(own.done) == 0 {
				a.writeWaiting()
			}
			<-a.turn
		}
	}
}

// withdraw takes a submission back, unless its write has begun.
func (a *appender) withdraw(s *submission) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.Index(a.waiting, s)
	if i >= 0 {
		a.waiting = slices.Delete(a.waiting, i, i+1)
	}
	return i >= 0
}

func (a *appender) writeWaiting() {
	if a.gathers {
		a.gather()
	}
	var records []*record
	var size int64
	var batch []*submission
	a.mu.Lock()
	for len(a.waiting) > 0 && (size == 0 || size+a.waiting[0].size <= runSize) {
		next := a.waiting[0]
		a.waiting[0], a.waiting = nil, a.waiting[1:]
		batch = append(batch, next)
		records = append(records, next.records...)
		size += next.size
	}
	a.mu.Unlock()
	err := a.disk.writes.watch(func() error {
		if err := a.write(records); !errors.Is(err, errTampered) {
			return err
		}
		return a.write(records)
	})
	if err != nil && !vfsutil.IsShortage(err) {
		a.disk.failure.Store(&failure{err: err, when: time.Now()})
	}
	for _, s := range batch {
		s.done <- err
	}
}

func (a *appender) write(records []*record) error {
	vs := a.disk.volumes
	v, start, err := a.begin()
	if err != nil {
		return err
	}
	var parts [][]byte
	var cold int64
	places, end := make([]place, len(records)), start
	for i, r := range records {
		places[i] = (place{Volume: v.id, Offset: end})
		if r.part == nil {
			r.encode(r.parts[0], places[i])
		}
		parts, end = append(parts, r.parts...), end+lengthOf(r.parts)
		if r.cold {
			cold += lengthOf(r.parts)
		}
	}
	if direct := !a.disk.flash && cold > (end-start)*3/4; a.gathers {
		err = a.disk.writeInSlices(v, parts, start)
	} else {
		err = vs.change(v, a.disk, true, func(f vfs.File) error { return writeAt(f, parts, start, direct, a.disk.queue.slow()) })
	}
	return errors.Join(err, vs.edit(func(e *edit) {
		v.appending, v.Length, e.changed[v] = false, end, true
		if v.Flash {
			vs.flashUsed.Add(end - start)
		}
		if err != nil {
			v.sealed = true
			v.free(start, end-start)
			return
		}
		for i, r := range records {
			e.enter(r, v, places[i])
		}
	}))
}

// begin returns the volume to write to, and where.
func (a *appender) begin() (*volume, int64, error) {
	vs, limit := a.disk.volumes, a.volumeSize()
	vs.mu.Lock()
	if v := a.current; v != nil {
		if v.sealed = v.sealed || v.Length >= limit || v.disk != a.disk; !v.sealed {
			defer vs.mu.Unlock()
			v.appending = true
			return v, v.Length, nil
		}
	}
	vs.mu.Unlock()
	if err := a.disk.prepare(); err != nil {
		return nil, 0, err
	}
	v := &volume{id: rand.Uint64(), disk: a.disk, appending: true}
	v.Flash, v.Content, v.Created = a.disk.flash, a.content, time.Now().UnixNano()
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.byID[v.id], a.current = v, v
	return v, 0, nil
}

func (a *appender) volumeSize() int64 {
	switch {
	case !a.disk.env.native:
		return inMemoryVolume
	case a.disk.flash:
		return min(max(a.disk.limit.Load()/(4*volumeShare), inMemoryVolume), 4*runSize)
	}
	return min(max(a.disk.live.Load()/volumeShare, leastVolume), mostVolume)
}
