package retention

import (
	"context"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// readsAtOnce is how many datasets have their manifests read at a time.
	readsAtOnce = 16
	// maxRivals is how many of a dataset's jobs an old snapshot is tried against.
	maxRivals = 16
)

// An old record with one path may stand for that folder, or for a long list of what lies in it. If its manifest
// holds the folder whole, it is the first. Otherwise nothing tells a list from a folder with something left out, and
// the snapshot is taken for the job of a later one only if that has all that it has, and little more.

// question asks a manifest whether old is of the job of later, or if that is zero, whether it holds its folder whole.
type question struct{ old, later record.ID }

// oldJobs remembers the answers. No new snapshot is MaybeAbridged.
type oldJobs struct{ answers sync.Map }

// jobsOf returns the job of each of a dataset's snapshots, and notes the dataset if the manifests could tell more.
func (p *planner) jobsOf(entries []catalog.Entry) []record.Job {
	open := false
	jobs := sortIntoJobs(entries, func(old, later *catalog.Entry) (yes, known bool) {
		answer, known := p.jobs.answers.Load(questionOf(old, later))
		open = open || !known
		return answer == true, known
	})
	if open {
		p.unread = append(p.unread, entries)
	}
	return jobs
}

func questionOf(old, later *catalog.Entry) question {
	if later == nil {
		return question{old: old.ID}
	}
	return question{old.ID, later.ID}
}

// sortIntoJobs takes the snapshots newest first. While one is MaybeAbridged it has a job to itself, and so stays.
func sortIntoJobs(entries []catalog.Entry, ask func(old, later *catalog.Entry) (yes, known bool)) []record.Job {
	jobs := make([]record.Job, len(entries))
	// rivals has the place of each job's oldest snapshot so far, the nearest first.
	var rivals []int
	for i := range entries {
		e := &entries[i]
		if jobs[i] = e.Snapshot.Job(); e.Snapshot.MaybeAbridged() {
			whole, known := false, false
			if e.Visible() {
				whole, known = ask(e, nil)
			}
			if whole {
				continue
			}
			if jobs[i] = record.Job(e.ID); !known {
				continue
			}
			for _, at := range rivals {
				if later := &entries[at]; later.Snapshot.Job() == e.Snapshot.Job() {
					if same, _ := ask(e, later); same {
						jobs[i] = jobs[at]
						break
					}
				}
			}
		}
		if e.Visible() {
			rivals = slices.Insert(slices.DeleteFunc(rivals, func(at int) bool { return jobs[at] == jobs[i] }), 0, i)
			rivals = rivals[:min(len(rivals), maxRivals)]
		}
	}
	return jobs
}

// read answers the questions about these datasets, as far as their manifests can be read.
func (j *oldJobs) read(ctx context.Context, nodes chunk.Source, datasets [][]catalog.Entry) {
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for _, entries := range datasets {
		reads.Go(func() error {
			sortIntoJobs(entries, func(old, later *catalog.Entry) (yes, known bool) {
				if answer, known := j.answers.Load(questionOf(old, later)); known {
					return answer == true, true
				}
				yes, err := answer(ctx, nodes, old, later)
				if err == nil {
					j.answers.Store(questionOf(old, later), yes)
				}
				return yes && err == nil, err == nil
			})
			return nil
		})
	}
	_ = reads.Wait()
}

func answer(ctx context.Context, nodes chunk.Source, old, later *catalog.Entry) (bool, error) {
	top := string(old.Snapshot.Paths[0])
	if later == nil {
		e, err := manifest.Lookup(ctx, nodes, old.Snapshot.Root, top)
		return err == nil && (!e.Partial || e.IsEmptyDir()), err
	}
	theirs, err := manifest.Sources(ctx, nodes, later.Snapshot.Root, top)
	if err != nil || slices.Contains(theirs, top) { // That would hold any list.
		return false, err
	}
	own, err := manifest.Sources(ctx, nodes, old.Snapshot.Root, top)
	slices.Sort(theirs)
	return 5*len(own) >= 4*len(theirs) && !slices.ContainsFunc(own, func(source string) bool { return !holds(theirs, source) }), err
}

// holds reports whether a path is one of the sorted sources, or lies below one.
func holds(sources []string, source string) bool {
	for ; source != path.Dir(source); source = path.Dir(source) {
		if _, found := slices.BinarySearch(sources, source); found {
			return true
		}
	}
	return false
}
