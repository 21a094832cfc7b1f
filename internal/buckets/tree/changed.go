package tree

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// ChangedSince reports whether a key's first version from a place on, or the first that it has had removed, is the work of
// a write that lies beyond since. Only the logs that since names count.
func (s State) ChangedSince(ctx context.Context, src chunk.Source, at bucket.Position, since record.Vector) (bool, error) {
	f, err := readFolders(ctx, src, s.Root)
	if err != nil {
		return false, err
	}
	isNew := func(l life) bool {
		_, counts := since[l.Born.Log]
		return counts && !since.Has(l.Born)
	}
	for _, dir := range []*manifest.Entry{&f.versions, &f.removed} {
		for v, err := range versionsFrom(ctx, src, dir, manifest.KeyName(at.Key, at.ID)) {
			if err != nil || v.key == at.Key && slices.ContainsFunc(v.Lives, isNew) {
				return err == nil, err
			}
			break
		}
	}
	return false, nil
}
