package fetch

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

// A request to a distant site is cut into shares of at least minShare names.
const shares, minShare = 2, 8

// Source reads a snapshot from a site. If that is distant, each request goes over
// several connections, since a new one needs a round trip to double its rate.
func Source(site *client.Site, snapshot record.ID) chunk.Source {
	return spread(site.Source(snapshot), site.Distant)
}

func spread(src chunk.Source, distant func() bool) chunk.Source {
	return sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		parts := min(shares, len(names)/minShare)
		if parts < 2 || !distant() {
			return src.Get(ctx, names)
		}
		data := make([][]byte, len(names))
		var group errgroup.Group
		for i := range parts {
			group.Go(func() error {
				from, to := len(names)*i/parts, len(names)*(i+1)/parts
				got, err := src.Get(ctx, names[from:to])
				copy(data[from:to], got)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		return data, nil
	})
}
