package journal

import (
	"fmt"
	"iter"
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

// UploadsBefore yields the uploads of all buckets that began before a time.
func UploadsBefore(r kv.Reader, t time.Time) iter.Seq2[bucket.ID, bucket.Upload] {
	return func(yield func(bucket.ID, bucket.Upload) bool) {
		for key, value := range kv.Prefix(r, []byte(uploads)) {
			if u := kv.Decode[bucket.Upload](value); u.Began.Before(t) && !yield(bucketOf(uploads, key), u) {
				return
			}
		}
	}
}
