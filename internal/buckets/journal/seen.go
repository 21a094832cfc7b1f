package journal

import (
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/changes"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Seen says which writes a bucket had at some moment.
type Seen struct {
	// Writes has the recent logs of its tree, and the log of the site's own writes.
	Writes   record.Vector
	LastPage uint64
	// Changes is the changes.Position of the site.
	Changes uint64
}

// Seen returns what a bucket has in the state from which its head was loaded.
func (h *Head) Seen(r kv.Reader) Seen {
	seen := Seen{h.State.Writes.Vector(), h.LastPage, changes.Position(r)}
	seen.Writes[h.log(r)] = h.Numbered
	return seen
}

// NoteTraceless records a change of an object that leaves no write in the bucket, as a delete of a missing key or a part does.
func (d *Draft) NoteTraceless(o rpc.Object) {
	if kv.Format(d.reader) >= changes.Format {
		d.outcome.Traceless = append(d.outcome.Traceless, changes.SlotsOf(o)...)
	}
}

// TracelessSince reports whether an earlier entry may have noted a change of an object that the bucket had not seen.
func (d *Draft) TracelessSince(seen Seen, o rpc.Object) bool {
	return changes.Since(d.reader, changes.SlotsOf(o), seen.Changes)
}

// ChangedSince reports whether the bucket may have a write for a place that it had not seen. A place without a key stands for any.
// It leaves out the draft's own writes, and those of the site's present log unless here is set.
// It reads nothing if no other site's write has arrived, and here is not set.
func (d *Draft) ChangedSince(seen Seen, at bucket.Position, here bool) (bool, error) {
	if here && d.lastPageOf(at.Key) > seen.LastPage {
		return true, nil
	}
	since := record.Vector{}
	for _, last := range d.State.Writes.Recent {
		if !seen.Writes.Has(last) && (here || last.Log != d.entry.Log) {
			since[last.Log] = seen.Writes[last.Log]
		}
	}
	if len(since) == 0 || at.Key == "" {
		return len(since) > 0, nil
	}
	for _, point := range d.coveredPoints() { // The tree no longer shows a delete that a restore point has.
		if slices.ContainsFunc(point.Writes.Recent, func(last record.Dot) bool { _, counts := since[last.Log]; return counts && !since.Has(last) }) {
			if changed, err := point.ChangedSince(d.ctx, d.journal.nodes, at, since); changed || err != nil {
				return true, nil //nolint:nilerr // A point that has yet to arrive may have such a write.
			}
		}
	}
	return d.State.ChangedSince(d.ctx, d.journal.nodes, at, since)
}

// coveredPoints returns the states of the restore points whose writes the bucket has.
func (d *Draft) coveredPoints() []tree.State {
	if d.points == nil {
		d.points = []tree.State{}
		for e := range d.journal.catalog.Snapshots.Dataset(d.reader, d.id.Owner, record.PointsDataset(d.id.Name)) {
			if point, err := tree.StateOf(&e.Snapshot); err == nil && d.State.Covers(point) { // No tree is emptied for one that can't be decoded.
				d.points = append(d.points, point)
			}
		}
	}
	return d.points
}

// lastPageOf returns the number of the last page that has a write for a key, or for any if that is empty. It is zero if none has.
func (d *Draft) lastPageOf(key string) uint64 {
	if d.lastPages == nil {
		d.lastPages = map[string]uint64{}
		for n := d.SealedPage + 1; n <= d.LastPage; n++ {
			d.lastPages[""] = n
			for w := range d.journal.Writes(d.reader, d.id, n-1, n) {
				for _, v := range []*bucket.Version{w.Remove, w.Add, w.Relock} {
					if v != nil {
						d.lastPages[v.Key] = n
					}
				}
			}
		}
	}
	return d.lastPages[key]
}
