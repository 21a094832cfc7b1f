package shard

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// scanWindow is how much a scan reads for each header. It covers the small records that follow.
const scanWindow = 256 << 10

// eachHeader visits the records that begin between two offsets of a volume, and returns where the
// last one ends, if that is later. Where it finds none, as in a hole, it tries each following page.
func eachHeader(volume uint64, start, end int64, read func(place, []byte) error, visit func(header, place) error) (int64, error) {
	window, whole := alignedBuffer(scanWindow)
	defer buffer.Put(whole)
	for at := start; at < end; {
		from, buf := at, window[:min(scanWindow, end-at)]
		if err := read(place{Volume: volume, Offset: from}, buf); err != nil {
			return end, err
		}
		for at < from+int64(len(buf)) {
			here := place{Volume: volume, Offset: at}
			h, ok := decodeHeader(buf[at-from:], here)
			if at += PageSize; !ok {
				continue
			}
			if err := visit(h, here); err != nil {
				return end, err
			}
			at = here.Offset + FileSize(h.size)
		}
		end = max(end, at)
	}
	return end, nil
}

// scanner brings the volumes and their map up to date with the files on a disk.
type scanner struct {
	*env
	volumes *volumeSet
	legacy  *legacyShards
	reader  *reader
}

func (sc *scanner) holdsVolumes(d *disk) bool {
	return len(sc.volumes.where(func(v *volume) bool { return v.disk == d })) > 0
}

func (sc *scanner) missesVolumes() bool {
	return len(sc.volumes.where(func(v *volume) bool { return v.disk == nil && v.Live > 0 && !v.Flash })) > 0
}

func (sc *scanner) hasRegrouped() bool {
	sc.volumes.mu.Lock()
	defer sc.volumes.mu.Unlock()
	return sc.volumes.regrouped
}

// relist matches a disk's files with the volumes. It returns the rest of the job,
// which is to read the records that the map lacks.
func (sc *scanner) relist(d *disk, there bool) func(context.Context) error {
	// A volume that begins after this is not in the list, and must not be missed there.
	before := sc.volumes.where(func(v *volume) bool { return v.disk == d && v.Length > 0 })
	var files []string
	if there {
		var err error
		if _, err = d.fs.Stat(d.dir); err == nil {
			sc.volumes.warnIfUnwatched(sc.volumes.watch.add(d.dir))
			files, err = d.fs.List(d.dir)
		}
		if vfsutil.IsShortage(err) {
			sc.volumes.watch.miss()
			return func(context.Context) error { return err }
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			there = false
			d.condition.Store(&condition{state: Failed, problem: err.Error()})
		}
		d.noteEarlier()
	}
	sc.legacy.find(d, there)
	listed := map[uint64]bool{}
	var grown []*volume
	for _, file := range files {
		if id, ok := parseVolumeFile(file); ok {
			if v := sc.volumes.attach(d, id); v != nil {
				grown = append(grown, v)
			}
			listed[id] = true
		}
	}
	for _, v := range before {
		if !listed[v.id] {
			sc.volumes.detach(v, d)
		}
	}
	return func(ctx context.Context) error {
		for _, v := range grown {
			if err := sc.scan(ctx, v, d); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				sc.log.Error("can't read a volume, whose shards count as lost for now", "file", d.volumePath(v.id), "error", err)
				sc.volumes.detach(v, d)
				if vfsutil.IsShortage(err) || errors.Is(err, errHung) {
					sc.volumes.watch.miss()
				}
			}
		}
		return nil
	}
}

// scan enters the records beyond v.Length in the map. Their writer may have died before it synced them.
func (sc *scanner) scan(ctx context.Context, v *volume, d *disk) error {
	sc.volumes.mu.Lock()
	start, end := v.Length, roundUp(v.Stamp.Size)
	sc.volumes.mu.Unlock()
	if err := d.fs.inherit(d.volumePath(v.id)); err != nil {
		return err
	}
	var found []scanned
	complete := true
	end, err := eachHeader(v.id, start, end, func(at place, buf []byte) error {
		bad, err := d.readUnlessHung(&request{at: at, buf: buf})
		complete = complete && len(bad) == 0
		return errors.Join(err, ctx.Err())
	}, func(h header, at place) error {
		found = append(found, scanned{&record{header: h}, at})
		return nil
	})
	if err != nil {
		return err
	}
	if !complete && len(found) == 0 && end-start > PageSize {
		return errors.New("no record could be read")
	}
	twins, err := sc.enterFound(v, found)
	if err != nil {
		return err
	}
	// A power cut during a move leaves two records, of which one may be torn.
	for i, twin := range twins {
		reading, _ := sc.reader.readRecord(ctx, Want{Name: twin.name, Size: twin.size}, *twin.replaces, priority{checking: true})
		if reading.Err != nil {
			return reading.Err
		} else if reading.Good() {
			twins[i].replaces = nil
		}
	}
	return sc.volumes.edit(func(e *edit) {
		v.Length, v.scanning, e.changed[v], sc.volumes.regrouped = end, false, true, true
		if complete {
			v.free(start, end-start) // Only what lies between the records is freed.
		}
		for _, twin := range twins {
			e.enter(twin.record, v, twin.at)
		}
	})
}

// scanned is a record that a scan has found.
type scanned struct {
	*record
	at place
}

// enterFound enters the records whose shards the node doesn't have, and returns the
// others, as replacements. A file of the first release is there until its record is whole.
func (sc *scanner) enterFound(v *volume, records []scanned) (twins []scanned, err error) {
	records = slices.DeleteFunc(records, func(r scanned) bool { return sc.legacy.hasFile(r.name) })
	err = sc.volumes.edit(func(e *edit) {
		for _, r := range records {
			found := e.find(r.name)
			if found != nil && found.Home == r.at {
				continue
			}
			if found != nil {
				r.replaces = &found.Home
			}
			if found != nil && sc.volumes.has(found.Home) {
				twins = append(twins, r)
			} else {
				e.enter(r.record, v, r.at)
			}
		}
	})
	return twins, err
}
