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
	cloned, histories := catalog.Cloned(entries), map[record.Machine][]api.SnapshotInfo{}
	for _, e := range entries {
		if info := (api.SnapshotInfo{ID: e.ID, Snapshot: e.Snapshot, Verdict: e.Verdict, Sites: e.Sites, Cloned: cloned}); !e.Expired && match(&e.Snapshot) {
			histories[info.History().Machine] = append(histories[info.History().Machine], info)
		}
	}
	if len(histories) > 1 {
		delete(histories, 0) // What was saved before machines were recorded is the past of one of the others.
	}
	for _, machine := range slices.Sorted(maps.Keys(histories)) {
		jobs := record.JobsAt(histories[machine], func(info *api.SnapshotInfo) *record.Snapshot { return &info.Snapshot }, req.Now, req.Among.Before)
		resp.Jobs, resp.Replaced, resp.Idle = append(resp.Jobs, jobs.Current...), append(resp.Replaced, jobs.Replaced...), append(resp.Idle, jobs.Idle...)
	}
}
