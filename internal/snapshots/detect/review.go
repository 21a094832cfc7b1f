package detect

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// The leader's reviews take at most one part in reviewRatio of the time, and are at most reviewEvery apart.
const reviewRatio, reviewEvery = 50, 10 * time.Minute

// slowestRow is the most time that a review counts for each dataset and snapshot that it reads.
// Any more was spent waiting, as for the log or a disk that hung, and earns no rest.
const slowestRow = time.Millisecond

// MayReopen reports whether all sites understand a verdict's Round.
func MayReopen(r kv.Reader) bool { return formats.BetweenSites(r) >= 5 }

// AwaitsUpgrade reports whether a dataset has Outdated verdicts that can't be reopened until all sites are upgraded. Its imports stay until then.
func AwaitsUpgrade(cat *catalog.Catalog, r kv.Reader, name catalog.DatasetName) bool {
	hasImports := false
	for range cat.Snapshots.Imports(r, name) {
		hasImports = true
		break
	}
	if !hasImports || MayReopen(r) {
		return false
	}
	jobs := map[record.Job][]*catalog.Entry{}
	for e := range cat.Snapshots.Dataset(r, name.Host, name.Dataset) {
		jobs[e.Snapshot.Job()] = append(jobs[e.Snapshot.Job()], &e)
	}
	for _, job := range jobs {
		if len(Outdated(job)) > 0 {
			return true
		}
	}
	return false
}

// review reopens the outdated verdicts of each dataset that changes, until ctx ends.
func (d *Detector) review(ctx context.Context) {
	var mark follow.Mark
	var epoch uint64
	due := map[catalog.DatasetName]time.Time{}
	for rest := follow.Pause; wait.Sleep(ctx, rest); {
		began, rows := time.Now(), 0
		d.Group.Look(func(r kv.Reader) {
			if !MayReopen(r) || d.Catalog.Mesh.MaySpeak(r) != nil || rebuild.Halfway(r) {
				mark, due = follow.Mark{}, map[catalog.DatasetName]time.Time{}
				return
			}
			names, all, next := catalog.DatasetChanges.Since(r, mark)
			if now := catalog.PlacementEpoch(r); now != epoch { // The site may have become the keeper of datasets that it has already.
				epoch, all = now, true
			}
			if mark = next; all {
				names = slices.Collect(d.Catalog.Snapshots.Datasets(r, catalog.DatasetName{}))
			}
			for _, name := range names {
				if _, waits := due[name]; !waits && !name.OfBucket() {
					due[name] = began
				}
			}
		})
		for name, at := range due {
			if at.After(began) || ctx.Err() != nil {
				continue
			}
			round, read := d.reopen(ctx, name)
			rows += 1 + read
			if round == 0 {
				delete(due, name)
			} else { // Data that stays unreadable is tried less and less often.
				due[name] = time.Now().Add(time.Second << min(round, 10))
			}
		}
		earned := reviewRatio * slowestRow * time.Duration(rows)
		rest = max(follow.Pause, wait.Times(reviewRatio, began, min(earned, reviewEvery)))
	}
}

// reopen returns the highest Round that it has tried to begin in a dataset, or zero, and how many snapshots it has read.
func (d *Detector) reopen(ctx context.Context, name catalog.DatasetName) (round uint32, read int) {
	var batch []record.Judgement
	d.Group.View(func(r kv.Reader, _ consensus.Position) { batch, read = Review(d.Catalog, r, name) })
	if len(batch) == 0 {
		return 0, read
	}
	if _, err := Command(d.Catalog).Propose(ctx, d.Group, &batch); err != nil {
		d.Log.Debug("verdicts were not reopened", "error", err)
	}
	d.Committed(name)
	for _, j := range batch {
		round = max(round, j.Verdict.Round)
	}
	return round, read
}

// Review reopens the verdicts of a dataset that this site can now improve on. It also returns how many snapshots it has read.
func Review(cat *catalog.Catalog, r kv.Reader, name catalog.DatasetName) (reopened []record.Judgement, read int) {
	if !cat.Snapshots.Keeps(r, name.Host) { // It will never have all that they were compared with.
		return nil, 0
	}
	jobs, absent := map[record.Job][]*catalog.Entry{}, map[record.ID]bool{}
	for e := range cat.Snapshots.Dataset(r, name.Host, name.Dataset) {
		jobs[e.Snapshot.Job()], absent[e.ID] = append(jobs[e.Snapshot.Job()], &e), e.Pending() && !e.Lost()
	}
	for _, job := range jobs {
		outdated := Outdated(job)
		var first *catalog.Entry
		for _, e := range slices.Backward(job) {
			v := e.Verdict
			readable := v.Pending() && e.Listed() && !slices.ContainsFunc(v.Keeps, func(k record.Kept) bool { return k.Unread && absent[k.ID] })
			notFirst := len(v.Compared) == 0 && first != nil && first.Snapshot.Order < e.Snapshot.Order
			if missed, is := outdated[e.ID]; is || settled(e) && (readable || notFirst) {
				reopened = append(reopened, record.Judgement{ID: e.ID, Verdict: v.Reopened(missed...)})
			}
			if first == nil && exists(e) && !e.Snapshot.Imported && e.Undeleted == 0 {
				first = e
			}
		}
	}
	slices.SortFunc(reopened, func(a, b record.Judgement) int { return a.ID.Compare(b.ID) })
	return reopened, len(absent)
}
