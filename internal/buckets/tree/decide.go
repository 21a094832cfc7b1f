package tree

import (
	"context"
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// Decide returns the write that a change makes to a state by S3's rules, or their refusal. The caller adds its Number and its Content.
func (s State) Decide(ctx context.Context, src chunk.Source, stamp bucket.Stamp, longestLock time.Duration, change bucket.Change) (Write, error) {
	info := s.Info()
	info.LongestLock = longestLock
	return s.decideAs(ctx, src, stamp, info, change)
}

// decideAs is Decide for a bucket with other settings.
func (s State) decideAs(ctx context.Context, src chunk.Source, stamp bucket.Stamp, info bucket.Info, change bucket.Change) (Write, error) {
	v := view{stamp: stamp, info: info, items: func(key, id string) iter.Seq2[Item, error] { return s.Versions(ctx, src, key, id) }}
	e, err := bucket.Decide(v, change)
	return Write{Settings: e.Settings, RemoveBucket: e.RemoveBucket, Remove: e.Remove, Add: e.Add, Relock: e.Relock, Relocked: e.Relocked}, err
}

// view is a bucket.State without uploads, since a tree has none.
type view struct {
	stamp bucket.Stamp
	info  bucket.Info
	items func(key, id string) iter.Seq2[Item, error]
}

func (v view) Stamp() bucket.Stamp { return v.stamp }
func (v view) Info() bucket.Info   { return v.info }

func (v view) Versions(key, id string) iter.Seq2[bucket.Version, error] {
	return func(yield func(bucket.Version, error) bool) {
		for item, err := range v.items(key, id) {
			if !yield(item.Version, err) {
				return
			}
		}
	}
}

func (view) Upload(string, string) *bucket.Upload { return nil }

func (view) Uploads(string, string) iter.Seq2[bucket.Upload, error] {
	return func(func(bucket.Upload, error) bool) {}
}

func (view) Parts(string, int) iter.Seq2[bucket.Part, error] {
	return func(func(bucket.Part, error) bool) {}
}
