package journal

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// maxUploadRows bounds a bucket's unfinished uploads and their parts together.
const maxUploadRows = 250_000

// Part is a part of an upload, and where its bytes are.
type Part struct {
	bucket.Part
	Content manifest.Content
}

func uploadPlace(u bucket.Upload) bucket.Position { return bucket.Position{Key: u.Key, ID: u.ID} }

func partPlace(p Part) bucket.Position {
	return bucket.Position{Key: p.UploadID, ID: fmt.Sprintf("%016x", max(p.Number, 0))}
}

func uploadKey(id bucket.ID, key, upload string) []byte {
	return append(bucketKey(uploads, id), manifest.KeyName(key, upload)...)
}

func partsKey(id bucket.ID, upload string) []byte {
	return append(bucketKey(parts, id), upload+"\x00"...)
}

// uploadEdit changes a bucket's uploads. One field is set.
type uploadEdit struct {
	Begin   *bucket.Upload   `cbor:",omitempty"`
	AddPart *Part            `cbor:",omitempty"`
	End     *bucket.Position `cbor:",omitempty"`
	EndAll  bool             `cbor:",omitempty"`
}

// apply returns how many rows the bucket has gained.
func (e uploadEdit) apply(tx kv.Tx, id bucket.ID) int64 {
	switch {
	case e.Begin != nil:
		return put(tx, uploadKey(id, e.Begin.Key, e.Begin.ID), e.Begin)
	case e.AddPart != nil:
		return put(tx, numbered(partsKey(id, e.AddPart.UploadID), uint64(e.AddPart.Number)), e.AddPart)
	case e.End != nil:
		tx.Delete(uploadKey(id, e.End.Key, e.End.ID))
		return -1 - deleteAll(tx, partsKey(id, e.End.ID))
	}
	return -deleteAll(tx, bucketKey(uploads, id)) - deleteAll(tx, bucketKey(parts, id))
}

func put(tx kv.Tx, key []byte, value any) (added int64) {
	if _, had := tx.Get(key); !had {
		added = 1
	}
	kv.Store(tx, key, value)
	return added
}

func deleteAll(tx kv.Tx, prefix []byte) (deleted int64) {
	for key := range kv.Prefix(tx, prefix) {
		tx.Delete(key)
		deleted++
	}
	return deleted
}

// rows yields the values from a key to the end of a prefix.
func rows[T any](r kv.Reader, from, prefix []byte) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, value := range r.Scan(from, kv.PrefixEnd(prefix)) {
			if !yield(kv.Decode[T](value), nil) {
				return
			}
		}
	}
}

// uploadRow returns an upload as it is stored. It may have been begun before keys were encrypted.
func (v *View) uploadRow(at bucket.Position) (stored bucket.Upload, found bool) {
	if stored, found = kv.Load[bucket.Upload](v.reader, uploadKey(v.id, v.journal.encrypt(v.reader).text(at.Key), at.ID)); found {
		return stored, true
	}
	return kv.Load[bucket.Upload](v.reader, uploadKey(v.id, at.Key, at.ID))
}

// uploadStretch is the places of the first stretchSize stored uploads from some place on.
// The rows are in the order of their encrypted keys, so each stretch takes a scan of the bucket's uploads.
type uploadStretch struct {
	from   bucket.Position
	places []bucket.Position
}

const stretchSize = 2000

func comparePlaces(a, b bucket.Position) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.ID, b.ID))
}

func (s *uploadStretch) trim() {
	slices.SortFunc(s.places, comparePlaces)
	s.places = s.places[:min(len(s.places), stretchSize)]
}

func (s *uploadStretch) covers(at bucket.Position) bool {
	return s != nil && !before(at, s.from) && (len(s.places) < stretchSize || !before(s.places[stretchSize-1], at))
}

// uploadPlaces yields those of the stored uploads, in no order.
func (v *View) uploadPlaces(yield func(bucket.Position) bool) {
	for _, value := range kv.Prefix(v.reader, bucketKey(uploads, v.id)) {
		if row := kv.Decode[struct{ Key, ID string }](value); !yield(bucket.Position{Key: v.journal.decrypt.text(row.Key), ID: row.ID}) {
			return
		}
	}
}

func (v *View) sortUploads(from bucket.Position) *uploadStretch {
	s := &uploadStretch{from: from}
	for at := range v.uploadPlaces {
		if !before(at, from) {
			if s.places = append(s.places, at); len(s.places) == 2*stretchSize {
				s.trim()
			}
		}
	}
	s.trim()
	return s
}

func (v *View) storedUploads(from bucket.Position) iter.Seq2[bucket.Upload, error] {
	return func(yield func(bucket.Upload, error) bool) {
		for at := from; ; at = after(at) {
			if !v.sorted.covers(at) {
				v.sorted = v.sortUploads(at)
			}
			i, _ := slices.BinarySearchFunc(v.sorted.places, at, comparePlaces)
			if i == len(v.sorted.places) {
				return
			}
			at = v.sorted.places[i]
			if stored, _ := v.uploadRow(at); !yield(codeUpload(v.journal.decrypt, stored), nil) {
				return
			}
		}
	}
}

// UploadsBefore yields the uploads of all buckets that began before a time.
func (j *Journal) UploadsBefore(r kv.Reader, t time.Time) iter.Seq2[bucket.ID, bucket.Upload] {
	return func(yield func(bucket.ID, bucket.Upload) bool) {
		for key, value := range kv.Prefix(r, []byte(uploads)) {
			if u := kv.Decode[bucket.Upload](value); u.Began.Before(t) && !yield(bucketOf(uploads, key), codeUpload(j.decrypt, u)) {
				return
			}
		}
	}
}
