package latest

import (
	"context"
	"iter"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
)

// maxWordings bounds the earlier versions of a job that Reworded looks for.
const maxWordings = 16

// Reworded yields, the newest first, the last snapshot of each other set of paths that a central job was given within
// record.JobSpan before one of its snapshots. With each come the reachable sites that have it, which may be none.
func (f *Fleet) Reworded(ctx context.Context, job *api.SnapshotInfo) iter.Seq2[*api.SnapshotInfo, []*client.Site] {
	return func(yield func(*api.SnapshotInfo, []*client.Site) bool) {
		req, sites := f.requestFor(job), f.reachable()
		req.Before, req.ExceptJobs = job.Snapshot.Time, []api.DatasetJob{api.JobAsIn(&job.Snapshot)}
		for job.Snapshot.Job().Central() && len(req.ExceptJobs) <= maxWordings {
			all := askUntilAgreed(ctx, req, func(req *api.LatestRequest) replies { return pollFor(ctx, sites, req, nil) })
			best, earlier := all.newest()
			var holders []*client.Site
			if earlier == nil && best != nil {
				earlier, holders = best.Listed, all.nearestWith(best.Listed.ID)
			}
			if earlier == nil || job.Snapshot.Time.Sub(earlier.Snapshot.Time) > record.JobSpan || !yield(earlier, holders) {
				return
			}
			req.ExceptJobs = append(req.ExceptJobs, api.JobAsIn(&earlier.Snapshot))
		}
	}
}
