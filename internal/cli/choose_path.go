package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/text"
)

// maxCandidates bounds the snapshots in which one path is looked for.
const maxCandidates = 16

// share is how much of a path a snapshot has.
type share int

const (
	// hollow is a folder without its content, such as a mount point that was not crossed.
	hollow share = iota + 1
	// corner is a folder that only leads to sources.
	corner
	entire
)

// candidate is the newest snapshot of a job, with what it has at a path.
type candidate struct {
	*chosen
	entry *manifest.Entry
	share share
	// remarks are about its choice, and are shown only if that stands.
	remarks []string
}

// chooseEntry returns the entry at a path below what arg means. Where "latest" could be of several
// jobs, it is that of the newest which has the most of the path. It is never an older snapshot of the same job.
func (c *chooser) chooseEntry(ctx context.Context, arg, below string, depth manifest.Depth) (*chosen, *manifest.Entry, error) {
	_, folder, _ := strings.Cut(arg, ":")
	search := pathSearch{chooser: c, arg: arg, below: below, full: path.Join("/", folder, below), depth: depth}
	err := search.run(ctx)
	if shown := cmp.Or(search.best, search.first); shown != nil {
		for _, remark := range shown.remarks {
			c.messages.Printf("%s", remark)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return search.best.chosen, search.best.entry, search.weigh()
}

// pathSearch goes through a host's jobs, newest first, until one has all of a path.
type pathSearch struct {
	*chooser
	arg, below, full string
	depth            manifest.Depth

	// first is the newest snapshot, newest the newest with any of the path, and best the newest with the most.
	first, newest, best *candidate
	datasets            [][2]string
	jobs                []api.DatasetJob
}

func (p *pathSearch) narrow(req *api.LatestRequest) {
	if p.full != "/" {
		req.Holding = p.full
	}
	if p.first != nil {
		req.Host, req.ExceptDatasets, req.ExceptJobs = p.first.Snapshot.Host, p.datasets, p.jobs
		req.Whole = p.best != nil && p.best.share == corner
	}
}

// run sets best, unless it fails.
func (p *pathSearch) run(ctx context.Context) error {
	var absent error
	for range maxCandidates {
		next, err := p.next(ctx)
		_, lacking := errors.AsType[noSuchPathError](err)
		switch {
		case lacking && p.best == nil && (byID(p.arg) || p.dataset != "" && !glob.HasMeta(p.dataset)):
			return err
		case lacking:
			absent = cmp.Or(absent, err)
			p.datasets = append(p.datasets, [2]string{next.Snapshot.Host, next.Snapshot.Dataset})
			continue
		case p.best != nil && errors.Is(err, latest.ErrNone):
			return nil
		case err != nil && next == nil && p.best == nil:
			return cmp.Or(absent, err)
		case err != nil:
			return err
		}
		p.newest = cmp.Or(p.newest, next)
		if p.best == nil || next.share > p.best.share {
			p.best = next
		}
		if next.share == entire {
			return nil
		}
		p.jobs = append(p.jobs, api.DatasetJob{Dataset: next.Snapshot.Dataset, Job: next.Snapshot.Job()})
	}
	if p.best == nil {
		return absent
	}
	return nil
}

// next returns the newest snapshot that has not been passed over, even if the path can't be read in it.
func (p *pathSearch) next(ctx context.Context) (*candidate, error) {
	next := &candidate{share: entire}
	var err error
	next.chosen, err = p.chooseAmong(ctx, p.arg, p.narrow, func(format string, args ...any) {
		next.remarks = append(next.remarks, fmt.Sprintf(format, args...))
	})
	if err != nil {
		return nil, err
	}
	p.first = cmp.Or(p.first, next)
	next.entry, err = next.lookup(ctx, p.below, p.depth)
	switch e := next.entry; {
	case err != nil || byID(p.arg) || p.full == "/" || e.Type != manifest.Dir:
	case (e.Partial || p.best != nil) && isEmpty(ctx, next.chosen, e):
		next.share = hollow
	case e.Partial && !api.Encloses(&next.Snapshot, p.full):
		next.share = corner
	}
	return next, err
}

// weigh deals with a newer snapshot that was passed over. Within one dataset
// there is no telling a second job from one whose sources have been narrowed.
func (p *pathSearch) weigh() error {
	best, newest := p.best, p.newest
	switch {
	case best == newest:
	case best.Snapshot.Dataset == newest.Snapshot.Dataset:
		return fmt.Errorf("the latest snapshot, %s, has left out some or all of %s, and %s of %s has more of it; name one by its ID, or its job with --path",
			newest.ID.Short(), p.full, best.ID.Short(), text.Time(best.Snapshot.Time))
	case newest.share == corner:
		p.messages.Printf("warning: %s of dataset %s is newer, but has only a part of %s", newest.ID.Short(), newest.Snapshot.Dataset, p.full)
	}
	return nil
}

// isEmpty reports whether a folder is known to have no entries.
func isEmpty(ctx context.Context, s *chosen, dir *manifest.Entry) bool {
	open := func(_ *manifest.Path, e *manifest.Entry) manifest.Choice {
		if e == dir {
			return manifest.Open
		}
		return manifest.Show
	}
	return manifest.Walk(ctx, s.src, "/", dir, open, func(ev manifest.Event) error {
		if ev.Kind == manifest.Fault || ev.Path.Depth() > 0 {
			return errors.New("not empty")
		}
		return nil
	}) == nil
}
