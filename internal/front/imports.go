package front

import (
	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// joinCentralJob makes an import a snapshot of the central job that saves into its dataset, if it has that job's paths.
// With other paths it stays a job of its own, since a policy would otherwise expire one folder's history for another's.
// Only the job's own snapshots show all that a wildcard matches.
func (f *front) joinCentralJob(req *api.CommitRequest) {
	if req.Time.IsZero() || req.Job.Central() {
		return
	}
	imported := &record.Snapshot{Paths: req.Paths, MadeBy: req.Job, Annotations: req.Annotations}
	if imported.Abridged() && !imported.MarksSources() { // Only its Job says what its sources are.
		return
	}
	set, _ := imported.SourceSet()
	central := record.CentralJob(req.Dataset)
	f.Group.Look(func(r kv.Reader) {
		job := jobs.Load(f.Catalog, r).Job(req.Host, req.Dataset)
		if job == nil {
			return
		}
		joins := set == record.SourceSetOf(job.Paths)
		for e := range f.Catalog.Snapshots.Dataset(r, req.Host, req.Dataset) {
			if joins {
				break
			}
			own, known := e.Snapshot.SourceSet()
			joins = e.Snapshot.Job() == central && known && own == set
		}
		if joins {
			req.Job = central
		}
	})
}
