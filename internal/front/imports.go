package front

import (
	"slices"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// joinCentralJob makes an import a snapshot of the central job that saves into its dataset, if it has that job's paths.
// With other paths it stays a job of its own, since a policy would otherwise expire one folder's history for another's.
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
		joins := set == record.SourceSetOf(job.Paths) || !imported.Abridged() && matchEachOther(job.Paths, req.Paths)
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

// matchEachOther reports whether each pattern matches some path, and each path is matched.
func matchEachOther(patterns []string, paths [][]byte) bool {
	used := map[string]bool{}
	for _, path := range paths {
		matching := slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return !glob.Match(pattern, string(path)) })
		if len(matching) == 0 {
			return false
		}
		for _, pattern := range matching {
			used[pattern] = true
		}
	}
	return len(paths) > 0 && !slices.ContainsFunc(patterns, func(pattern string) bool { return !used[pattern] })
}
