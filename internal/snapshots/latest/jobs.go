package latest

import (
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// jobAndSources is a kind of snapshot of which a reply names only the newest as undecided.
type jobAndSources struct {
	record.Job
	record.SourceSet
	listed bool
}

// AddJobs adds a dataset's jobs to a reply, given its snapshots in any state. Each machine of a cloned dataset has jobs of its own.
// Only the snapshots count that match, at any time.
func AddJobs(resp *api.JobsResponse, req *api.JobsRequest, entries []catalog.Entry, among *api.Matcher) {
	slices.SortFunc(entries, func(a, b catalog.Entry) int { return compare(&b, &a) })
	// histories[0] has all snapshots. It counts for the jobs whose newest has no machine.
	cloned, histories := catalog.Cloned(entries), map[record.Machine][]api.SnapshotInfo{}
	undecided := map[jobAndSources]bool{}
	for _, e := range entries {
		info := api.SnapshotInfo{ID: e.ID, Snapshot: e.Snapshot, Verdict: e.Verdict, Sites: e.Sites, Cloned: cloned}
		switch match := among.Match(&e.Snapshot); {
		case e.Expired() || match == api.No:
		case match == api.CantTell:
			set, _ := e.Snapshot.SourceSet()
			kind := jobAndSources{e.Snapshot.Job(), set, e.Listed()}
			if !undecided[kind] && (req.Among.Before.IsZero() || !e.Snapshot.Time.After(req.Among.Before)) {
				undecided[kind], resp.Undecided = true, append(resp.Undecided, info)
			}
		default:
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
