package latest

import (
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// AddJobs adds a dataset's jobs to a reply, given its snapshots in any state. Each machine of a cloned dataset has jobs of its own.
// Only the snapshots count that match, at any time.
func AddJobs(resp *api.JobsResponse, req *api.JobsRequest, entries []catalog.Entry, match func(*record.Snapshot) bool) {
	slices.SortFunc(entries, func(a, b catalog.Entry) int { return compare(&b, &a) })
	// histories[0] has all snapshots. It counts for the jobs whose newest has no machine.
	cloned, histories := catalog.Cloned(entries), map[record.Machine][]api.SnapshotInfo{}
	for _, e := range entries {
		if info := (api.SnapshotInfo{ID: e.ID, Snapshot: e.Snapshot, Verdict: e.Verdict, Sites: e.Sites, Cloned: cloned}); !e.Expired() && match(&e.Snapshot) {
			histories[0] = append(histories[0], info)
			if machine := info.History().Machine; machine != 0 {
				histories[machine] = append(histories[machine], info)
			}
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(histories)) {
		jobs := record.JobsAt(histories[machine], func(info *api.SnapshotInfo) *record.Snapshot { return &info.Snapshot }, req.Now, req.Among.Before)
		add := func(to, more []api.SnapshotInfo) []api.SnapshotInfo {
			return append(to, slices.DeleteFunc(more, func(job api.SnapshotInfo) bool { return job.History().Machine != machine })...)
		}
		resp.Jobs, resp.Replaced, resp.Idle = add(resp.Jobs, jobs.Current), add(resp.Replaced, jobs.Replaced), add(resp.Idle, jobs.Idle)
	}
}
