package shard

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
)

// scanWindow is how much a scan reads for each header. It covers the small records that follow.
const scanWindow = 256 << 10

// scan enters the records beyond v.Length in the map. Where it finds none, as in a
// hole, it tries each following page.
func (s *Store) scan(ctx context.Context, v *volume, d *disk) error {
	s.mu.Lock()
	start, end := v.Length, roundUp(v.Stamp.Size)
	s.mu.Unlock()
	window, whole := alignedBuffer(scanWindow)
	defer buffer.Put(whole)
	var found []scanned
	complete := true
	for at := start; at < end; {
		from, buf := at, window[:min(scanWindow, end-at)]
		bad, err := d.readUnlessHung(&request{at: place{Volume: v.id, Offset: from}, buf: buf})
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		complete = complete && len(bad) == 0
		for at < from+int64(len(buf)) {
			here := place{Volume: v.id, Offset: at}
			h, ok := decodeHeader(buf[at-from:], here)
			at += PageSize
			if ok {
				found, at = append(found, scanned{&record{header: h}, here}), here.Offset+FileSize(h.size)
			}
		}
		end = max(end, at)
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
