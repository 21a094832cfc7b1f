package front

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// maxOthers is how many other jobs of a dataset are asked whether a new one continues them.
const maxOthers = 16

// otherJobs returns the newest unflagged snapshot of each of the jobs that ran last beside that of s.
func (f *front) otherJobs(r kv.Reader, s *record.Snapshot) (others []*catalog.Entry) {
	seen := map[record.Job]bool{s.Job(): true}
	for e := range f.Catalog.Dataset(r, s.Host, s.Dataset) {
		if job := e.Snapshot.Job(); e.Visible() && !e.Snapshot.Suspect() && !seen[job] {
			seen[job] = true
			if others = append(others, &e); len(others) == maxOthers {
				break
			}
		}
	}
	return others
}

// kin returns the newest snapshot of each other job of whose sources s has nearly all.
// One new name under a wildcard, such as that of a ransom note, is enough to make a new job.
func (f *front) kin(ctx context.Context, s *record.Snapshot, p past) (kin []*catalog.Entry) {
	if len(p.others) == 0 {
		return nil
	}
	own := map[string]bool{}
	for _, path := range f.sources(ctx, s) {
		own[path] = true
	}
	for _, e := range p.others {
		if len(p.recent) == 0 && daysBetween(&e.Snapshot, s) >= ages {
			continue
		}
		theirs, shared := f.sources(ctx, &e.Snapshot), 0.0
		for _, path := range theirs {
			if own[path] {
				shared++
			}
		}
		if shared > 0 && shared >= nearlyAll*float64(len(theirs)) {
			kin = append(kin, e)
		}
	}
	return kin
}

// sources returns the paths that a backup named, or none if they can't be read.
func (f *front) sources(ctx context.Context, s *record.Snapshot) (paths []string) {
	if len(s.Paths) == 1 && (s.Abridged() || s.JobInDoubt()) {
		paths, err := manifest.Sources(ctx, f.Store.Nodes(), s.Root, string(s.Paths[0]))
		if err != nil { // Trouble with an old snapshot must not cost the new one.
			return nil
		}
		return paths
	}
	for _, path := range s.Paths {
		paths = append(paths, string(path))
	}
	return paths
}
