package buckets

import (
	"context"
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// view implements bucket.View.
type view struct {
	*journal.View
	store *Store
	owner string
	info  bucket.Info
	stamp bucket.Stamp
	// running is the site's running time, in a view that decides a change.
	running time.Duration
	// last is the version that was read last.
	last tree.Item
}

// open returns the view of a bucket that clients can see.
func (s *Store) open(r kv.Reader, id bucket.ID, v *journal.View) (*view, error) {
	info, exists := v.Describe()
	if !info.ReadOnly {
		if err := s.mayAnswer(r, id, &v.Head); err != nil {
			return nil, err
		}
	}
	if !exists {
		return nil, s3err.NoSuchBucket
	}
	return &view{View: v, store: s, owner: id.Owner, info: info}, nil
}

func (v *view) Info() bucket.Info { return v.info }

func (v *view) Stamp() bucket.Stamp { return v.stamp }

func (v *view) Versions(key, id string) iter.Seq2[bucket.Version, error] {
	return func(yield func(bucket.Version, error) bool) {
		for item, err := range v.Items(key, id) {
			if v.last = item; v.stamp.Write != "" {
				v.stamp.LockLeft = v.LockLeft(&item, v.running)
			}
			if !yield(item.Version, err) {
				return
			}
		}
	}
}

func (v *view) Parts(upload string, number int) iter.Seq2[bucket.Part, error] {
	return func(yield func(bucket.Part, error) bool) {
		for p, err := range v.StoredParts(upload, number) {
			if !yield(p.Part, err) {
				return
			}
		}
	}
}

func (v *view) Open(version bucket.Version) (_ bucket.Content, err error) {
	ref := v.last.Content
	if v.last.Key != version.Key || v.last.ID != version.ID {
		if ref, err = v.ContentOf(&version); err != nil {
			return nil, err
		}
	}
	opened := v.store.content.Open(ref)
	opened.Owner = v.owner
	return opened, nil
}

// look calls read with a bucket once this node has caught up with the site.
func (s *Store) look(ctx context.Context, id bucket.ID, read func(*view) error) (err error) {
	if err := s.Group.CatchUp(ctx); err != nil {
		return err
	}
	arrived := s.arrivedAt(ctx, id) // for bucket.PlanID
	s.Group.Look(func(r kv.Reader) {
		var v *view
		if err = s.mustKeep(r, id.Owner); err != nil { // That holds for an opened restore point too, which a client may still close.
			return
		}
		if v, err = s.open(r, id, s.Journal.View(ctx, r, id)); err == nil {
			v.stamp.Time, v.stamp.Arrived = s.now(), arrived
			err = read(v)
		}
	})
	return err
}

// Read implements bucket.Store.
func (s *Store) Read(ctx context.Context, id bucket.ID, read func(bucket.View) error) error {
	return content.Explain(s.look(ctx, id, func(v *view) error { return read(v) }))
}

// Buckets implements bucket.Store.
func (s *Store) Buckets(ctx context.Context, owner string) (owned []bucket.Info, err error) {
	if err := s.Group.CatchUp(ctx); err != nil {
		return nil, content.Explain(err)
	}
	s.Group.Look(func(r kv.Reader) {
		if err = s.mayList(r, owner); err == nil {
			owned = s.Journal.Owned(r, owner)
		}
	})
	return owned, err
}
