package stripe

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// Trailers are read in trailerBatches at once, each with about trailersPerCall for each node.
const trailerBatches, trailersPerCall = 4, 8

// Entries reads a pack's trailer.
func (s *Stripes) Entries(ctx context.Context, p *packtable.Pack) (entries []pack.Entry, err error) {
	err = s.Trailers(ctx, []*packtable.Pack{p}, func(_ int, found []pack.Entry) error {
		entries = found
		return nil
	})
	return entries, err
}

// Trailers calls found, from several goroutines, with the entries of each pack
// whose trailer can be read. It returns one of the errors.
func (s *Stripes) Trailers(ctx context.Context, packs []*packtable.Pack, found func(i int, entries []pack.Entry) error) error {
	var batches errgroup.Group
	batches.SetLimit(trailerBatches)
	size := trailersPerCall * max(len(s.roster.View().Nodes), 1)
	for first := 0; first < len(packs); first += size {
		batches.Go(func() (failure error) {
			var reads []*Read
			for _, p := range packs[first:min(first+size, len(packs))] {
				reads = append(reads, &Read{Pack: p, Frames: []pack.Range{{Offset: p.Trailer, Length: p.Size - p.Trailer}}})
			}
			s.ReadFrames(ctx, nil, reads)
			for i, r := range reads {
				var entries []pack.Entry
				if r.Err == nil {
					entries, r.Err = pack.ParseTrailer(r.Contents[0])
				}
				if r.Err == nil {
					r.Err = found(first+i, entries)
				}
				failure = cmp.Or(failure, r.Err)
			}
			return failure
		})
	}
	return batches.Wait()
}
