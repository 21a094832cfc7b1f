// Package image brings a saved disk up to date from a list of changed blocks.
//
// Such a list is true against one earlier state only, and a wrong one would corrupt every
// later snapshot in silence. So Disk.Mismatch ties it to one snapshot, and Update verifies a part of the disk each time.
package image

import (
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/nbd"
)

// Export is a disk that does not change, as an *nbd.Client reads it.
type Export interface {
	io.ReaderAt
	Size() int64
	Has(context string) bool
	Status(context string, from, to int64) iter.Seq2[nbd.Extent, error]
}

// Disk is an export to be saved.
type Disk struct {
	Export
	// Path is where it goes in the snapshot.
	Path    string
	Changes Changes
	// Intact, unless nil, is called after the last read. It fails if the export may have changed after all.
	Intact func() error
	// Torn, unless nil, is called then too. It reports whether a file beneath the disk has changed meanwhile.
	Torn func() bool
	// Files are all that hold a stopped machine's disk, which has no Changes. Formats are those of its images.
	Files, Formats []string
	// Slice is the part of its file or device that the disk has, or is empty.
	Slice Range
	// Warning, unless empty, is told to the user. The disk is saved all the same.
	Warning string
	// Unreadable, unless nil, says why the disk has no Export.
	Unreadable error
}

// Changes says that an export's Bitmap marks all that was written since the snapshot Base recorded Checkpoint.
type Changes struct {
	// Base is its ID, or at least minBase digits of that.
	Base               string
	Checkpoint, Bitmap string
	// Unknown, unless empty, says why there is no such list.
	Unknown string
}

// minBase is as many digits as commands print. Fewer might fit another snapshot, once the one that is meant has gone.
const minBase = 8

// Mismatch says why the list of changes doesn't count against a snapshot, which has old at the disk's path.
// Either may be nil. It returns nothing if the list counts.
func (d *Disk) Mismatch(base *api.SnapshotInfo, old *manifest.Entry) string {
	switch c := d.Changes; {
	case c.Unknown != "":
		return c.Unknown
	case base == nil || !strings.HasPrefix(base.ID.String(), c.Base):
		return fmt.Sprintf("the site has no snapshot %s of this dataset to build on", c.Base[:minBase])
	case c.Checkpoint == "" || base.Snapshot.Annotations[record.NoteCheckpoint] != c.Checkpoint:
		return fmt.Sprintf("snapshot %s did not record the checkpoint %q", c.Base[:minBase], c.Checkpoint)
	case old == nil || old.Type != manifest.File:
		return fmt.Sprintf("snapshot %s is not of this disk", c.Base[:minBase])
	case old.Changed:
		return "it changed while it was last read"
	case old.Size != uint64(d.Size()):
		return fmt.Sprintf("its size has changed from %d to %d bytes", old.Size, d.Size())
	case !d.Has(nbd.DirtyBitmap(c.Bitmap)):
		return fmt.Sprintf("the export has no bitmap %q", c.Bitmap)
	}
	return ""
}

// Range is the bytes from one offset up to another.
type Range struct{ From, To uint64 }

// Size returns how many they are.
func (r Range) Size() uint64 { return r.To - r.From }

func rangeOf(s manifest.Span) Range { return Range{s.Offset, s.Offset + s.Size} }

// Sink takes the bytes of a range in order.
type Sink interface {
	Hole(size uint64)
	// Data reads all that lies between two holes.
	Data(io.Reader) error
}

// Copy passes a range to a sink, and reads none of its holes.
func (d *Disk) Copy(r Range, sink Sink) error {
	data := func(to uint64) error {
		if to == r.From {
			return nil
		}
		return sink.Data(io.NewSectionReader(d, int64(r.From), int64(to-r.From)))
	}
	for hole, err := range d.holes(r) {
		if err == nil {
			err = data(hole.From)
		}
		if err != nil {
			return err
		}
		sink.Hole(hole.Size())
		r.From = hole.To
	}
	return data(r.To)
}

// holes yields the parts of a range that the export twice says are zeros. QEMU looks first at a frozen view's
// overlay and then at the live disk, so one answer may show a discard that came in between. By the next, the overlay has the old bytes.
func (d *Disk) holes(r Range) iter.Seq2[Range, error] {
	return func(yield func(Range, error) bool) {
		if !d.Has(nbd.Allocation) {
			return
		}
		for seeming, err := range d.flagged(nbd.Allocation, nbd.Zero, r) {
			if err != nil {
				yield(Range{}, err)
				return
			}
			for hole, err := range d.flagged(nbd.Allocation, nbd.Zero, seeming) {
				if !yield(hole, err) {
					return
				}
			}
		}
	}
}

// flagged yields the longest parts of a range whose status has a flag.
func (d *Disk) flagged(context string, flag uint32, r Range) iter.Seq2[Range, error] {
	return func(yield func(Range, error) bool) {
		run := Range{r.From, r.From}
		for x, err := range d.Status(context, int64(r.From), int64(r.To)) {
			switch end := uint64(x.Offset + x.Length); {
			case err != nil:
				yield(Range{}, err)
				return
			case x.Flags&flag != 0:
				run.To = end
			case run.Size() > 0 && !yield(run, nil):
				return
			default:
				run = Range{end, end}
			}
		}
		if run.Size() > 0 {
			yield(run, nil)
		}
	}
}
