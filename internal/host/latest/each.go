package latest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/text"
)

// findsAtOnce is how many jobs Each looks for at a time.
const findsAtOnce = 32

// Found is a snapshot, and the sites with one that has it first.
type Found struct {
	*api.SnapshotInfo
	Sites []*client.Site
}

// Each returns the latest snapshot of every current job, by host and dataset. It is Find for a command that takes them all.
// If some can't be had, it returns the others together with an error that names those.
func (f *Fleet) Each(ctx context.Context, chosenSite bool, notify func(string, ...any)) (all []Found, err error) {
	var jobs []*api.SnapshotInfo
	for first, end := range f.Datasets() {
		for i := first; i < end; i++ {
			job := &f.Jobs[i]
			outlives := func(newer api.SnapshotInfo) bool {
				return newer.History() == job.History() && newer.Snapshot.Outlives(&job.Snapshot)
			}
			if !slices.ContainsFunc(f.Jobs[first:i], outlives) {
				jobs = append(jobs, job)
			}
		}
	}
	found, remarks, failures := make([]Found, len(jobs)), make([][]string, len(jobs)), make([]error, len(jobs))
	var group errgroup.Group
	group.SetLimit(findsAtOnce)
	for i, job := range jobs {
		group.Go(func() error {
			found[i], failures[i] = f.findJob(ctx, job, chosenSite, func(format string, args ...any) {
				remarks[i] = append(remarks[i], fmt.Sprintf(format, args...))
			})
			return context.Cause(ctx)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	taken, missed := map[record.ID]bool{}, []error{}
	for i, one := range found {
		switch s := &jobs[i].Snapshot; {
		case errors.Is(failures[i], ErrNone): // It has been forgotten, and one site had yet to hear.
		case failures[i] != nil:
			missed = append(missed, fmt.Errorf("host %s, dataset %s: %w", s.Host, s.Dataset, failures[i]))
		case !taken[one.ID]:
			all, taken[one.ID] = append(all, one), true
			if unremarkable := len(jobs) > 1 && len(remarks[i]) == 1 && one.ID == jobs[i].ID; !unremarkable {
				for _, remark := range remarks[i] {
					notify("%s", remark)
				}
			}
		}
	}
	for _, job := range f.Idle {
		f.warn(Stopped(&job, "left out"))
	}
	var absent []Absence
	if f.LastGood { // After an attack, a host without any snapshot is the worst case.
		absent, _ = f.Absent(f.Report(ctx), f.hosts)
	}
	for _, a := range append(absent, f.Undecided...) {
		missed = append(missed, fmt.Errorf("%s: %s", strings.TrimSuffix("host "+a.Host+", dataset "+a.Dataset, ", dataset "), a.Reason))
	}
	if len(all)+len(missed) > 0 {
		return all, errors.Join(missed...)
	}
	info, sites, err := Find(ctx, f.reachable(), NoOthers, f.among, chosenSite, notify) // It says best why there is none.
	if err != nil {
		return nil, err
	}
	return []Found{{info, sites}}, nil
}

func (f *Fleet) findJob(ctx context.Context, job *api.SnapshotInfo, chosenSite bool, notify func(string, ...any)) (found Found, err error) {
	found.SnapshotInfo = job
	if !f.passesOver(job) {
		found.SnapshotInfo, found.Sites, err = Find(ctx, f.reachable(), NoOthers, f.requestFor(job), chosenSite, notify)
	}
	if err != nil || !f.passesOver(found.SnapshotInfo) {
		return found, err
	}
	good, err := f.lastGood(ctx, found.SnapshotInfo)
	if err == nil {
		s := &good.Snapshot
		notify("the last good snapshot of host %s, dataset %s is %s of %s", s.Host, s.Dataset, good.ID.Short(), text.Time(s.Time))
	}
	return good, err
}

// Stopped is the warning for one of a fleet's Idle jobs. fate says what becomes of it.
func Stopped(job *api.SnapshotInfo, fate string) error {
	s := &job.Snapshot
	return fmt.Errorf("host %s, dataset %s: the job that saves %q seems to have stopped, and is %s; its newest snapshot is %s of %s",
		s.Host, s.Dataset, s.Paths, fate, job.ID.Short(), text.Time(s.Time))
}
