package choose

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/latest"
)

// mayBeMadeUp reports whether the path may be that of a disk or a stream, and so of no file of the host.
// A snapshot has no mark for those, but each is a source of its own that only its owner can read. A real file of that kind is marked, from release 0.5 on.
func (c *candidate) mayBeMadeUp() bool {
	return c.entry != nil && c.entry.Type == manifest.File && c.entry.Mode == 0o600 && !c.entry.OnHost &&
		(slices.Contains(SourcePaths(&c.Snapshot), c.path) || c.Snapshot.Abridged())
}

// checkNamesakes fails if two datasets have different disks or streams at the path. Neither is a version of the other.
func (p *pathSearch) checkNamesakes(ctx context.Context) error {
	best := p.best
	if ByID(p.arg) || p.oneDataset || !best.mayBeMadeUp() {
		return nil
	}
	passed := [][2]string{{best.Snapshot.Host, best.Snapshot.Dataset}}
	narrow := func(req *api.LatestRequest) {
		req.Host, req.Holding, req.Whole, req.ExceptDatasets = best.Snapshot.Host, p.full, true, passed
		req.Paths = append(slices.Clip(req.Paths), p.full)
		req.ExceptJobs = []api.DatasetJob{{Dataset: best.Snapshot.Dataset, Job: best.Snapshot.Job()}} // This makes it a SecondLook.
	}
	for range maxCandidates {
		other, err := p.next(ctx, narrow)
		switch {
		case errors.Is(err, latest.ErrNone):
			return nil
		case err != nil:
			return fmt.Errorf("dataset %s has %s, and another may have one of its own; name one with --dataset: %w", best.Snapshot.Dataset, p.full, err)
		case other.mayBeMadeUp() && !other.entry.Content.Equal(best.entry.Content):
			return fmt.Errorf("%w several datasets: snapshot %s of dataset %s and %s of dataset %s each have a %s of their own; name one by its ID, or with --dataset",
				latest.ErrAmbiguous, best.ID.Short(), best.Snapshot.Dataset, other.ID.Short(), other.Snapshot.Dataset, p.full)
		}
		passed = append(passed, [2]string{other.Snapshot.Host, other.Snapshot.Dataset})
	}
	return nil
}
