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

// readsAtOnce is how many manifests are asked for their sources at a time.
const readsAtOnce = 16

// oldJobs remembers the jobs of snapshots whose records leave that in doubt. No new snapshot is such.
type oldJobs struct {
	byID sync.Map
	// sources has what each holds whole, if that is a short list. It may be a folder with something
	// left out, or a long list that named its folders too, so such snapshots are taken for one job.
	sources sync.Map
}

// jobOf returns a snapshot's job. While that is in doubt, it has one to itself, and so stays.
func (p *planner) jobOf(e *catalog.Entry) record.Job {
	if !e.Snapshot.JobInDoubt() {
		return e.Snapshot.Job()
	}
	if job, known := p.jobs.byID.Load(e.ID); known {
		return job.(record.Job)
	}
	if e.Visible() {
		p.unread = append(p.unread, *e)
	}
	return record.Job(e.ID)
}

// sourcesOf returns what an old snapshot holds whole, or nil if its job says all.
func (j *oldJobs) sourcesOf(id record.ID) []string {
	stored, _ := j.sources.Load(id)
	sources, _ := stored.([]string)
	return sources
}

// covers reports whether c has all the sources of an older snapshot, as far as their job leaves that in doubt.
func (c *candidate) covers(old *candidate) bool {
	if c.sources == nil || slices.Equal(c.sources, old.sources) {
		return true
	}
	return !slices.ContainsFunc(old.sources, func(source string) bool {
		for ; !slices.Contains(c.sources, source); source = path.Dir(source) {
			if source == path.Dir(source) {
				return true
			}
		}
		return false
	})
}

// read learns the jobs of snapshots from their manifests. One that can't be read stays in doubt.
func (j *oldJobs) read(ctx context.Context, nodes chunk.Source, entries []catalog.Entry) {
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for _, e := range entries {
		reads.Go(func() error {
			sources, err := manifest.Sources(ctx, nodes, e.Snapshot.Root, string(e.Snapshot.Paths[0]))
			if err != nil {
				return err
			}
			job := e.Snapshot.Job()
			if len(record.Abridge(sources)) < len(sources) {
				job = record.JobOf(append(sources, "")) // No new snapshot was compared with these, so none is of this job.
			} else {
				j.sources.Store(e.ID, sources)
			}
			j.byID.Store(e.ID, job)
			return nil
		})
	}
	_ = reads.Wait()
}
