package choose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/text"
)

// One path is looked for in at most maxCandidates jobs, and in maxOfDataset of any one dataset.
const (
	maxCandidates = 256
	maxOfDataset  = 16
)

// ChooseEntry returns the entry at a path below what arg means. Where "latest" could be of several
// jobs, it is that of the newest which has the most of the path. It is never an older snapshot of the same job with the same paths.
// If a newer job leaves that choice in doubt, it is returned together with an error.
func (c *Chooser) ChooseEntry(ctx context.Context, arg, below string, depth manifest.Depth) (*Chosen, *manifest.Entry, error) {
	return c.chooseWith(ctx, func(ctx context.Context, arg string, narrow func(*api.LatestRequest), notify func(string, ...any)) (*Chosen, error) {
		s, err := c.chooseAmong(ctx, arg, narrow, notify)
		if err == nil && s.Snapshot.OfBucket() && !c.AsStored {
			err = s.showObjects(ctx, below, notify)
		}
		return s, err
	}, arg, below, depth)
}

// finder returns the snapshot that arg means, as chooseAmong does.
type finder func(ctx context.Context, arg string, narrow func(*api.LatestRequest), notify func(string, ...any)) (*Chosen, error)

func (c *Chooser) chooseWith(ctx context.Context, find finder, arg, below string, depth manifest.Depth) (*Chosen, *manifest.Entry, error) {
	_, folder, _ := strings.Cut(arg, ":")
	search := pathSearch{find: find, notify: c.Notify, arg: arg, below: below, full: path.Join("/", folder, below), depth: depth}
	err := search.run(ctx)
	if err == nil {
		if err := search.checkNamesakes(ctx); err != nil {
			return nil, nil, err
		}
	}
	if shown := cmp.Or(search.best, search.first); shown != nil {
		for _, remark := range shown.remarks {
			if !slices.Contains(c.said, remark) {
				c.said = append(c.said, remark)
				c.Notify("%s", remark)
			}
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return search.best.Chosen, search.best.entry, search.weigh()
}

// pathSearch goes through a host's jobs, newest first, for the one that has the most of a path.
type pathSearch struct {
	find   finder
	notify func(string, ...any)

	arg, below, full string
	depth            manifest.Depth

	// seen has the newest snapshot of each job so far. first is the newest of all, and best the newest with the most.
	seen        []*candidate
	first, best *candidate
	// crowded are the datasets that have too many jobs to look at all.
	crowded [][2]string
	// oneDataset says that the user has named the dataset.
	oneDataset bool
}

func (p *pathSearch) narrow(req *api.LatestRequest) {
	p.oneDataset = req.Dataset != ""
	if p.full != "/" {
		req.Holding = p.full
	}
	if p.first == nil {
		return
	}
	req.Host, req.ExceptDatasets = p.first.Snapshot.Host, p.crowded
	// A job that saves only parts of a folder may have seen a disk there, or have newer files.
	req.Whole = p.best != nil && (p.best.share == entire || p.best.share == covered && !p.best.entry.IsEmptyDir() && !p.best.Snapshot.KnowsMounts())
	for _, c := range p.seen {
		req.ExceptJobs = append(req.ExceptJobs, api.JobAsIn(&c.Snapshot))
	}
}

// run sets best, unless it fails.
func (p *pathSearch) run(ctx context.Context) error {
	for range maxCandidates {
		next, err := p.next(ctx, p.narrow)
		if err == nil {
			err = p.consider(ctx, next)
		}
		switch {
		case err != nil && (p.first == nil || ctx.Err() != nil):
			return err
		case errors.Is(err, latest.ErrNone):
			return p.absence()
		case err != nil && p.best != nil && (p.best.share >= covered || p.best.isLink()):
			p.best.warn("another job may have more of %s: %v", p.full, err)
			return nil
		case err != nil:
			return errors.Join(p.absence(), err)
		case ByID(p.arg) || p.full == "/" || p.best != nil && p.best.readFileAfter(next):
			return p.absence()
		}
	}
	cmp.Or(p.best, p.first).warn("only %d of the host's jobs were searched for %s", maxCandidates, p.full)
	return p.absence()
}

// readFileAfter reports whether the path is a file that c has read since another snapshot was made, so that no older one has more.
func (c *candidate) readFileAfter(other *candidate) bool {
	return c.share == entire && c.entry.Carried == nil && other.Snapshot.Order <= cmp.Or(c.Snapshot.Began, other.Snapshot.Order)
}

// absence is the error for a path that no job has had so far.
func (p *pathSearch) absence() error {
	if p.best != nil {
		return nil
	}
	return p.first.lacks
}

// next returns the newest snapshot of those that narrow leaves.
func (p *pathSearch) next(ctx context.Context, narrow func(*api.LatestRequest)) (*candidate, error) {
	next := &candidate{path: p.full}
	var err error
	next.Chosen, err = p.find(ctx, p.arg, narrow, func(format string, args ...any) {
		next.remarks = append(next.remarks, fmt.Sprintf(format, args...))
	})
	if err != nil {
		return nil, err
	}
	if p.full != "/" && !ByID(p.arg) {
		next.recoverSources(ctx)
	}
	p.first = cmp.Or(p.first, next)
	depth := p.depth
	if p.best != nil { // It is unlikely to be read.
		depth = manifest.DepthEntry
	}
	next.entry, err = next.Lookup(ctx, p.below, depth)
	if _, lacking := errors.AsType[NoSuchPathError](err); lacking {
		next.lacks = err
		return next, nil
	}
	if err == nil {
		next.share = next.measure(ctx, p.best != nil)
	}
	return next, err
}

func (p *pathSearch) consider(ctx context.Context, next *candidate) (err error) {
	p.seen = append(p.seen, next)
	better := next.share > absent
	if better && p.best != nil {
		better, err = next.beats(ctx, p.best, p.seen[:len(p.seen)-1])
	}
	if better && p.best != nil {
		next.Src = next.ahead(ctx, p.full, p.depth)
	}
	if better {
		p.best = next
	}
	s := &next.Snapshot
	if alike := slices.DeleteFunc(slices.Clone(p.seen), func(c *candidate) bool { return c.Snapshot.Dataset != s.Dataset }); len(alike) == maxOfDataset {
		p.crowded = append(p.crowded, [2]string{s.Host, s.Dataset})
	}
	return err
}

// weigh deals with the newer snapshots that were passed over. Within one dataset
// there is no telling a second job from one whose sources have been narrowed.
func (p *pathSearch) weigh() error {
	best := p.best
	var warning string
	for _, newer := range p.seen[:slices.Index(p.seen, best)] {
		switch {
		case !api.Overlaps(&newer.Snapshot, p.full) || newer.overtaken:
		case newer.Snapshot.Dataset == best.Snapshot.Dataset || !best.plainlyReplaces(newer):
			return fmt.Errorf("snapshot %s of dataset %s lacks some or all of %s, and the older %s of dataset %s, made on %s, has more of it; "+
				"name one by its ID, or its job with --dataset or --path", newer.ID.Short(), newer.Snapshot.Dataset, p.full,
				best.ID.Short(), best.Snapshot.Dataset, text.Time(best.Snapshot.Time))
		case newer.share != absent || !best.isCloser(newer):
			warning = cmp.Or(warning, fmt.Sprintf("%s of dataset %s is newer, but has %s %s", newer.ID.Short(), newer.Snapshot.Dataset, newer.describe(), p.full))
		}
	}
	if warning != "" {
		p.notify("warning: %s", warning)
	}
	if len(p.crowded) > 0 && best.share < covered {
		p.notify("warning: dataset %s has too many jobs to search them all for the rest of %s; name one with --path", p.crowded[0][1], p.full)
	}
	return nil
}
