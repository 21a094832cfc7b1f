package journal

import (
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// The pages of one bucket, and of all, take no more writes beyond these sizes in bytes. A small write has about 400.
const maxSize, maxSiteSize = 16 << 20, 64 << 20

// maxWithDeletes is the size up to which the pages of all buckets take deletes, while the site has no room to seal them.
const maxWithDeletes = 2 * maxSiteSize

// Head is a bucket's row. It outlasts the bucket, whose later writes must follow its earlier ones.
// The zero value is that of a bucket which this site has never had.
type Head struct {
	// Seal is the seal that the site shows, and State what it holds.
	Seal  record.ID
	State tree.State
	// Setup includes the writes in the pages.
	Setup
	// Revision grows with each change that could alter a decision. Sealing is none.
	Revision uint64
	// Numbered is the last number that this site gave to a write.
	Numbered uint64
	// The bucket has the pages after SealedPage, up to LastPage.
	SealedPage, LastPage uint64
	// Backlog adds up those pages, and Unsealed is the time of the first, or zero.
	Backlog  Tally
	Unsealed time.Time
	// UploadRows counts the uploads that are under way, and their parts.
	UploadRows int64
	// Departures counts how often the site has left the bucket. LeftWith has the last writes that it showed then, until they are
	// back or Forgone. See leave.go.
	Departures uint16        `cbor:",omitzero" format:"7"`
	LeftWith   record.Vector `cbor:",omitzero" format:"7"`
	Forgone    record.Vector `cbor:",omitzero" format:"7"`
	// Left is what format 6 has of LeftWith: the last write in the site's log of the time.
	// It is a pointer because omitzero never leaves out an array.
	Left *record.Dot `cbor:",omitzero" format:"6"`
}

// Setup is what clients see of a bucket itself.
type Setup struct {
	Exists   bool
	Created  time.Time
	Settings bucket.Settings
	// Shown, if the bucket does not exist, may be a restore point that goes by its name.
	Shown *Shown
}

// Shown is a restore point or a seal that one site shows as a read-only bucket, for as long as it has any of it.
type Shown struct {
	ID    record.ID
	State tree.State
	Rewinding
	// Locks add the locks that restic holds while it reads, oldest first. They are stored as the writes of a page are.
	Locks []tree.Write `cbor:",omitzero" format:"5"`
}

// Rewinding says how far a restore point is shown behind its own state.
type Rewinding struct {
	// WithRemoved shows it as tree.State.WithRemoved does, but with only what was written before Before, unless that is zero.
	WithRemoved bool
	Before      time.Time
}

// Tally counts what some writes take and change.
type Tally struct {
	// Size is their bytes in the journal.
	Size int64
	// Objects and Bytes are what the bucket has gained, and may be negative.
	Objects, Bytes int64
}

func (t *Tally) add(other Tally, sign int64) {
	t.Size += sign * other.Size
	t.Objects += sign * other.Objects
	t.Bytes += sign * other.Bytes
}

// Totals returns the number and size of the bucket's objects, old versions included.
func (h *Head) Totals() (objects, bytes int64) {
	return h.State.Totals.Objects + h.Backlog.Objects, h.State.Totals.Bytes + h.Backlog.Bytes
}

// IsSealed reports whether the bucket has no pages.
func (h *Head) IsSealed() bool { return h.SealedPage == h.LastPage }

// Load returns a bucket's row.
func Load(r kv.Reader, id bucket.ID) Head {
	h, _ := kv.Load[Head](r, bucketKey(heads, id))
	return h
}

// save stores h in the place of was.
func (h *Head) save(tx kv.Tx, id bucket.ID, was *Head) {
	kv.Store(tx, bucketKey(heads, id), h)
	if grown := h.Backlog.Size - was.Backlog.Size; grown != 0 {
		kv.Store(tx, []byte(siteSize), sizeOfAll(tx)+grown)
	}
	switch {
	case h.IsSealed() && !was.IsSealed():
		tx.Delete(bucketKey(unsealed, id))
	case !h.IsSealed() && was.IsSealed():
		tx.Set(bucketKey(unsealed, id), nil)
	}
}

// Heads yields the rows of an owner's buckets in order, or those of all if the owner is empty. Some may not exist.
func Heads(r kv.Reader, owner string) iter.Seq2[bucket.ID, Head] {
	prefix := heads
	if owner != "" {
		prefix += owner + "\x00"
	}
	return func(yield func(bucket.ID, Head) bool) {
		for key, value := range kv.Prefix(r, []byte(prefix)) {
			if !yield(bucketOf(heads, key), kv.Decode[Head](value)) {
				return
			}
		}
	}
}

// Unsealed returns the buckets that have pages.
func Unsealed(r kv.Reader) (ids []bucket.ID) {
	for key := range kv.Prefix(r, []byte(unsealed)) {
		ids = append(ids, bucketOf(unsealed, key))
	}
	return ids
}

// Fullness says how near a bucket's pages, or the site's, are to their bound. At 1 the bucket takes no more.
func (h *Head) Fullness(r kv.Reader) float64 {
	if h.IsSealed() { // Buckets that can't be sealed must not stop those that can.
		return 0
	}
	return max(float64(h.Backlog.Size)/maxSize, float64(sizeOfAll(r))/maxSiteSize)
}

func sizeOfAll(r kv.Reader) int64 {
	size, _ := kv.Load[int64](r, []byte(siteSize))
	return size
}

// Info describes a bucket as clients see it, and reports whether they see one.
func (j *Journal) Info(r kv.Reader, id bucket.ID, s Setup) (info bucket.Info, exists bool) {
	info = bucket.Info{Name: id.Name, Created: s.Created, Settings: s.Settings, LongestLock: bucket.DefaultLongestLock}
	if s.Shown == nil {
		return info, s.Exists
	}
	info.ReadOnly = true
	return info, j.catalog.Buckets.CanOpen(r, s.Shown.ID)
}

// Owned describes the buckets that an owner sees, by name.
func (j *Journal) Owned(r kv.Reader, owner string) (owned []bucket.Info) {
	for id, h := range Heads(r, owner) {
		if info, exists := j.Info(r, id, h.Setup); exists {
			owned = append(owned, info)
		}
	}
	return owned
}
