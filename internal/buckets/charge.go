package buckets

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Meter holds hosts to their quotas. It is usage.Service.
type Meter interface {
	ChargeObject(ctx context.Context, host, kind string, size int64, store func(announce content.Announce) (added uint64, err error)) error
	ChargeRecords(ctx context.Context, host, kind string, optional, needed uint64) error
}

// bucketBytes is about what a site keeps of an empty bucket, even once it is deleted.
const bucketBytes = 1 << 10

// bill adds up the records that a draft makes the site keep: versions, delete markers, uploads, parts and buckets.
// Bodies are charged as they are staged.
type bill struct {
	// needed are the markers that hide or replace an object. No quota refuses those, and there are at most two for each object.
	optional, needed uint64
	// refusal, if set, is the answer to every change that would add to optional.
	refusal error
	// takesLocks exempts restic's locks from that.
	takesLocks bool
}

// add carries out a change that needs so many optional bytes, unless it is refused.
func (b *bill) add(bytes uint64, change func() error) error {
	if bytes > 0 && b.refusal != nil {
		return b.refusal
	}
	err := change()
	if err == nil {
		b.optional += bytes
	}
	return err
}

// addEdit is add for an edit of a state, whose bytes are at ref. It returns the edit that was made.
// No delete is refused: one that would only add a marker that hides nothing makes no edit instead.
func (b *bill) addEdit(state bucket.State, edit bucket.Edit, ref content.Ref, change func() error) (bucket.Edit, error) {
	if edit.Add == nil && edit.Begin == nil && edit.AddPart == nil {
		return edit, change()
	}
	bytes := uint64(len(kv.Encode([]any{edit.Add, edit.Begin, edit.AddPart, ref})))
	if edit.Add != nil && edit.Add.DeleteMarker {
		switch _, err := bucket.Lookup(state, edit.Add.Key, ""); {
		case err == nil || edit.Remove != nil && !edit.Remove.DeleteMarker:
			b.needed += bytes
			return edit, change()
		case b.refusal != nil && errors.Is(err, s3err.NoSuchKey):
			return bucket.Edit{}, nil
		}
	}
	if v := edit.Add; b.takesLocks && v != nil && !v.DeleteMarker && bucket.ResticKind(bucket.Place{Key: v.Key}, v.Size) == "lock" {
		b.optional += bytes
		return edit, change()
	}
	return edit, b.add(bytes, change)
}
