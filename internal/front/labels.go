package front

import (
	"context"
	"errors"
	"path"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// maxLabelBytes leaves room for a snapshot's paths, and for as many bytes of tags.
const maxLabelBytes = 2 * record.MaxPathBytes

func totalLength[Text string | []byte](texts []Text) (total int) {
	for _, text := range texts {
		total += max(1, len(text))
	}
	return total
}

// checkLabels refuses paths and tags that would swell every site's catalog.
func checkLabels(req *api.CommitRequest) error {
	if size := totalLength(req.Paths) + totalLength(req.Tags); size > maxLabelBytes {
		return rpc.Errorf(rpc.Invalid, "the snapshot's paths and tags take %d bytes, and the limit is %d", size, maxLabelBytes)
	}
	return nil
}

// names reports whether an abridged snapshot has these sources: its manifest holds each, in a folder that it does not hold whole.
func (f *front) names(ctx context.Context, s *record.Snapshot, sources []string) (bool, error) {
	for _, source := range sources {
		dir, err := manifest.Lookup(ctx, f.Store.Nodes(), s.Root, path.Dir(source))
		if err == nil {
			_, err = manifest.Find(ctx, f.Store.Nodes(), dir, path.Base(source))
		}
		if err != nil && !errors.Is(err, manifest.ErrNotFound) {
			return false, err
		}
		if err != nil || !dir.Partial || len(source) < totalLength(s.Paths) {
			return false, nil
		}
	}
	return true, nil
}
