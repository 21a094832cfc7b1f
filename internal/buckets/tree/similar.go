package tree

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Similar returns the version, current or removed, that is the best delta base for a new
// object, or the zero Item. size is zero if it is not known. See manifest.SimilarObject.
func (s State) Similar(ctx context.Context, src chunk.Source, key string, size int64) Item {
	if v, err := decodeVersion(manifest.SimilarObject(ctx, src, s.Root, key, uint64(size))); err == nil && v != nil {
		return v.item()
	}
	return Item{}
}
