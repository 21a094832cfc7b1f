package manifest

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// DiffDecodingAll is Diff without its shortcut for unchanged entries.
func DiffDecodingAll(ctx context.Context, src chunk.Source, base, target chunk.Name, visit func(Item) error) error {
	return new(differ).run(ctx, src, base, target, visit)
}
