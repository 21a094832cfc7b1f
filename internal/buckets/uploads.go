package buckets

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// expireEvery is how often the leader looks for uploads that are too old, and maxExpired how many it then aborts.
	expireEvery = 10 * time.Minute
	maxExpired  = 100_000
)

var errPartsChanged = s3err.Overloaded.Withf("The upload or its key changed while it was being completed. Try again.")

// findParts returns the bytes that an order to complete an upload would now join. It returns none if the order
// would join nothing, and leaves it to the leader to say why.
func (s *Store) findParts(ctx context.Context, id bucket.ID, o *order) (spans []content.Span, err error) {
	err = s.look(ctx, id, func(v *view) error {
		change := *o.CompleteUpload
		change.Condition = bucket.WriteCondition{}
		edit, _ := bucket.Decide(v, change)
		if edit.Repeated != nil { // The client has missed the first answer, so the gate confirms the object afresh.
			opened, err := v.Open(*edit.Repeated)
			if held, ok := opened.(*content.Held); ok && err == nil {
				o.file = gate.File{Content: held.Ref, Sent: edit.Repeated.Modified}
				held.Release()
			}
			return err
		}
		if len(edit.Join) > 0 {
			spans = spansOf(v.View, edit.Join)
			o.Joined, o.file.Parts = sumOf(spans), make([]gate.File, len(spans))
			for i, span := range spans {
				o.file.Parts[i] = gate.File{Content: span.Ref, Sent: edit.Join[i].Modified}
			}
		}
		return nil
	})
	return spans, err
}

// spansOf returns the bytes of some of the parts of an upload, which are in order.
func spansOf(v *journal.View, parts []bucket.Part) (spans []content.Span) {
	for p := range v.StoredParts(parts[0].UploadID, parts[0].Number) { //nolint:errcheck // Rows of the state give no errors.
		if len(spans) < len(parts) && p.Number == parts[len(spans)].Number {
			spans = append(spans, content.Span{Ref: p.Content, Size: p.Size})
		}
	}
	return spans
}

func sumOf(spans []content.Span) chunk.Name { return chunk.Sum(kv.Encode(spans)) }

// expireUploads aborts uploads once they are too old, until ctx ends.
func (s *Store) expireUploads(ctx context.Context) {
	for {
		old, count := map[bucket.ID][]bucket.Change{}, 0
		s.Group.Look(func(r kv.Reader) {
			for id, u := range s.Journal.UploadsBefore(r, s.now().Add(-bucket.UploadLifetime)) {
				old[id] = append(old[id], bucket.AbortUpload{Key: u.Key, UploadID: u.ID})
				if count++; count == maxExpired {
					return
				}
			}
		})
		for id, aborts := range old {
			for some := range slices.Chunk(aborts, maxWeight) {
				if _, err := s.Apply(ctx, id, some...); err != nil && ctx.Err() == nil {
					s.Log.Warn("could not abort old uploads", "host", id.Owner, "bucket", id.Name, "error", err)
				}
			}
		}
		if !wait.Sleep(ctx, expireEvery) {
			return
		}
	}
}
