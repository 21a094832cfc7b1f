package fleetrestore

import (
	"context"
	"fmt"
	"slices"
)

// byFreshness takes jobs in the order of their commits, and returns them so that each comes after those whose files are older.
// The two orders differ where a long backup had read a folder before a short one did. A job that has no such place gets a caveat.
func byFreshness(ctx context.Context, jobs []*locatedJob) (sorted []*locatedJob) {
	follows := map[[2]*locatedJob]bool{}
	for i, later := range jobs {
		for _, earlier := range jobs[:i] {
			if !later.layer.Overlaps(earlier.layer) {
				continue
			}
			var ahead, behind bool
			var err error
			if later.info.Snapshot.RanPast(&earlier.info.Snapshot) {
				ahead, behind, err = later.layer.Fresher(ctx, earlier.layer, "/")
			}
			if err != nil || ahead && behind {
				later.caveat = fmt.Sprintf("%s was saved while this backup ran, and may have newer files than the target", earlier.info.ID.Short())
			}
			if behind && !ahead && err == nil {
				follows[[2]*locatedJob{earlier, later}] = true
			} else {
				follows[[2]*locatedJob{later, earlier}] = true
			}
		}
	}
	for left := slices.Clone(jobs); len(left) > 0; {
		next := slices.IndexFunc(left, func(job *locatedJob) bool {
			return !slices.ContainsFunc(left, func(other *locatedJob) bool { return follows[[2]*locatedJob{job, other}] })
		})
		if next < 0 {
			next, left[0].caveat = 0, "a backup that ran at the same time may have replaced some of its files by older ones"
		}
		sorted = append(sorted, left[next])
		left = slices.Delete(left, next, next+1)
	}
	return sorted
}
