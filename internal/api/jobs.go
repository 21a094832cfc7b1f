package api

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// ListJobs asks a site what the hosts back up, whether or not it has the snapshots itself.
var ListJobs = rpc.Method[JobsRequest, JobsResponse]{Path: "/v1/snapshots/jobs", Allow: listers, MaxBytes: smallMessage}

// JobsRequest asks for a page of the jobs that have a snapshot like those of Among.
type JobsRequest struct {
	Among LatestRequest
	// After is zero, or the Next of the page before.
	After [2]string
}

// JobsResponse is one page. Next is zero on the last.
type JobsResponse struct {
	// Jobs has the newest snapshot of each: see DistinctJobs.
	Jobs []SnapshotInfo
	Next [2]string
}

// jobSpan is how much older than its dataset's newest snapshot a job's may be. Beyond that it has been given up.
const jobSpan = 8 * 24 * time.Hour

// DistinctJobs picks from the snapshots of a dataset, given newest first, those that make up
// its latest state: the newest, and each recent one whose sources no newer one touches.
func DistinctJobs(snapshots []SnapshotInfo) (jobs []SnapshotInfo) {
	for _, info := range snapshots {
		s := &info.Snapshot
		if len(jobs) == 0 || jobs[0].Snapshot.Time.Sub(s.Time) < jobSpan &&
			!slices.ContainsFunc(jobs, func(job SnapshotInfo) bool { return SharesSources(&job.Snapshot, s) }) {
			jobs = append(jobs, info)
		}
	}
	return jobs
}

// SharesSources reports whether a source of one snapshot is, or lies in, a source of the other.
func SharesSources(a, b *record.Snapshot) bool {
	return slices.ContainsFunc(a.Paths, func(path []byte) bool { return Overlaps(b, string(path)) })
}
