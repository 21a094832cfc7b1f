package buckets

import (
	"context"
	"io"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Stage implements bucket.Store.
func (s *Store) Stage(ctx context.Context, id bucket.ID, at bucket.Place, size int64, data io.Reader) (bucket.Content, error) {
	source := content.Source{Bucket: id, Size: size, Data: data, At: at}
	var refusal error
	s.Group.Look(func(r kv.Reader) {
		head := journal.Load(r, id)
		source.Sealed, refusal = head.State, s.mayAnswer(r, id, &head)
	})
	if refusal != nil {
		return nil, refusal
	}
	staged, err := s.charge(ctx, id, bucket.ResticKind(at, size), size, func(announce content.Announce) (*content.Held, uint64, error) {
		source.Announce = announce
		return s.content.Stage(ctx, source)
	})
	if err != nil {
		return nil, err
	}
	return staged, nil
}

// storer stores some bytes, and returns how many that has added to the site.
type storer func(announce content.Announce) (*content.Held, uint64, error)

// charge calls store, which takes size bytes from a client, if the owner's quota allows. It counts what that adds to the site.
func (s *Store) charge(ctx context.Context, id bucket.ID, kind string, size int64, store storer) (held *content.Held, err error) {
	err = s.Meter.ChargeObject(ctx, id.Owner, kind, size, func(announce content.Announce) (added uint64, err error) {
		held, added, err = store(announce)
		return added, err
	})
	if err != nil && held != nil {
		held.Release()
		held = nil
	}
	return held, content.Explain(err)
}
