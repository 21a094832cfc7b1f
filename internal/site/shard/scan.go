package shard

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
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

// scan enters the records beyond v.Length in the map.
func (s *Store) scan(ctx context.Context, v *volume, d *disk) error {
	s.mu.Lock()
	start, end := v.Length, roundUp(v.Stamp.Size)
	s.mu.Unlock()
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
	twins, err := s.enterFound(v, found)
	if err != nil {
		return err
	}
	// A power cut during a move leaves two records, of which one may be torn.
	for i, twin := range twins {
		reading, _ := s.readRecord(ctx, Want{Name: twin.name, Size: twin.size}, *twin.replaces, priority{checking: true})
		if reading.Err != nil {
			return reading.Err
		} else if reading.Good() {
			twins[i].replaces = nil
		}
	}
	return s.edit(func(e *edit) {
		v.Length, v.scanning, e.changed[v], s.regrouped = end, false, true, true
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
func (s *Store) enterFound(v *volume, records []scanned) (twins []scanned, err error) {
	records = slices.DeleteFunc(records, func(r scanned) bool { return s.hasLegacyFile(r.name) })
	err = s.edit(func(e *edit) {
		for _, r := range records {
			found := e.find(r.name)
			if found != nil && found.Home == r.at {
				continue
			}
			if found != nil {
				r.replaces = &found.Home
			}
			if found != nil && s.has(found.Home) {
				twins = append(twins, r)
			} else {
				e.enter(r.record, v, r.at)
			}
		}
	})
	return twins, err
}
